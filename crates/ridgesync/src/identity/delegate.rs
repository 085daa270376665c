//! Delegates, which enroll tablets without the fleet's key.

use std::path::Path;

use ridgesync_core::DeviceId;

use super::authority::validate_name;
use super::certificate::{build_delegate_parameters, encode_pem};
use super::issuer::{DELEGATE_FILE_NAME, Issuer, derive_key, get_public_key};
use super::register::{DelegateRecord, Register};
use crate::files::{check_empty_directory, create_private_directory, replace_file, sync_parent_directory};
use crate::system_random::generate_random;
use crate::{Error, Result};

/// The most tablets that one delegate can enroll.
pub const MAX_DELEGATED_COUNT: u32 = 65_536;

/// Makes `output_directory` the fleet directory of `count` tablet enrollments, under indexes that the fleet's own
/// directory no longer assigns. `name` must differ from that of each other delegate.
pub fn create_delegate(
    fleet_directory: &Path,
    output_directory: &Path,
    name: &str,
    count: u32,
) -> Result<DelegateRecord> {
    validate_name("delegate", name)?;
    if !(1..=MAX_DELEGATED_COUNT).contains(&count) {
        return Err(Error::InvalidArgument(format!("count {count} must be from 1 to {MAX_DELEGATED_COUNT}")));
    }
    let authority = Issuer::load_authority(fleet_directory)?;
    let mut register = Register::open(fleet_directory, authority.indexes())?;
    check_empty_directory("output directory", output_directory)?;
    if register.delegates.iter().any(|delegate| delegate.name == name) {
        return Err(Error::InvalidArgument(format!(
            "the fleet already has a delegate with the name {name:?}"
        )));
    }
    let indexes = register.find_free_range(count).ok_or_else(|| {
        Error::InvalidArgument(format!("count {count} exceeds the fleet's consecutive free device indexes"))
    })?;
    let (first, last) = (DeviceId(indexes.start), DeviceId(indexes.end - 1));
    let record = DelegateRecord { name: name.to_owned(), first, last, is_revoked: false };
    create_private_directory(output_directory).map_err(Error::for_path("create", output_directory))?;
    Register::create(output_directory, indexes.clone())?.save()?;
    // The register precedes the certificate, so that a crash cannot leave a delegate that nobody can revoke.
    register.add_delegate(record.clone());
    register.save()?;
    let key = derive_key(generate_random());
    let chain = authority.issue_chain(&build_delegate_parameters(&indexes), &get_public_key(&key));
    replace_file(&output_directory.join(DELEGATE_FILE_NAME), encode_pem(&key, &chain).as_bytes())
        .and_then(|()| sync_parent_directory(output_directory))
        .map_err(Error::for_path("write to", output_directory))?;
    Ok(record)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::certificate::build_device_parameters;
    use crate::identity::{DeviceSigner, Identity};

    #[test]
    fn a_delegate_certifies_only_tablets_within_its_indexes() {
        let root = tempfile::tempdir().unwrap();
        let [fleet, camp, hq] = ["fleet", "camp", "hq"].map(|name| root.path().join(name));
        crate::init_fleet(&fleet).unwrap();
        let DelegateRecord { first, last, .. } = create_delegate(&fleet, &camp, "camp", 3).unwrap();
        assert!(!(first..=last).contains(&crate::enroll_device(&fleet, &hq, "hq", true).unwrap()));
        let (issuer, trust) = (Issuer::load(&camp).unwrap(), Identity::load(&hq).unwrap().trust);
        let key = derive_key(generate_random());
        let issue_chain = |index: u32, is_archive| {
            let parameters = build_device_parameters(DeviceId(index), "tablet", is_archive);
            issuer.issue_chain(&parameters, &get_public_key(&key))
        };
        let is_valid = |index, is_archive, intermediate_count: usize| {
            let chain = issue_chain(index, is_archive);
            trust.verify_device(&chain[0], &chain[1..][..intermediate_count]).is_ok()
        };
        assert!(is_valid(first.0, false, 1) && is_valid(last.0, false, 1));
        assert!(!is_valid(last.0 + 1, false, 1) && !is_valid(first.0.wrapping_sub(1), false, 1));
        assert!(!is_valid(first.0, true, 1) && !is_valid(first.0, false, 0));

        let identity = Identity::parse(encode_pem(&key, &issue_chain(last.0, false)).as_bytes()).unwrap();
        let signature = DeviceSigner::new(&identity).unwrap().sign_message("test", b"data");
        assert_eq!(signature.verify(&trust, "test", b"data").unwrap().device, last);
        assert!(signature.verify(&trust, "test", b"other").is_err());
        assert!(signature.verify(&trust, "other", b"data").is_err());
    }
}
