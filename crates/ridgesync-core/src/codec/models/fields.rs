//! Fields as symbols of the value models.

use smallvec::SmallVec;

use super::values::{NameSymbol, ValueModel, ValueSymbol};
use crate::Stamp;
use crate::items::StampedField;

/// A field whose name and value the [`ValueModel`] has.
#[derive(Clone, Copy, Default)]
pub struct KnownField {
    /// The name.
    pub name: NameSymbol,
    /// The value.
    pub value: ValueSymbol,
    /// The stamp of the write.
    pub stamp: Stamp,
}

impl KnownField {
    /// The field that it stands for.
    #[inline]
    pub fn resolve(self, values: &ValueModel) -> StampedField<'_> {
        let Self { name, value, stamp } = self;
        StampedField::new(values.get_name(name), stamp, values.get_value(name, value))
    }
}

/// A list of fields.
pub type KnownFields = SmallVec<[KnownField; 6]>;
