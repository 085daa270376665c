//! `/v1/bundles`.

use std::fs::{self, File};
use std::path::PathBuf;

use ridgesync::bundle::{BundleOptions, BundleReport};
use ridgesync::core::{BoardId, Notice, TransactionState};
use ridgesync::http::client::ClientError;
use serde_json::json;

use crate::support::{Device, Fleet};

impl Device {
    fn get_bundle_path(&self) -> PathBuf {
        self.node.data_directory().with_extension("bundle")
    }

    pub fn export_bytes(&self, boards: &[BoardId], passphrase: Option<&str>) -> Vec<u8> {
        let options = BundleOptions {
            boards: boards.into(),
            passphrase: passphrase.map(Into::into),
            ..Default::default()
        };
        self.client.export_bundle(&options, &self.get_bundle_path()).unwrap();
        fs::read(self.get_bundle_path()).unwrap()
    }

    pub fn import_bytes(&self, bytes: &[u8], passphrase: Option<&str>) -> Result<BundleReport, ClientError> {
        let path = self.node.data_directory().with_extension("input");
        fs::write(&path, bytes).unwrap();
        self.client.import_bundle(&File::open(path).unwrap(), passphrase)
    }

    fn hash_board(&self, board: BoardId) -> u64 {
        self.node.view().get_board(board).unwrap().content_hash()
    }

    #[track_caller]
    fn assert_refused(&self, bytes: &[u8], passphrase: Option<&str>, expected_parts: [&str; 2]) {
        let (before, error) =
            (self.node.view(), self.import_bytes(bytes, passphrase).unwrap_err().to_string());
        assert!(expected_parts.iter().all(|part| error.contains(part)), "{error}");
        assert_eq!(self.node.view().whole_dots(), before.whole_dots());
    }
}

#[test]
fn a_file_and_its_reply_replace_a_meeting() {
    let fleet = Fleet::new();
    let [archive, crew] = ["archive", "crew"].map(|name| fleet.start_device(name));
    let board = archive.create_sample_board();
    crew.sync_with(&archive, &[board]);
    let (transaction, _) = (crew.draw_hose(board, 1), archive.draw_hose(board, 2));
    crew.client.send_alert(&[board], "Pump failed", None).unwrap();

    let report =
        archive.import_bytes(&crew.export_bytes(&[], Some("pass phrase ñ")), Some("pass phrase ñ")).unwrap();
    assert_eq!((&*report.device_name, report.new_transaction_count, report.new_alert_count), ("crew", 1, 1));
    assert_eq!(crew.node.view().get_transaction_state(transaction), Some(TransactionState::Saved));
    let reply = archive.export_bytes(&report.reply_boards, None);
    assert_eq!(crew.import_bytes(&reply, None).unwrap().updated_board_count, 1);
    assert_eq!(crew.hash_board(board), archive.hash_board(board));
    assert_eq!(crew.node.view().get_transaction_state(transaction), Some(TransactionState::Archived));
    assert!(crew.import_bytes(&reply, None).unwrap().is_redundant);
}

#[test]
fn a_refused_file_stores_nothing_and_the_error_names_the_cause() {
    let (fleet, other_fleet) = (Fleet::new(), Fleet::new());
    let [archive, crew] = ["archive", "crew"].map(|name| fleet.start_device(name));
    crew.create_sample_board();
    let (bytes, encrypted) = (crew.export_bytes(&[], None), crew.export_bytes(&[], Some("secret")));
    archive.assert_refused(&bytes[..bytes.len() - 1], None, ["invalid_bundle", "truncated"]);
    archive.assert_refused(&vec![b'x'; 20 << 20], None, ["invalid_bundle", "not a ridgesync bundle"]);
    archive.assert_refused(&encrypted, None, ["wrong_passphrase", "no passphrase"]);
    archive.assert_refused(&encrypted, Some("Secret"), ["wrong_passphrase", "does not decrypt"]);
    let foreign = other_fleet.start_device("crew").export_bytes(&[], None);
    archive.assert_refused(&foreign, None, ["invalid_bundle", "another fleet"]);

    let (chunk_start, mut changed) = (54, bytes.clone());
    changed[chunk_start + 20] ^= 1;
    archive.assert_refused(&changed, None, ["invalid_bundle", "damaged"]);
    let (chunk, checksum) = changed[chunk_start..].split_last_chunk_mut().unwrap();
    *checksum = crc32fast::hash(chunk).to_le_bytes();
    archive.assert_refused(&changed, None, ["invalid_bundle", "signature"]);

    let notice = Notice::Revocation { device: crew.node.info().device };
    archive.client.submit_notice(&ridgesync::sign_notice(&fleet.fleet_directory(), notice).unwrap()).unwrap();
    archive.assert_refused(&bytes, None, ["invalid_bundle", "revoked"]);
    crew.import_bytes(&archive.export_bytes(&[], None), None).unwrap();
    crew.send("POST /v1/bundles/export", "").assert_error(403, "device_revoked", "revoked");
}

#[test]
fn an_export_refuses_invalid_options_and_replaces_no_other_file() {
    let fleet = Fleet::new();
    let crew = fleet.start_device("crew");
    let export = |body| crew.send("POST /v1/bundles/export", body);
    export(json!({"boards": ["0000090000000001"]})).assert_error(
        409,
        "board_not_replicated",
        "0000090000000001",
    );
    export(json!({"passphrase": ""})).assert_error(400, "invalid_request", "passphrase");
    fs::write(crew.get_bundle_path(), "notes").unwrap();
    let error = crew.client.export_bundle(&BundleOptions::default(), &crew.get_bundle_path()).unwrap_err();
    assert!(error.to_string().contains("is not a bundle"), "{error}");
    assert_eq!(fs::read(crew.get_bundle_path()).unwrap(), b"notes");
}
