//! Each version of a task names the transaction that wrote it, since two transactions can have equal stamps
//! (journal/decisions/version-dots.md). Moves and repairs copy that dot with the stamp.

use smallvec::SmallVec;

use super::{Birth, Effect, SliceOperation, parse_slice};
use crate::{BoardId, Dot, Stamp, WriterId};

/// The writer in the dot of a substitute for a version without a dot. No device has it.
const SUBSTITUTE_WRITER: WriterId = WriterId(u64::MAX);

/// If `version` is that of a substitute, a number that exceeds those of the substitutes which it has replaced.
#[inline]
pub(super) fn get_substitute_rank(version: Stamp) -> Option<u32> {
    version.dot().filter(|dot| dot.writer == SUBSTITUTE_WRITER).map(|dot| dot.sequence)
}

/// The version of the value that an archive restores in place of a task's `version`. One that names a transaction stays.
pub(super) fn derive_restored_version(version: Stamp, is_substitute: bool) -> Stamp {
    match get_substitute_rank(version).or(version.dot().is_none().then_some(0)) {
        Some(rank) => {
            version.with_dot(is_substitute.then(|| Dot::new(SUBSTITUTE_WRITER, rank.saturating_add(1))))
        }
        None => version,
    }
}

impl SliceOperation<'_> {
    /// Every stamp in the payload and the facts. The operation has copied those that are not its own.
    pub(crate) fn list_versions_mut(&mut self) -> impl Iterator<Item = &mut Stamp> {
        let (content, locations) = match &mut self.effect {
            Effect::MoveOut { content, .. } | Effect::MoveIn { content } => (Some(content), &mut [][..]),
            Effect::Repair { content, locations } => (Some(content), &mut locations[..]),
            Effect::Create { .. } | Effect::Update { .. } | Effect::Delete { .. } => (None, &mut [][..]),
        };
        let payload = content.into_iter().flat_map(|content| {
            let fields = content.fields.iter_mut().flat_map(|field| [&mut field.stamp, &mut field.arrival]);
            let absent =
                content.absent.iter_mut().flat_map(|field| [&mut field.stamp, &mut field.address.stamp]);
            [&mut content.created].into_iter().chain(fields).chain(absent)
        });
        let keys = locations.iter_mut().map(|key| &mut key.stamp);
        keys.chain(payload).chain(self.facts.as_mut().map(|facts| &mut facts.ended_move))
    }
}

/// Gives `dot` to the operations on tasks in the `slices` of a client's transaction with `stamp`, and to the versions that they
/// write. No move copies the versions of a supply or of a board's properties.
pub fn assign_dot(slices: &mut [(BoardId, Vec<u8>)], stamp: Stamp, dot: Dot) {
    for (_, slice) in slices {
        let mut output = Vec::with_capacity(slice.len() + 32);
        for mut operation in parse_slice(slice) {
            let is_task = !operation.item.is_empty() && !matches!(operation.birth, Birth::Supply { .. });
            if is_task && !operation.effect.is_maintenance() {
                let own_stamps = SmallVec::<[Stamp; 2]>::from_iter(operation.list_stamps(stamp));
                operation.dot = Some(dot);
                for version in operation.list_versions_mut() {
                    if version.dot().is_none() && own_stamps.contains(version) {
                        *version = version.with_dot(Some(dot));
                    }
                }
            }
            operation.write(&mut output);
        }
        *slice = output;
    }
}
