//! Minimum versions: reserved registers that keep a copy of a task pending until a field or its location is newer.
//!
//! A device writes them where it knows of a later version on another of its boards, the *source*, but must not join the
//! two slots. They remove no value, and translation removes those of a task without a birth.

use smallvec::SmallVec;

use super::reserved_names::{
    LINEAGE_PREFIX, MINIMUM_PREFIX, Target, UNRELATED_PREFIX, format_name, is_version_marker,
};
use super::{AbsentField, Address, Birth, Content, Effect, Location, Register, SliceOperation, SlotData};
use crate::{BoardId, Stamp};

/// The stamp that `target` must reach, because of the slot on `source`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Minimum<'a> {
    pub target: Target<'a>,
    pub stamp: Stamp,
    pub source: BoardId,
}

impl<'a> Minimum<'a> {
    #[inline]
    fn parse(field: &AbsentField<'a>) -> Option<Self> {
        Some(Self { target: Target::parse(field.name)?, stamp: field.stamp, source: field.address.board })
    }

    fn to_name(self) -> Vec<u8> {
        let name = format_name(MINIMUM_PREFIX, self.source);
        if let Target::Field(field) = self.target { [&name[..], b":", field].concat() } else { name }
    }
}

impl<'a> SlotData<'a> {
    /// Removes the minimum versions that are reached or void. Both are final, so the result does not depend on the order.
    /// Also removes the mark of a merge once the task has left `board`.
    #[inline]
    pub(super) fn remove_inactive_markers(&mut self, board: BoardId) {
        if self.has_merged_items() && !self.is_located(board) {
            self.remove_merge_mark();
        }
        if self.list_minimums().next().is_some() {
            let mut absent = self.content.absent.clone();
            absent.retain(|field| Minimum::parse(field).is_none_or(|minimum| self.is_below(minimum)));
            self.content.absent = absent;
        }
    }

    #[inline]
    pub(super) fn list_minimums(&self) -> impl Iterator<Item = Minimum<'a>> {
        self.content.absent.iter().filter_map(Minimum::parse)
    }

    pub(super) fn list_lineages(&self) -> impl Iterator<Item = &'a [u8]> {
        let names = self.content.registers(BoardId::default()).map(|field| field.name);
        names.filter(|name| name.starts_with(LINEAGE_PREFIX))
    }

    /// The fields that clients wrote.
    pub(super) fn list_client_fields(&self) -> impl Iterator<Item = Register<'a>> {
        self.content.registers(BoardId::default()).filter(|field| !is_version_marker(field.name))
    }

    fn is_below(&self, Minimum { target, stamp, source }: Minimum<'_>) -> bool {
        let is_reached = match target {
            Target::Location => self.location().is_some_and(|key| key.stamp > stamp.predecessor()),
            Target::Field(name) => self.content.get_stamp(name) >= Some(stamp),
        };
        !is_reached && self.content.get_stamp(&format_name(UNRELATED_PREFIX, source)).is_none()
    }

    /// The minimum versions that this copy lacks, if the slot `other` on `source` belongs to the same task.
    pub(super) fn list_missing_minimums<'b>(
        &self,
        &(source, ref other): &(BoardId, SlotData<'b>),
    ) -> impl Iterator<Item = Minimum<'b>> {
        let get_rank = |slot: &SlotData<'_>| slot.location().map(|key| key.rank());
        // Any later arrival reaches this minimum, so equal stamps need no tie-break by board.
        let location = (get_rank(self).filter(|own| Some(*own) < get_rank(other))).map(|(stamp, _)| {
            // A restoration ends a minimum by a tombstone with its stamp.
            let name = format_name(MINIMUM_PREFIX, source);
            let ended = self.content.fields.iter().find(|field| field.name == name);
            (
                Target::Location,
                ended.map_or(Stamp::ZERO, |field| field.stamp.follow_at(0)).max(stamp.successor()),
            )
        });
        // A repair has brought the fields of a task with a birth up to date.
        let fields = other
            .list_client_fields()
            .take_while(|_| self.birth == Birth::Unknown)
            .map(|field| (Target::Field(field.name), field.stamp));
        let minimums = fields.chain(location).map(move |(target, stamp)| Minimum { target, stamp, source });
        minimums.filter(|minimum| {
            self.is_below(*minimum)
                && !self.list_minimums().any(|own| own.target == minimum.target && own.stamp >= minimum.stamp)
        })
    }

    /// The encoded operation that adds the greatest of `minimums` for each target to this slot.
    pub(super) fn encode_minimums(&self, mut minimums: Vec<Minimum<'_>>) -> Vec<u8> {
        minimums.sort_by(|left, right| right.cmp(left));
        minimums.dedup_by_key(|minimum| minimum.target);
        let mut named: Vec<_> = minimums.into_iter().map(|minimum| (minimum.to_name(), minimum)).collect();
        named.sort();
        let absent = named.iter().map(|(name, minimum)| AbsentField {
            name,
            stamp: minimum.stamp,
            address: Address { stamp: Stamp::ZERO, board: minimum.source },
        });
        self.encode_repair(Content { absent: absent.collect(), ..Content::default() })
    }

    /// The encoded repair that merges `content` into this slot, and changes no location.
    pub(super) fn encode_repair<'b>(&self, content: Content<'b>) -> Vec<u8>
    where
        'a: 'b,
    {
        self.encode_repair_with_keys(content, SmallVec::new())
    }

    /// The encoded repair that merges `content` and `locations` into this slot.
    pub(super) fn encode_repair_with_keys<'b>(
        &self,
        mut content: Content<'b>,
        locations: SmallVec<[Location; 2]>,
    ) -> Vec<u8>
    where
        'a: 'b,
    {
        content.created = self.content.created;
        let (item, birth, incarnation, mut bytes) = (self.id, self.birth, self.incarnation, Vec::new());
        let effect = Effect::Repair { content, locations };
        SliceOperation { item, birth, incarnation, effect, ..SliceOperation::default() }.write(&mut bytes);
        bytes
    }
}
