//! Pins the bytes of the types that released formats share with the present one.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::store7;
use crate::alerts::{AlertBatch, Content};
use crate::items::bound_rows::{Row, TaskHash};
use crate::items::reserved_names::Target;
use crate::items::stamp_bounds::{BoundsChange, StampBounds};
use crate::items::{Birth, ItemKey, TaskRegister};
use crate::state::ArchiveTime;
use crate::types::serialization::serialize;
use crate::{BoardId, BoardSet, Cursor, Cut, DotSet, RecoveryRecord, Scope, SignedNotice, Stamp};

/// Each line has a type, the bytes that release 0.7.0 stores for one value, and its `Debug` form. Only a rename may change the
/// last column. To change the bytes of a type, copy it into `store7`, or give the new form an appended variant.
const SAMPLES: &str = include_str!("shared_types.txt");

#[test]
fn shared_types_keep_their_released_bytes() {
    let describe_sample = |line: &str| {
        let mut columns = line.split(' ');
        let (name, hex) = (columns.next().unwrap(), columns.next().unwrap());
        let parse_byte = |index| u8::from_str_radix(&hex[index..index + 2], 16).unwrap();
        let bytes = Vec::from_iter((0..hex.len()).step_by(2).map(parse_byte));
        let describe = match name {
            "AlertBatch" => describe_value::<AlertBatch>,
            "ArchiveTime" => describe_value::<ArchiveTime>,
            "Birth" => describe_value::<Birth>,
            "BoardSet" => describe_value::<BoardSet>,
            "BoundsChange" => describe_value::<BoundsChange>,
            "Content" => describe_value::<Content>,
            "Cursor" => describe_value::<Cursor>,
            "Cut" => describe_value::<Cut>,
            "DotSet" => describe_value::<DotSet>,
            "RecoveryRecord" => describe_value::<RecoveryRecord>,
            "Row" => describe_value::<Row>,
            "Scope" => describe_value::<Scope>,
            "SignedNotice" => describe_value::<SignedNotice>,
            "Stamp" => describe_value::<Stamp>,
            "TaskHash" => describe_value::<TaskHash>,
            _ => panic!("the type {name} is unknown"),
        };
        format!("{name} {hex} {}", describe(&bytes))
    };
    let changed = SAMPLES.lines().map(|line| (line, describe_sample(line)));
    let changed = Vec::from_iter(changed.filter(|(line, actual)| line != actual).map(|(_, actual)| actual));
    assert!(changed.is_empty(), "these lines differ from shared_types.txt:\n{}", changed.join("\n"));
}

/// The `Debug` form of the value of `bytes`, or its encoding if that differs, as for a form that is no longer written.
fn describe_value<T: Debug + Serialize + DeserializeOwned>(bytes: &[u8]) -> String {
    match postcard::from_bytes::<T>(bytes) {
        Ok(value) if serialize(&value) == bytes => format!("{value:?}"),
        Ok(value) => format!("encodes to {:02x?}", serialize(&value)),
        Err(error) => format!("fails to decode: {error}"),
    }
}

#[test]
fn a_row_of_format_6_bounds_every_register_of_every_task_with_its_id() {
    let (floor, future) = (Stamp::from_seconds(5), Stamp::from_seconds(9));
    let rows = vec![(xxhash_rust::xxh3::xxh3_64(b"a") as u32, future)];
    let stored: store7::StampBounds<6> =
        postcard::from_bytes(&serialize(&(floor, rows, Stamp::ZERO))).unwrap();
    let bounds = StampBounds::from(stored);
    for (id, expected) in [(b"a", future), (b"b", floor), (b"c", floor)] {
        for generation in [0, 1] {
            let key = ItemKey { id, birth: Birth::Task { board: BoardId(1), generation } };
            for target in [Target::Location, Target::Field(b"a"), Target::Field(b"b"), Target::Field(b"c")] {
                assert_eq!(bounds.get_bound(TaskRegister { key, target, has_moved: true }), expected);
            }
        }
    }
}
