//! Sends a file as the body of a request.

use std::fs::File;
use std::io::{self, Read, Seek};

use ureq::SendBody;
use ureq::http::Method;

use super::{Client, ClientError, Result};

/// Fails before its last bytes if the file's length has changed, so that the node stores no part of it.
struct UnchangedFile<'a> {
    file: &'a File,
    /// The initial length of a regular file.
    length: Option<u64>,
    position: u64,
    /// The HTTP client reports a failed read like a failed connection.
    error: Option<io::Error>,
}

impl UnchangedFile<'_> {
    fn read_checked(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        self.position += count as u64;
        if let Some(length) = self.length.filter(|length| count == 0 || self.position >= *length)
            && let current = self.file.metadata()?.len()
            && (current, self.position) != (length, length)
        {
            return Err(io::Error::other(format!(
                "its length has changed from {length} to {current} bytes. Repeat this once the file is complete"
            )));
        }
        Ok(count)
    }
}

impl Read for UnchangedFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_checked(buffer).map_err(|error| self.error.insert(error).kind().into())
    }
}

impl Client {
    pub(super) fn upload_file(
        &self,
        path: &str,
        headers: &[(&str, String)],
        mut file: &File,
    ) -> Result<Vec<u8>> {
        // A pipe has no length, and a file of the kernel reports 0.
        let length =
            file.metadata().ok().filter(|metadata| metadata.is_file()).map(|metadata| metadata.len());
        let position = file.stream_position().unwrap_or(0);
        let mut input =
            UnchangedFile { file, length: length.filter(|length| *length > position), position, error: None };
        let mut headers = headers.to_vec();
        headers.extend(input.length.map(|length| ("content-length", (length - position).to_string())));
        let response =
            self.exchange(Method::POST, path, &headers, SendBody::from_reader(&mut input), self.timeout);
        if let Some(cause) = input.error.filter(|_| response.is_err()) {
            return Err(ClientError::File(crate::Error::Io { action: "read the file".into(), cause }));
        }
        self.read_body(response?.into_body().into_reader())
    }
}
