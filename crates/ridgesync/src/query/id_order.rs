//! The order of a board's items by id, and the cursors of its pages.
//!
//! Of the items that share an id, the one without a suffix is first, and the others follow it by suffix.

use std::iter;

use ridgesync_core::items::{BoardState, Slot};

use super::values::decode_text;

/// Reorders `slots`, which are ascending by key.
pub(super) fn order_by_id<'a>(slots: impl Iterator<Item = &'a Slot>) -> impl Iterator<Item = &'a Slot> {
    let (mut slots, mut group) = (slots.peekable(), Vec::<&Slot>::new());
    iter::from_fn(move || {
        if group.is_empty() {
            let first = slots.next()?;
            group.push(first);
            group.extend(iter::from_fn(|| slots.next_if(|slot| slot.id_bytes() == first.id_bytes())));
            group.sort_by(|left, right| right.id().cmp(left.id()));
        }
        group.pop()
    })
}

/// The start of a page: after `stem`, or after some of the items that share it.
///
/// Another item can take the plain id between two pages, so the text of such a position names items by their
/// suffixes: `STEM~LAST_SUFFIX.PLAIN_SUFFIX`, with further plain suffixes after further dots. A URL needs no escape for these separators.
#[derive(Clone, Default)]
pub(super) struct PagePosition {
    stem: String,
    /// The items up to this suffix are passed. Empty if none is.
    last_suffix: String,
    /// The suffixes of the items that were passed while they had the plain id.
    plain_suffixes: Vec<String>,
}

impl PagePosition {
    /// `after` is a result of [`PagePosition::format_next`] or an id.
    pub fn parse(state: &BoardState, after: &str) -> Self {
        let is_plain_id = state.get_slot(after.as_bytes()).is_some_and(has_plain_id);
        let parse_suffixes = || {
            let (stem, suffixes) = after.rsplit_once('~').filter(|_| !is_plain_id)?;
            let Some((last, plain)) = suffixes.split_once('.') else {
                state.slots_with_id(stem.as_bytes()).find(|slot| format_suffix(slot) == suffixes)?;
                return Some(Self::at_stem(stem).advance(state, suffixes.to_owned()));
            };
            let is_suffix =
                |text: &str| matches!(text.len(), 0 | 8) && text.bytes().all(|byte| byte.is_ascii_hexdigit());
            suffixes.split('.').all(is_suffix).then(|| Self {
                stem: stem.to_owned(),
                last_suffix: last.to_owned(),
                plain_suffixes: plain.split_terminator('.').map(str::to_owned).collect(),
            })
        };
        parse_suffixes().unwrap_or_else(|| Self::at_stem(after).advance(state, String::new()))
    }

    /// The slots from this position on, ascending by key.
    pub fn list_slots<'a>(&self, state: &'a BoardState) -> impl Iterator<Item = &'a Slot> {
        let slots = state.slots_from(&self.stem);
        slots.filter(|slot| slot.id_bytes() != self.stem.as_bytes() || !self.has_passed(slot))
    }

    /// The `after` that continues a page from this position to `last`.
    pub fn format_next(&self, state: &BoardState, last: &Slot) -> String {
        if state.slots_with_id(last.id_bytes()).filter(|slot| slot.is_located()).all(has_plain_id) {
            return last.id().to_owned();
        }
        let stem = decode_text(last.id_bytes());
        let start = if stem == self.stem { self.clone() } else { Self::at_stem(stem) };
        let next = start.advance(state, if has_plain_id(last) { String::new() } else { format_suffix(last) });
        format!("{stem}~{}.{}", next.last_suffix, next.plain_suffixes.join("."))
    }

    fn at_stem(stem: &str) -> Self {
        Self { stem: stem.to_owned(), ..Self::default() }
    }

    /// Passes the item with the plain id, and those up to `suffix`.
    fn advance(mut self, state: &BoardState, suffix: String) -> Self {
        let plain = state.get_slot(self.stem.as_bytes()).filter(|slot| has_plain_id(slot));
        self.plain_suffixes.extend(plain.filter(|slot| !self.has_passed(slot)).map(format_suffix));
        self.last_suffix = self.last_suffix.max(suffix);
        self
    }

    fn has_passed(&self, slot: &Slot) -> bool {
        let suffix = format_suffix(slot);
        suffix <= self.last_suffix || self.plain_suffixes.contains(&suffix)
    }
}

fn has_plain_id(slot: &Slot) -> bool {
    slot.id().as_bytes() == slot.id_bytes()
}

/// The digits of the suffix that `slot` has while another item has its id.
fn format_suffix(slot: &Slot) -> String {
    slot.format_suffix().split_off(1)
}
