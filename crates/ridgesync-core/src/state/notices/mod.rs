//! The notices that have reached a device, and the write-offs among them that it has applied.

mod write_offs;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::write_offs::{MAX_REISSUE_HEAD_COUNT, collect_write_offs, create_placeholder};
use super::invariants::check_subset;
use super::{CustodyEvent, State, StateImage};
use crate::{BoardId, DeviceId, DotSet, Notice, SignedNotice};

/// Invariant: no notice is withdrawn, and a written-off dot stays empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Notices {
    all: OrdMap<Notice, SignedNotice>,
    /// The written-off dots that the log and the stored snapshots count as empty.
    applied_write_offs: DotSet,
    /// Those that a tablet applied under release 0.3, whose snapshots came from an archive that may have had the entries.
    unverified_write_offs: DotSet,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum NoticeEvent {
    Learned(SignedNotice),
    /// Notices of repeated requests.
    DuplicatesLearned(Vec<Notice>),
    /// These written-off entries of an archive's log have no effect, so nothing else changes.
    EmptyEntriesWrittenOff(DotSet),
    /// The log has placeholders for `dots`. It held `reissued` of them whole, and now holds their reissues.
    WriteOffsApplied {
        dots: DotSet,
        reissued: DotSet,
    },
    /// An archive has reissued these unverified write-offs, so the boards may show their content.
    UnverifiedReissued(DotSet),
}

impl NoticeEvent {
    pub(super) fn apply(self, state: &mut State) {
        let notices = &mut state.notices;
        match self {
            Self::Learned(signed) => {
                notices.all.insert(signed.notice.clone(), signed.clone());
                if let Some(devices) = signed.notice.get_revoked_devices() {
                    let holders = state.custody.copy_holders().list_holders();
                    for holder in holders.into_iter().filter(|holder| devices.contains(holder)) {
                        CustodyEvent::CopyHolderRemoved(holder).apply(state);
                    }
                }
            }
            Self::DuplicatesLearned(added) => {
                let signed = added.into_iter().map(|notice| SignedNotice { notice, signature: Vec::new() });
                notices.all.extend(signed.map(|signed| (signed.notice.clone(), signed)));
                state.reindex_copies();
            }
            Self::EmptyEntriesWrittenOff(dots) => {
                notices.applied_write_offs = notices.applied_write_offs.union(&dots)
            }
            Self::WriteOffsApplied { dots, reissued } => state.apply_write_offs(&dots, &reissued),
            Self::UnverifiedReissued(dots) => {
                notices.unverified_write_offs = notices.unverified_write_offs.difference(&dots);
                state.mark_written_off(&dots);
            }
        }
    }
}

impl Notices {
    getters! { all: &OrdMap<Notice, SignedNotice>, applied_write_offs: &DotSet, unverified_write_offs: &DotSet, }

    pub fn is_revoked(&self, device: DeviceId) -> bool {
        let [lowest, highest] = [(DeviceId(0), DeviceId(0)), (device, DeviceId(u32::MAX))]
            .map(|(first, last)| Notice::RangeRevocation { first, last });
        let is_in_range =
            |notice: &Notice| notice.get_revoked_devices().is_some_and(|range| range.contains(&device));
        self.all.contains_key(&Notice::Revocation { device })
            || self.all.range(lowest..=highest).any(|(notice, _)| is_in_range(notice))
    }

    /// The earlier and the later board of each [`Notice::DuplicateBoards`].
    pub fn list_duplicate_boards(&self) -> impl Iterator<Item = [BoardId; 2]> + '_ {
        let lowest = Notice::DuplicateBoards { earlier: BoardId(0), later: BoardId(0) };
        self.all.range(lowest..).map_while(|(notice, _)| match *notice {
            Notice::DuplicateBoards { earlier, later } => Some([earlier, later]),
            _ => None,
        })
    }

    /// Each board without a write that a repeated request has created, with a board of that request which takes its place.
    pub fn list_unused_duplicates(&self) -> impl Iterator<Item = (BoardId, BoardId)> + '_ {
        self.list_duplicate_boards().filter_map(|boards @ [earlier, later]| {
            match boards.map(|board| self.all.contains_key(&Notice::UsedBoard(board))) {
                [true, true] => None,
                [true, false] => Some((later, earlier)),
                // The client has got the later id last.
                [false, _] => Some((earlier, later)),
            }
        })
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            all: image.notices.clone(),
            applied_write_offs: image.applied_write_offs.clone(),
            unverified_write_offs: image.unverified_write_offs.clone(),
        }
    }

    pub(super) fn check_invariants(&self, previous: &Self) -> Result<(), String> {
        let (earlier, applied) = (&previous.applied_write_offs, &self.applied_write_offs);
        check_subset("the previous write-offs", earlier, "applied_write_offs", applied)
    }

    /// Records that release 0.3 has applied the write-offs, whose entries within `visible` its snapshots can show.
    pub(super) fn mark_write_offs_unverified(&mut self, visible: &DotSet) {
        self.unverified_write_offs = self.applied_write_offs.intersection(visible);
    }
}
