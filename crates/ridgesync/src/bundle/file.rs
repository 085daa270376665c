//! The stream inside a bundle file: the core's bundle, the attachments, and a signature of all before it.

use std::io::{self, Read, Write};
use std::path::Path;

use ridgesync_core::{DeviceId, MAX_BUNDLE_LENGTH};

use super::container::{ContainerReader, ContainerWriter};
use super::destination::BundleDestination;
use super::{BundleFileError, BundleSummary, Manifest, PendingAttachments};
use crate::{DeviceInfo, DeviceSignature, Error, Node, Result};

const SIGNATURE_CONTEXT: &str = "bundle";

/// Far above that of a signature with its certificates.
const MAX_SIGNATURE_LENGTH: u64 = 16 << 10;

/// A bundle that has been taken from one view, and can be written.
pub struct BundleFile {
    /// What it has.
    pub summary: BundleSummary,
    pub(crate) node: Node,
    pub(crate) body: Vec<u8>,
    pub(crate) manifest: Manifest,
    pub(crate) passphrase: Option<String>,
    /// The device whose bundle this one answers.
    pub(crate) requester: Option<DeviceId>,
}

impl BundleFile {
    /// Signs the bundle, and writes it to `output`. It blocks.
    pub fn write_to(&self, output: impl Write) -> io::Result<()> {
        let mut writer = ContainerWriter::new(output, &self.node.info().fleet, self.passphrase.as_deref())?;
        write_section(&mut writer, &self.body)?;
        self.manifest.write_to(self.node.attachments(), &mut writer)?;
        let signature = self.node.sign_message(SIGNATURE_CONTEXT, writer.compute_digest().as_ref());
        writer.write_all(&postcard::to_stdvec(&signature).expect("a signature is serializable"))?;
        writer.finish()
    }

    /// Writes the bundle to `path` atomically and durably. It replaces only a bundle of this device, or of the one that it
    /// answers. It blocks.
    pub fn save_as(&self, path: &Path) -> Result<()> {
        let (exporter, passphrase) = (self.node.info(), self.passphrase.as_deref());
        BundleDestination { path, exporter, requester: self.requester, passphrase }
            .save_file(|output| self.write_to(output))
    }
}

/// Reads all of `input`, and returns the signer, the core's bundle and the attachments if `node` accepts that signer. It blocks.
pub(crate) fn read_bundle_file(
    node: &Node,
    input: impl Read,
    passphrase: Option<&str>,
) -> Result<(DeviceInfo, Vec<u8>, PendingAttachments)> {
    let read_parts = || -> io::Result<_> {
        let mut reader = ContainerReader::new(input, &node.info().fleet, passphrase)?;
        let (body, mut signature) = (read_section(&mut reader)?, Vec::new());
        let attachments = PendingAttachments::read(node.attachments(), node.info().device, &mut reader)?;
        let digest = reader.compute_digest();
        reader.take(MAX_SIGNATURE_LENGTH).read_to_end(&mut signature)?;
        Ok((body, attachments, digest, signature))
    };
    let (body, attachments, digest, signature) = read_parts().map_err(describe_read_error)?;
    let signature: DeviceSignature = postcard::from_bytes(&signature)
        .map_err(|_| BundleFileError::Refused("its signature is malformed".into()))?;
    let signer = node
        .verify_signature(SIGNATURE_CONTEXT, digest.as_ref(), &signature)
        .map_err(|error| BundleFileError::Refused(error.to_string()))?;
    Ok((signer, body, attachments))
}

pub(super) fn write_section(output: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    output.write_all(&(bytes.len() as u64).to_le_bytes())?;
    output.write_all(bytes)
}

pub(super) fn read_section(input: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut length, mut bytes) = ([0; 8], Vec::new());
    input.read_exact(&mut length)?;
    let length = u64::from_le_bytes(length);
    if length > MAX_BUNDLE_LENGTH as u64 {
        let message = format!("its length {length} exceeds the limit {MAX_BUNDLE_LENGTH}");
        return Err(BundleFileError::Refused(message).into());
    }
    input.take(length).read_to_end(&mut bytes).map(|_| bytes)
}

fn describe_read_error(error: io::Error) -> Error {
    match error.downcast::<BundleFileError>() {
        Ok(error) => error.into(),
        Err(error) => BundleFileError::Refused(format!("it cannot be read: {error}")).into(),
    }
}
