//! Accounts of where the bits of a stream go.

use std::collections::BTreeMap;

/// A kind of information in an entry stream. Transfers use the columns that correspond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub enum Column {
    /// Frame ends, checksums, and entries that are not in canonical form.
    Framing,
    /// The list of the receiver's slots that train the value models.
    Priming,
    /// The authors of entries.
    Writers,
    /// The sequence numbers of entries.
    Sequences,
    /// The stamps of entries.
    Stamps,
    /// The dependencies of whole entries.
    Dependencies,
    /// Operation kinds and field names.
    Shapes,
    /// The boards of slices.
    Boards,
    /// Items by rank on their board.
    Ranks,
    /// Item ids that the board does not have.
    NewIds,
    /// The boards and generations of new items' creates.
    Births,
    /// The create stamps of slots.
    CreateStamps,
    /// The stamps of the fields of slots.
    FieldStamps,
    /// The stamps of counters.
    CounterStamps,
    /// The addresses of the fields of slots.
    Addresses,
    /// Stated slice counts and incarnations.
    SlotVersions,
    /// Destinations of moves that are not slices of the entry, and the locations in repairs.
    Destinations,
    /// Counter deltas and initial counts.
    Amounts,
    /// Field values of updates.
    SetValues,
    /// Field values of creates.
    CreatedValues,
    /// References from moves and repairs to what the receiver has.
    PayloadReferences,
    /// Field names and values that moves and repairs carry.
    PayloadValues,
    /// Field stamps that moves and repairs carry.
    PayloadStamps,
    /// The dots of versions that both sides have, or that an earlier stamp has had.
    VersionReferences,
    /// The writers of the other versions.
    VersionWriters,
    /// Their sequence numbers.
    VersionSequences,
}

/// Bits by column.
pub type ColumnBits = BTreeMap<Column, f64>;
