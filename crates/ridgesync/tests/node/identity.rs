//! Creating a fleet and enrolling devices.

use std::collections::BTreeSet;
use std::fs;

use ridgesync::core::DeviceId;
use ridgesync::{
    Enrollment, enroll_device, enroll_devices, enroll_devices_with_ids, init_fleet, init_fleet_with_seed,
    list_devices, read_api_token, read_device_info,
};
use tempfile::tempdir;

#[test]
fn a_certificate_names_its_device() {
    let root = tempdir().unwrap();
    let fleet = root.path().join("fleet");
    init_fleet(&fleet).unwrap();
    let names = ["a".to_owned(), "Équipe 火 🚒".to_owned(), "x".repeat(64)];
    let enrollments = names.map(|name| Enrollment {
        data_directory: root.path().join(name.len().to_string()),
        is_archive: name == "a",
        name,
    });
    assert_eq!(enroll_devices(&fleet, &enrollments).unwrap(), [0, 1, 2].map(DeviceId));
    for (record, enrollment) in list_devices(&fleet).unwrap().iter().zip(&enrollments) {
        let info = read_device_info(&enrollment.data_directory).unwrap();
        assert_eq!(
            (info.device, &info.name, info.is_archive),
            (record.device, &enrollment.name, record.is_archive)
        );
        assert_eq!(read_api_token(&enrollment.data_directory).unwrap().len(), 64);
    }
}

#[test]
fn init_keeps_the_register_of_a_fleet_whose_key_is_elsewhere() {
    let root = tempdir().unwrap();
    let fleet = root.path().join("fleet");
    init_fleet(&fleet).unwrap();
    enroll_device(&fleet, &root.path().join("a"), "a", false).unwrap();
    fs::remove_file(fleet.join("authority.pem")).unwrap();
    let errors = [
        init_fleet(&fleet).unwrap_err(),
        enroll_device(&fleet, &root.path().join("b"), "b", false).unwrap_err(),
    ];
    assert!(errors.iter().all(|error| error.to_string().contains("put the fleet's key back")), "{errors:?}");
    assert_eq!(list_devices(&fleet).unwrap().len(), 1);
}

#[cfg(unix)]
#[test]
fn keys_and_tokens_are_private() {
    use std::os::unix::fs::PermissionsExt;

    let root = tempdir().unwrap();
    init_fleet(&root.path().join("fleet")).unwrap();
    enroll_device(&root.path().join("fleet"), &root.path().join("a"), "a", false).unwrap();
    for path in ["fleet/authority.pem", "a/identity.pem", "a/api-token"] {
        assert_eq!(
            fs::metadata(root.path().join(path)).unwrap().permissions().mode() & 0o777,
            0o600,
            "{path}"
        );
    }
}

#[test]
fn concurrent_enrollments_get_distinct_indexes() {
    let root = tempdir().unwrap();
    let fleet = root.path().join("fleet");
    init_fleet(&fleet).unwrap();
    let enroll =
        |index: u32| enroll_device(&fleet, &root.path().join(index.to_string()), "same name", false).unwrap();
    let devices: BTreeSet<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..16).map(|index| scope.spawn(move || enroll(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(devices, (0..16).map(DeviceId).collect());
}

#[test]
fn a_fleet_directory_that_is_overwritten_by_its_backup_gives_new_indexes() {
    let root = tempdir().unwrap();
    let fleet = root.path().join("fleet");
    init_fleet(&fleet).unwrap();
    let enroll = |name: &str| enroll_device(&fleet, &root.path().join(name), name, false).unwrap().0;
    enroll("a");
    let backup = ["devices.json", "next-index"].map(|name| (name, fs::read(fleet.join(name)).unwrap()));
    assert_eq!([enroll("b"), enroll("c")], [1, 2]);
    backup.iter().for_each(|(name, content)| fs::write(fleet.join(name), content).unwrap());
    let [first, second] = [enroll("d"), enroll("e")];
    assert!(first > 65_536 && second == first + 1, "{first}, {second}");
}

#[test]
fn one_seed_gives_one_fleet_on_several_machines() {
    let root = tempdir().unwrap();
    let [first, second] = [DeviceId(7), DeviceId::MAX].map(|device| {
        let fleet = root.path().join(format!("fleet-{}", device.0));
        let data_directory = root.path().join(device.0.to_string());
        let enrollments = [(device, Enrollment { data_directory, name: "a".into(), is_archive: false })];
        init_fleet_with_seed(&fleet, [5; 32]).unwrap();
        enroll_devices_with_ids(&fleet, &enrollments).unwrap();
        read_device_info(&enrollments[0].1.data_directory).unwrap()
    });
    assert_eq!((first.device, second.device), (DeviceId(7), DeviceId::MAX));
    assert_eq!(first.fleet, second.fleet);
}

#[test]
fn invalid_requests_name_the_cause_and_enroll_nothing() {
    let root = tempdir().unwrap();
    let (fleet, used, unused) =
        (root.path().join("fleet"), root.path().join("used"), root.path().join("unused"));
    init_fleet(&fleet).unwrap();
    enroll_device(&fleet, &used, "a", false).unwrap();
    let cases = [
        (init_fleet(&fleet).unwrap_err(), "already holds a fleet"),
        (enroll_device(&fleet, &used, "b", false).unwrap_err(), "is not empty"),
        (enroll_device(&fleet, &unused, "", false).unwrap_err(), "device name \"\""),
        (enroll_device(&fleet, &unused, "a\nb", false).unwrap_err(), "control characters"),
        (enroll_device(&fleet, &unused, &"x".repeat(65), false).unwrap_err(), "1 to 64 bytes"),
        (enroll_device(&unused, &unused, "b", false).unwrap_err(), "ridgesync init"),
        (read_device_info(&unused).unwrap_err(), "ridgesync enroll"),
    ];
    for (error, expected) in cases {
        assert!(error.to_string().contains(expected), "{error}");
    }
    assert_eq!(list_devices(&fleet).unwrap().len(), 1);
}

#[tokio::test]
async fn a_start_restores_a_damaged_identity_from_its_copy() {
    let fleet = crate::support::Fleet::new();
    fleet.start("a").await.shutdown().await.unwrap();
    let (directory, path) = (fleet.get_path("a"), fleet.get_path("a/identity.pem"));
    let (config, intact, expected) =
        (fleet.configure("a"), fs::read(&path).unwrap(), read_device_info(&directory).unwrap().device);
    let flip_bit = |index: usize| [&intact[..index], &[intact[index] ^ 1], &intact[index + 1..]].concat();
    for index in 0..intact.len() {
        fs::write(&path, flip_bit(index)).unwrap();
        assert_eq!(read_device_info(&directory).unwrap().device, expected, "index {index}");
    }
    // This one is in the private key, which no signature covers.
    let index = "-----BEGIN PRIVATE KEY-----\n".len() + 40;
    let mut wrong_key = intact.clone();
    wrong_key[index] = if intact[index] == b'A' { b'B' } else { b'A' };
    fs::write(&path, &wrong_key).unwrap();
    ridgesync::create_backup(&directory, &fleet.get_path("backup"), |_, _| ()).unwrap();
    assert_eq!(fs::read(fleet.get_path("backup/identity.pem")).unwrap(), intact);
    // It would let a node start on an interrupted backup.
    assert!(!fleet.get_path("backup/identity.pem.copy").exists());
    for damaged in [Some(&wrong_key[..]), Some(&intact[..intact.len() / 2]), None] {
        damaged.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        ridgesync::Node::start(config.clone()).await.unwrap().shutdown().await.unwrap();
        assert_eq!(fs::read(&path).unwrap(), intact);
    }
}
