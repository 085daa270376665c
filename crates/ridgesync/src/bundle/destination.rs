//! Writes a bundle to a user's path, without destroying another device's file.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::Path;

use ridgesync_core::{DeviceId, read_bundle_source};

use super::BundleFileError;
use super::container::ContainerReader;
use crate::files::replace_user_file_with;
use crate::{DeviceInfo, Error, Result};

/// The length of the core's bundle, and enough of that bundle for its source.
const START_LENGTH: u64 = 8 + 32;

/// The path of an export, and what decides whether it may replace a file there.
pub(crate) struct BundleDestination<'a> {
    pub path: &'a Path,
    pub exporter: &'a DeviceInfo,
    /// The device whose bundle the export answers.
    pub requester: Option<DeviceId>,
    pub passphrase: Option<&'a str>,
}

impl BundleDestination<'_> {
    /// Gives the path the content that `write` produces, atomically and durably.
    pub fn save_file(&self, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<()> {
        let was_missing = !self.path.exists();
        self.check_replaceable()?;
        let write_file = |file: &File| {
            let mut output = BufWriter::new(file);
            write(&mut output).and_then(|()| output.flush()).and_then(|()| file.sync_all())?;
            // A concurrent export can have finished meanwhile.
            if was_missing { self.check_replaceable().map_err(io::Error::other) } else { Ok(()) }
        };
        replace_user_file_with(self.path, write_file).map_err(Error::for_path("write", self.path))
    }

    fn check_replaceable(&self) -> Result<()> {
        if !self.path.exists() {
            return Ok(());
        }
        let content = match self.read_source().map_err(io::Error::downcast) {
            Ok(source) if source == self.exporter.device || Some(source) == self.requester => return Ok(()),
            // No device can import those.
            Err(Ok(BundleFileError::Truncated(_) | BundleFileError::Damaged(_))) => return Ok(()),
            Ok(source) => format!("is a bundle of device {}, which may not be imported yet", source.0),
            Err(Ok(BundleFileError::NotBundle)) => "is not a bundle".to_owned(),
            Err(Ok(error)) => format!("may be a bundle of another device ({error})"),
            Err(Err(error)) => return Err(Error::for_path("read", self.path)(error)),
        };
        Err(Error::InvalidArgument(format!(
            "{} exists and {content}: choose another path",
            self.path.display()
        )))
    }

    fn read_source(&self) -> io::Result<DeviceId> {
        if !self.path.is_file() {
            return Err(BundleFileError::NotBundle.into());
        }
        let reader = ContainerReader::new(File::open(self.path)?, &self.exporter.fleet, self.passphrase)?;
        let mut start = Vec::new();
        reader.take(START_LENGTH).read_to_end(&mut start)?;
        read_bundle_source(start.get(8..).unwrap_or_default())
            .map_err(|error| BundleFileError::Refused(error.to_string()).into())
    }
}
