//! How the devices of a [`Network`] give births to the tasks of release 0.3.

use ridgesync_core::items::{ProvisionalSlots, Translator, WriteOffs, parse_slice, validate_slice};
use ridgesync_core::store::{Store, StoreReader};
use ridgesync_core::{BoardId, Dot, DotSet, Entry, MemoryStore, WriterId};

use crate::network::{LoggedEntry, Network, Slices, replay_entries};

impl Network {
    /// Translates the log of `device` if that is whole, and otherwise relabels its slots.
    pub fn assign_births(&mut self, index: usize) {
        let device = &mut self.devices[index];
        device.is_provisional |= !device.provisional_slots.find_changes(&device.boards).0.is_empty();
        if device.is_provisional && device.has_complete_log {
            return self.replace_provisional_boards(index);
        }
        for round_index in (0..).take_while(|_| device.is_provisional) {
            assert!(round_index < 8, "relabelings do not end: {:?}", device.boards);
            let relabelings = device.provisional_slots.list_relabelings(&device.boards, |board, filter| {
                device.applied.iter().map(|&index| &self.log[index]).any(|entry| {
                    let slices = entry.slices.iter().filter(|(other, _)| *other == board);
                    let mut operations = slices.flat_map(|(_, slice)| parse_slice(slice));
                    operations.any(|operation| filter(&operation, operation.get_stamp(entry.stamp), false))
                })
            });
            if relabelings.is_empty() {
                break;
            }
            relabelings
                .iter()
                .for_each(|(board, relabeling)| device.boards[board].relabel_slots(*board, relabeling));
        }
    }

    /// Gives a provisional device the boards that a device with a whole log has at its cut.
    pub fn replace_provisional_boards(&mut self, index: usize) {
        if !std::mem::take(&mut self.devices[index].is_provisional) {
            return;
        }
        self.translate_entries(index);
        let device = &mut self.devices[index];
        let entries = device.applied.iter().map(|&index| &self.log[index]);
        device.boards =
            device.boards.keys().map(|&board| (board, replay_entries(entries.clone(), board))).collect();
        device.provisional_slots = ProvisionalSlots::default();
        assert!(device.provisional_slots.find_changes(&device.boards).0.is_empty(), "{:?}", device.boards);
    }

    /// Makes the device `index` leave `board` and join it again, from a snapshot that is provisional unless `is_translated`.
    pub fn rejoin_board(&mut self, index: usize, board: BoardId, is_translated: bool) {
        if is_translated {
            self.translate_entries(index);
        }
        let get_entry = |&index: &usize| {
            let entry = self.log[index].clone();
            LoggedEntry { translated: entry.translated.filter(|_| is_translated), ..entry }
        };
        let entries = Vec::from_iter(self.devices[index].applied.iter().map(get_entry));
        self.devices[index].boards.insert(board, replay_entries(&entries, board));
        self.deliver(index, 0);
    }

    /// Translates the entries of `device`, and checks that every device gets the same result. An odd device has received
    /// the translations of the others, and an even one the originals.
    fn translate_entries(&mut self, device: usize) {
        let get_dot = |&index: &usize| Dot::new(WriterId(index as u64), 1);
        let (applied, mut store) = (&self.devices[device].applied, MemoryStore::new());
        for index in applied {
            let LoggedEntry { stamp, slices, past, translated, .. } = &self.log[*index];
            let slices = translated.as_ref().filter(|_| device % 2 == 1).unwrap_or(slices);
            let slices = slices.iter().map(|(board, slice)| (*board, &slice[..]));
            let entry =
                Entry::new(get_dot(index), *stamp, Some(&Vec::from_iter(past.iter().map(get_dot))), slices);
            store.put_entries(&[entry]).unwrap();
        }
        let cut = DotSet::from_iter(applied.iter().map(get_dot));
        let write_offs = WriteOffs { dots: &DotSet::new(), get_reissue: &|dot| dot };
        Translator::default().translate_entries(&mut store, &cut, write_offs).unwrap();
        let mut record_translation = |entry: ridgesync_core::EntryRef<'_>| {
            entry.validate(validate_slice).unwrap();
            let slices = Slices::from_iter(entry.slices().map(|(board, slice)| (board, slice.to_vec())));
            let first =
                self.log[entry.dot.writer.0 as usize].translated.get_or_insert_with(|| slices.clone());
            let [first, slices] = [&*first, &slices].map(|slices| {
                Vec::from_iter(slices.iter().flat_map(|(board, slice)| {
                    parse_slice(slice).map(move |operation| (board, operation.birth, operation.effect))
                }))
            });
            assert_eq!(first, slices, "the translations of entry {} differ", entry.dot.writer.0);
        };
        store.scan_dots(&cut, &mut record_translation).unwrap();
    }
}
