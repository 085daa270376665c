//! The ids that an export writes for items that share their id with another item of the board.

use std::borrow::Cow;

use ridgesync::core::items::limits::MAX_ID_LENGTH;
use xxhash_rust::xxh3::xxh3_64;

/// `id` without its `~` and 8 hexadecimal digits. They are a suffix only if the board also has an item with that stem.
pub fn find_stem(id: &str) -> Option<&str> {
    let is_suffix = |digits: &str| digits.len() == 8 && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
    id.rsplit_once('~').filter(|(_, digits)| is_suffix(digits)).map(|(stem, _)| stem)
}

/// The id under which an import creates the item `id`. If only its suffix takes it above [`MAX_ID_LENGTH`], a hash of
/// `id` replaces its end.
pub fn shorten_id(id: &str) -> Cow<'_, str> {
    if id.len() <= MAX_ID_LENGTH || find_stem(id).is_none_or(|stem| stem.len() > MAX_ID_LENGTH) {
        return id.into();
    }
    let suffix = format!("~{:08x}", xxh3_64(id.as_bytes()) >> 32);
    [&id[..id.floor_char_boundary(MAX_ID_LENGTH - suffix.len())], &suffix].concat().into()
}
