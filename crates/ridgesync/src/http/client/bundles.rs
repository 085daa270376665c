//! The client of `/v1/bundles`.

use std::fs::File;
use std::io;
use std::path::Path;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use ureq::http::Method;

use super::{Client, ClientError, Result, encode_body, parse_response};
use crate::bundle::{BundleDestination, BundleOptions, BundleReport, BundleSummary, parse_reply_target};
use crate::http::bundles::{PASSPHRASE_HEADER, SUMMARY_HEADER};

impl Client {
    /// `POST /v1/bundles/export`. It writes `path` atomically and durably, and replaces only a bundle of this device, or of
    /// the one that it answers.
    pub fn export_bundle(&self, options: &BundleOptions, path: &Path) -> Result<BundleSummary> {
        let exporter = &self.get_status()?.info;
        let response =
            self.exchange(Method::POST, "/v1/bundles/export", &[], &encode_body(options)[..], self.timeout)?;
        let summary =
            parse_response(response.headers().get(SUMMARY_HEADER).map_or(&[], |value| value.as_bytes()))?;
        let mut input = response.into_body().into_reader();
        let target =
            options.reply_to.as_deref().map(parse_reply_target).transpose().map_err(ClientError::File)?;
        let (requester, passphrase) = (target.map(|target| target.device), options.passphrase.as_deref());
        let destination = BundleDestination { path, exporter, requester, passphrase };
        destination.save_file(|output| io::copy(&mut input, output).map(drop)).map_err(ClientError::File)?;
        Ok(summary)
    }

    /// `POST /v1/bundles/import`
    pub fn import_bundle(&self, file: &File, passphrase: Option<&str>) -> Result<BundleReport> {
        let encode_header =
            |text| (PASSPHRASE_HEADER, utf8_percent_encode(text, NON_ALPHANUMERIC).to_string());
        let headers = Vec::from_iter(passphrase.map(encode_header));
        parse_response(&self.upload_file("/v1/bundles/import", &headers, file)?)
    }
}
