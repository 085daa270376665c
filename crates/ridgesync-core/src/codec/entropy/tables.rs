//! Tables that grow as a stream introduces their indices.

/// The element of `table` at `index`. A shorter `table` is first extended with defaults.
#[inline]
pub fn get_or_grow<T: Default>(table: &mut Vec<T>, index: usize) -> &mut T {
    if index >= table.len() {
        table.resize_with(index + 1, T::default);
    }
    &mut table[index]
}
