//! The incarnation and the stated slice count of an operation. Both nearly always follow from its slot.

use foldhash::HashMap;

use crate::Stamp;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel, SignedModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::shapes::OperationKind;
use crate::codec::models::stamps::{AgeModel, StoredStampModel, Timeline};
use crate::codec::shared::slots::{SlotIndex, SlotTable};
use crate::items::SliceOperation;

/// The incarnation and the stated count.
pub type Version = (Stamp, Option<u64>);

/// The models of versions.
#[derive(Default)]
pub struct VersionModel {
    /// The slots whose next write is expected to have an incarnation other than 0.
    incarnations: HashMap<SlotIndex, Stamp>,
    /// By kind, and by whether the slot's count is known.
    is_unexpected: [[BitModel; 2]; OperationKind::ALL.len()],
    incarnation_models: [StoredStampModel; 2],
    ages: AgeModel,
    has_stated_count: [BitModel; OperationKind::ALL.len()],
    count_errors: [SignedModel; 2],
    unknown_counts: [NumberModel; 2],
}

impl VersionModel {
    /// Codes the version of `source`, an operation of `kind` with `stamp`, and counts its slice on `slot`.
    /// `payload_slot` is the slot that a payload comes from.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Option<&SliceOperation<'_>>,
        (kind, stamp): (OperationKind, Stamp),
        (slot, payload_slot): (SlotIndex, Option<SlotIndex>),
        slots: &mut SlotTable,
    ) -> Version {
        coder.set_column(Column::SlotVersions);
        let mut version =
            source.map_or((Stamp::ZERO, None), |source| (source.incarnation, source.stated_count));
        let known_count = slots.get(slot).slice_count.map(u64::from);
        let is_delete = matches!(kind, OperationKind::DeleteTask | OperationKind::DeleteSupply);
        let known_incarnation =
            self.incarnations.get(&payload_slot.unwrap_or(slot)).copied().unwrap_or_default();
        let expected = (
            if is_delete { Stamp::ZERO } else { known_incarnation },
            Some(known_count.unwrap_or(0))
                .filter(|_| !matches!(kind, OperationKind::Update | OperationKind::Repair)),
        );
        if self.is_unexpected[kind as usize][usize::from(known_count.is_some())]
            .code(coder, version != expected)
        {
            let model = &mut self.incarnation_models[usize::from(kind == OperationKind::Create)];
            let incarnation = model.code(
                coder,
                version.0,
                &[expected.0, Stamp::ZERO, stamp],
                (&mut self.ages, Timeline { latest: stamp, likely_stamps: &[] }),
            );
            let has_count = self.has_stated_count[kind as usize].code(coder, version.1.is_some());
            let (count, is_move_out) = (version.1.unwrap_or(0), usize::from(kind == OperationKind::MoveOut));
            let code_count = || match known_count {
                Some(known_count) => self.count_errors[is_move_out].code_relative(coder, count, known_count),
                None => self.unknown_counts[is_move_out].code(coder, count),
            };
            version = (incarnation, has_count.then(code_count));
        } else {
            version = expected;
        }
        if version.0 != Stamp::ZERO {
            self.incarnations.insert(slot, version.0);
        }
        slots.get_mut(slot).slice_count =
            known_count.or(version.1).map(|count| (count as u32).wrapping_add(1));
        version
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.incarnations.len() * 32
    }
}
