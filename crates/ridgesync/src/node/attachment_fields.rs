//! Names the field of a new attachment. Field names are never encrypted, so none depends on the file.

use ridgesync_core::BoardId;

use super::Node;
use crate::{Result, query};

impl Node {
    /// A field name that `item` has never had, and that no other device or restored copy of this one chooses. The names recur
    /// on other items. Concurrent calls return the same one, so set it under the precondition that it is absent.
    pub fn choose_attachment_field(&self, board: BoardId, item: &str) -> Result<String> {
        let view = self.view();
        let slots = view.get_board(board)?;
        let missing_fields = query::read_item(slots, board, item)?.1.missing_fields;
        let data = slots.get_slot(item.as_bytes()).expect("`read_item` has found the item").parse();
        // A removed field counts too: another device's concurrent removal of it would remove the new attachment.
        let names = data
            .content
            .fields
            .iter()
            .map(|field| field.name)
            .chain(missing_fields.iter().map(String::as_bytes));
        let prefix = format!("attachment-{:08x}-", self.0.verified_period as u32);
        let parse_number =
            |name: &[u8]| str::from_utf8(name).ok()?.strip_prefix(&prefix)?.parse::<u32>().ok();
        Ok(format!("{prefix}{}", u64::from(names.filter_map(parse_number).max().unwrap_or(0)) + 1))
    }
}
