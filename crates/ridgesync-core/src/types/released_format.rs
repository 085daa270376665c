//! Lets the present types read what store format 6 or an earlier one has stored.
//!
//! postcard stores no names, so a field that format 7 has added names [`read_added_field`] as its `deserialize_with`. An enum
//! keeps its variants in order, and appends new ones. This covers the save point, the journal and the board mirror, which record
//! their format. Entries, slots, notices and the other stored values do not, so their bytes must tell their forms apart.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

thread_local! {
    /// serde passes no context to the fields of a derived type.
    static IS_RELEASED: Cell<bool> = const { Cell::new(false) };
}

/// Calls `decode`, within which serde reads the layout of format 6.
pub(crate) fn decode_released<T>(decode: impl FnOnce() -> T) -> T {
    struct RestoreOnDrop(bool);
    impl Drop for RestoreOnDrop {
        fn drop(&mut self) {
            IS_RELEASED.set(self.0);
        }
    }
    let _outer = RestoreOnDrop(IS_RELEASED.replace(true));
    decode()
}

/// Reads a field that format 6 stores as a `Released`.
pub(crate) fn read_changed_field<
    'de,
    D: Deserializer<'de>,
    Released: Deserialize<'de>,
    T: Deserialize<'de>,
>(
    deserializer: D,
    convert: impl FnOnce(Released) -> T,
) -> Result<T, D::Error> {
    if IS_RELEASED.get() {
        Released::deserialize(deserializer).map(convert)
    } else {
        T::deserialize(deserializer)
    }
}

/// Reads a field that format 6 lacks, and for which it means the default.
pub(crate) fn read_added_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    read_changed_field(deserializer, |()| T::default())
}
