//! Chooses and sets the field of an attachment. Field names are never encrypted, so none depends on the file.

use std::path::Path;

use anyhow::{Result, anyhow};
use ridgesync::core::items::{BlobReference, Operation, Value};
use ridgesync::core::{BoardId, Dot, Precondition};
use ridgesync::http::client::{Client, ClientError};
use ridgesync::http::types::ItemDetail;

pub fn set_attachment_field(
    client: &Client,
    (board, item): (BoardId, &str),
    field: &str,
    reference: &BlobReference,
    preconditions: &[Precondition],
) -> Result<Dot, ClientError> {
    let fields = [(field.to_owned(), Some(reference.clone().into()))].into();
    client.commit_if(&[Operation::Set { board, item: item.to_owned(), fields }], preconditions, None)
}

/// Adds `reference` to `item` with the file name of `path`, and replaces no other. Returns the field, its value and the transaction.
pub fn attach_to_new_field(
    client: &Client,
    (board, item): (BoardId, &str),
    reference: &BlobReference,
    path: &Path,
) -> Result<(String, BlobReference, Dot)> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let reference = reference.with_name(&name).map_err(|reason| anyhow!(reason))?;
    let prefix = client.get_status()?.attachment_field_prefix;
    let mut refused_field = None;
    loop {
        let detail = client.get_item(board, item)?;
        let field = choose_field(&detail, &prefix, &reference.clone().into());
        let fields = [(field.clone(), detail.item.fields.get(&field).cloned())].into();
        let precondition = Precondition { board, item: item.to_owned(), fields };
        match set_attachment_field(client, (board, item), &field, &reference, &[precondition]) {
            // Another client of this node has taken the field.
            Err(error)
                if error.code() == Some("precondition_failed") && refused_field.as_ref() != Some(&field) =>
            {
                refused_field = Some(field);
            }
            result => return Ok((field, reference, result?)),
        }
    }
}

/// The field that already has `value`, so that a repeated command adds nothing. Otherwise `prefix` with the lowest free number.
fn choose_field(detail: &ItemDetail, prefix: &str, value: &Value) -> String {
    let fields = &detail.item.fields;
    let existing = fields.iter().find(|(_, other)| *other == value).map(|(field, _)| field.clone());
    let is_free = |field: &String| !fields.contains_key(field) && !detail.missing_fields.contains(field);
    existing
        .or_else(|| (1..).map(|number: u32| format!("{prefix}{number}")).find(is_free))
        .expect("an item has fewer fields than there are numbers")
}
