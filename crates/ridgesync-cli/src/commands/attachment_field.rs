//! Sets the field of an attachment.

use std::path::Path;

use anyhow::{Result, anyhow};
use ridgesync::core::items::{BlobReference, Operation, Value};
use ridgesync::core::{BoardId, Dot, Precondition};
use ridgesync::http::client::{Client, ClientError};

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
    let value = Value::from(reference.clone());
    let mut refused_field = None;
    loop {
        // A repeated command adds no field.
        let (field, expected) =
            match client.get_item(board, item)?.item.fields.into_iter().find(|(_, other)| *other == value) {
                Some((field, value)) => (field, Some(value)),
                None => (client.choose_attachment_field(board, item)?, None),
            };
        let fields = [(field.clone(), expected)].into();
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
