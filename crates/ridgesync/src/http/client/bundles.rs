//! The client of `/v1/bundles`.

use std::fs::File;
use std::io;
use std::path::Path;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use ureq::http::Method;

use super::{Client, ClientError, Result, encode_body, parse_response};
use crate::bundle::{BundleOptions, BundleReport, BundleSummary, save_bundle_file};
use crate::http::bundles::{PASSPHRASE_HEADER, SUMMARY_HEADER};

impl Client {
    /// `POST /v1/bundles/export`. It writes `path` atomically and durably, and replaces only another bundle.
    pub fn export_bundle(&self, options: &BundleOptions, path: &Path) -> Result<BundleSummary> {
        let response =
            self.exchange(Method::POST, "/v1/bundles/export", &[], &encode_body(options)[..], self.timeout)?;
        let summary =
            parse_response(response.headers().get(SUMMARY_HEADER).map_or(&[], |value| value.as_bytes()))?;
        let mut input = response.into_body().into_reader();
        save_bundle_file(path, |output| io::copy(&mut input, output).map(drop)).map_err(ClientError::File)?;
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
