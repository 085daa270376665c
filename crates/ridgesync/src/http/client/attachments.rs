//! The client of `/v1/blobs`.

use std::fs::File;
use std::io::Read;

use ridgesync_core::items::{BlobHash, BlobReference};
use ureq::http::{Method, StatusCode};

use super::{Client, Result, parse_response};
use crate::attachments::{AttachmentKey, AttachmentRequestInfo, AttachmentStatus};
use crate::http::attachments::AttachmentRequestList;

/// The answer to a request for an attachment.
pub enum AttachmentResponse {
    /// Its bytes. A read fails if they end early.
    Content(Box<dyn Read + Send>),
    /// It has not arrived, and the node asks its peers for it.
    Pending(AttachmentStatus),
}

impl Client {
    /// `POST /v1/blobs`
    pub fn add_attachment(&self, file: &File) -> Result<BlobReference> {
        parse_response(&self.upload_file("/v1/blobs", &[], file)?)
    }

    /// `POST /v1/blobs?staged=true`
    pub fn stage_attachment(&self, file: &File) -> Result<BlobReference> {
        parse_response(&self.upload_file("/v1/blobs?staged=true", &[], file)?)
    }

    /// `GET /v1/blob-requests`
    pub fn list_attachment_requests(&self) -> Result<Vec<AttachmentRequestInfo>> {
        self.get_json("/v1/blob-requests").map(|list: AttachmentRequestList| list.requests)
    }

    /// `DELETE /v1/blob-requests/ID`
    pub fn cancel_attachment_request(&self, key: AttachmentKey) -> Result<()> {
        self.exchange(Method::DELETE, &format!("/v1/blob-requests/{key}"), &[], (), self.timeout).map(drop)
    }

    /// `GET /v1/blobs/HASH`
    pub fn read_attachment(&self, hash: BlobHash) -> Result<AttachmentResponse> {
        let response = self.exchange(Method::GET, &format!("/v1/blobs/{hash}"), &[], (), self.timeout)?;
        let (status, reader) = (response.status(), response.into_body().into_reader());
        Ok(match status {
            StatusCode::ACCEPTED => AttachmentResponse::Pending(parse_response(&self.read_body(reader)?)?),
            _ => AttachmentResponse::Content(Box::new(reader)),
        })
    }

    /// `GET /v1/blobs/HASH/status`
    pub fn get_attachment_status(&self, hash: BlobHash) -> Result<AttachmentStatus> {
        self.get_json(&format!("/v1/blobs/{hash}/status"))
    }

    /// `DELETE /v1/blobs/HASH`
    pub fn remove_attachment(&self, hash: BlobHash, force: bool) -> Result<()> {
        self.exchange(Method::DELETE, &format!("/v1/blobs/{hash}?force={force}"), &[], (), self.timeout)
            .map(drop)
    }
}
