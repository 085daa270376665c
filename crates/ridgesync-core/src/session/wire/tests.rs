use proptest::prelude::*;

use super::*;
use crate::items::BoardUpdate;
use crate::items::bound_rows::{Row, TaskHash};
use crate::session::alerts::{Checkpoint, Tier};
use crate::session::bounds::buckets::{Bucket, RowsOffer};
use crate::session::fallback::{FlowStatus, Statement};
use crate::session::lexicons::Offer;
use crate::session::notices::{KeyRange, RangeStatement};
use crate::state::{BundleId, FallbackNeed, FallbackVersion, FlowPart};
use crate::state::{Label, NameOrigin};

/// One message of each kind, in the order of the variants, and then one of each kind of request and response.
/// The reports come last.
fn list_messages() -> Vec<Message> {
    let bundle = BundleId { source: DeviceId(10), length: 11, hash: 12 };
    fn refer<Set: Default>(id: u32) -> SetRef<Set> {
        SetRef { id, set: Set::default() }
    }
    let (device, stamp, bytes) = (DeviceId(7), Stamp::from_bits(9), || vec![0xab]);
    let (archive_time, position) = (
        Some(ArchiveTime {
            archive: device,
            run: Default::default(),
            time_s: 300,
            entry_count: 2,
            disconnected_s: 0,
        }),
        SlotPosition { board: BoardId(5), item: bytes() },
    );
    let code = || SetCode { reference_id: 3, difference: bytes() };
    let baseline = || BaselineSets { cut: refer(1), scope: refer(2), directory: refer(3) };
    let sets = || TransferSets { base: refer(1), archived: refer(2), cut: refer(3), scope: refer(4) };
    let request = |request| Message::Request(Stream(2), Box::new(request));
    let catch_up = |purpose| {
        request(Request::CatchUp(CatchUp { scope: refer(1), from: refer(2), covered: refer(3), purpose }))
    };
    let respond = |response| Message::Response(Stream(2), response);
    let id = crate::AttachmentId([2; 16]);
    let positions = AlertPositions { run: [1; 4], express: 7, tiers: [6, 5] };
    vec![
        Message::Hello(Hello {
            relay: true,
            notice_digest: 4,
            partial_frame: Some((5, 6)),
            time_s: 8,
            ..Hello::default()
        }),
        Message::Ack(300, 4),
        Message::LinkMeasured { is_uplink: true },
        Message::Notices(vec![SignedNotice {
            notice: crate::Notice::Revocation { device },
            signature: bytes(),
        }]),
        Message::Base(Base { baseline: Some((device, 2)), counts: bytes(), hash: [1; 16] }),
        Message::BaseRejected(Some(Mismatch { counts: bytes(), bucket_hashes: vec![[1, 2]] })),
        Message::Dots(code()),
        Message::DotsPart(bytes()),
        Message::Boards(code()),
        Message::Inventory(Inventory {
            archived: refer(1),
            visible: refer(2),
            stored: refer(3),
            upstream: refer(6),
            directory: Some(refer(4)),
            name_count: 5,
            archive_time,
            archive_hop_count: 3,
            has_news: true,
            has_steps: false,
        }),
        Message::Baseline(baseline()),
        Message::Neighbors([refer(1), refer(2)]),
        Message::JoinRequest(JoinRequest {
            device,
            version: stamp,
            boards: refer(1),
            hop_count: 2,
            snapshot_boards: refer(1),
            joining_boards: refer(3),
            wait_days: 5,
        }),
        Message::RefillRequest(RefillRequest { archive: device, time_s: 8, dots: refer(1) }),
        Message::Claim(
            5,
            Some(Claim {
                peer: device,
                is_peer_archive: true,
                phase: Phase::Served,
                relay: false,
                baseline: Some(baseline()),
            }),
        ),
        Message::ClaimSeen(5),
        Message::Subscribed(true),
        Message::Push(Frame::Compact(bytes())),
        Message::Receipt(bytes()),
        Message::Synced,
        request(Request::Names(Some(refer(1)))),
        Message::Cancel(Stream(2)),
        respond(Response::End { has_more: true }),
        catch_up(Purpose::Active(Box::new(ActiveBoards {
            is_gateway: true,
            crew_scope: refer(4),
            required: refer(5),
            dependencies: bytes(),
            write_off_digest: 6,
            allows_dictionary: true,
            min_transfer_count: Some(8),
            resumption: Some((sets(), position.clone())),
        }))),
        catch_up(Purpose::Gaps),
        catch_up(Purpose::Neighborhood { surplus_counts: vec![4], backlog_limit: 5, byte_limit: 6 }),
        request(Request::Snapshots(Snapshots {
            boards: refer(1),
            held_boards: refer(2),
            held_cut: refer(3),
            resume_ids: vec![(BoardId(5), "a".into())],
            replaces_newer: false,
            byte_limit: 6,
            staged_hashes: vec![7],
        })),
        request(Request::Entries(Entries {
            dots: refer(1),
            is_exclusion: true,
            byte_limit: 2,
            backlog_limit: 3,
        })),
        respond(Response::Stale(refer(1))),
        respond(Response::Steps(Steps {
            base: refer(1),
            scope: refer(2),
            omitted: Some(refer(3)),
            uses_dictionary: true,
            entry_count: 4,
        })),
        respond(Response::Transfer(Transfer {
            sets: sets(),
            start: position,
            heads: bytes(),
            stamp,
            follows_dependencies: true,
            archive_time,
            uses_dictionary: false,
            entry_count: 6,
            referenced_dots: bytes(),
            shared: Some(Box::new(SharedSets { base: refer(1), scope: refer(2), common_scope: refer(3) })),
        })),
        respond(Response::Snapshots(SnapshotRun {
            cut: refer(1),
            archived: refer(2),
            stamp,
            write_offs: refer(3),
            dependencies: bytes(),
            boards: refer(4),
            ranges: vec![(BoardId(5), "a".into(), Some("b".into()))],
            defect: Some(crate::state::Defect::Unverified),
        })),
        respond(Response::BoardHeads(vec![(
            Some(Label {
                first_name: Some((NameOrigin::Confirmed, "a".into())),
                ..Label::from_update(
                    stamp,
                    BoardUpdate { name: Some("b"), closed: Some(true) },
                    Some(Default::default()),
                )
            }),
            bytes(),
        )])),
        respond(Response::Entries(Frame::Bulk(bytes()))),
        respond(Response::StepEntries(Frame::Bulk(bytes()))),
        respond(Response::Step(Step {
            cut: refer(1),
            archived: refer(2),
            heads: Some((bytes(), stamp)),
            archive_time,
            is_last: true,
        })),
        respond(Response::Slots(Frame::Bulk(bytes()))),
        respond(Response::Names(bytes())),
        respond(Response::Chunk(Chunk { hash: 1, total_length: 2, offset: 3, bytes: bytes() })),
        Message::Report(Report {
            report: crate::state::Report {
                device,
                contact_s: 4,
                path: vec![device],
                archive_time,
                profile_hash: 5,
                last_commit: None,
                grant_hash: 0,
            },
            profile: Some(Profile {
                name: "a".into(),
                release: "b".into(),
                reference: refer(1),
                boards: bytes(),
            }),
        }),
        Message::ReportsStored { count: 2, without_profile: vec![device] },
        Message::PartialFrame { hash: 9, length: 8_192 },
        Message::NoticeRanges(NoticeRanges {
            statements: [RangeStatement::Buckets(vec![(2, 300)]), RangeStatement::Keys(vec![5])]
                .map(|statement| (KeyRange { prefix: 3, shift: 60 }, statement))
                .into(),
            missing_keys: vec![6],
            postponed_key: Some(7),
        }),
        Message::Copies(vec![1, 2]),
        Message::NamesStored(BoardSet::from_iter([BoardId(7)])),
        Message::ForeignWrites { cut: refer(1), added_boards: refer(2) },
        Message::StampBounds {
            change: BoundsChange {
                floor: stamp,
                released: stamp,
                rows: vec![(TaskHash::from_id_hash(3), Row::from_stamp(Stamp::from_seconds(9).follow_at(7)))],
                is_repaired: true,
            },
            cut: Some(refer(1)),
        },
        Message::RelayPaused(true),
        request(Request::Renames(refer(1))),
        Message::DeviceNameRequest(vec![DeviceId(7)]),
        Message::DeviceNames(vec![(DeviceId(7), "A".to_owned())]),
        Message::AckRequest(vec![0]),
        respond(Response::SlotHashes),
        Message::StampFloor { offset_s: -2, counter: 1 },
        Message::ClockSet { time_s: 8 },
        Message::Hello(Hello { alert_positions: Some(positions), ..Hello::default() }),
        Message::Alerts(AlertMessage::Records(bytes())),
        Message::Alerts(AlertMessage::Checkpoint(Checkpoint {
            positions,
            restarts: [(1, true), (0, false)],
        })),
        Message::Alerts(AlertMessage::Stored(2)),
        Message::Alerts(AlertMessage::ScopeRequest(Tier::Carried)),
        Message::Alerts(AlertMessage::Reset),
        Message::AlertScope(ScopeStatement {
            tier: Tier::Own,
            scope: StatedScope::Boards(refer(1)),
            restart_count: 2,
            earlier: Some((3, bytes())),
        }),
        request(Request::Slices(Slices { scope: refer(1), dots: refer(2) })),
        respond(Response::Slices(Slices { scope: refer(1), dots: refer(2) })),
        respond(Response::References(bytes())),
        respond(Response::Truncated(refer(1))),
        Message::Attachments(AttachmentMessage::Statement {
            offers: vec![crate::AttachmentOffer { id, length: 20, addition_id: 7, is_archived: true }],
            requests: vec![crate::AttachmentRequest { id, hop_count: 3 }],
        }),
        Message::Attachments(AttachmentMessage::Settled(2)),
        Message::Attachments(AttachmentMessage::Stored(vec![crate::AttachmentOffer {
            id,
            length: 20,
            addition_id: 7,
            is_archived: true,
        }])),
        Message::Attachments(AttachmentMessage::Fetch { id, offset: 5, is_awaited: true }),
        Message::Attachments(AttachmentMessage::Cancel(id)),
        Message::Attachments(AttachmentMessage::Bytes { id, offset: 5, bytes: bytes() }),
        Message::Attachments(AttachmentMessage::Unavailable(id)),
        Message::Lexicon(LexiconMessage::Offer(Offer {
            generation: 1,
            id: 2,
            part_count: 3,
            is_complete: true,
        })),
        Message::Lexicon(LexiconMessage::Request { id: 2, index: 3 }),
        Message::Lexicon(LexiconMessage::Part { manifest: Some(Default::default()), bytes: bytes() }),
        Message::Alerts(AlertMessage::RefillRequest),
        Message::RelayFloor(5),
        Message::CopiesOffered(vec![1, 2]),
        Message::CopiesStored(vec![1, 2]),
        Message::NoticeChunk(Chunk { hash: 1, total_length: 2, offset: 0, bytes: bytes() }),
        Message::Fallback(FallbackMessage::Statement(Box::new(Statement {
            requester: DeviceId(1),
            status: FlowStatus {
                version: FallbackVersion { attempt: 2, ack: Some((bundle, 3)) },
                is_open: true,
                position: Some((bundle, 4)),
                max_end: 5,
            },
            hop_count: 6,
            lifetime_s: 7,
            need: Some(FallbackNeed { shown_count: 8, excluded: vec![DeviceId(9)], ..Default::default() }),
        }))),
        Message::Fallback(FallbackMessage::Part(FlowPart {
            requester: DeviceId(1),
            attempt: 2,
            bundle,
            offset: 3,
            bytes: bytes(),
        })),
        Message::Fallback(FallbackMessage::Settled(1)),
        Message::BoundRows(RowsMessage::Offer(RowsOffer {
            cut: refer(1),
            floor: stamp,
            row_count: 3,
            digests: vec![[4; 8]],
        })),
        Message::BoundRows(RowsMessage::Request(vec![0, 2])),
        Message::BoundRows(RowsMessage::Bucket(Bucket(vec![(
            Row::from_stamp(stamp),
            vec![TaskHash::from_id_hash(3)],
        )]))),
        Message::BoundRows(RowsMessage::Accepted),
        Message::BoundRows(RowsMessage::Declined),
    ]
}

fn encode_frame(message: &Message) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, message);
    frame
}

/// Later releases must write and read these bytes. Only new lines may be added to the file.
#[test]
fn every_message_has_its_frozen_bytes() {
    let format_hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let lines: Vec<String> =
        list_messages().iter().map(|message| format_hex(&encode_frame(message))).collect();
    assert_eq!(lines.join("\n"), include_str!("frames.hex").trim_end());
    for message in list_messages() {
        assert_eq!(read_frame(&mut &encode_frame(&message)[..]), Ok(Some(message)));
    }
}

#[test]
fn messages_and_fields_of_a_later_release_are_skipped() {
    let mut input = Vec::new();
    write_prefixed(&mut input, &[MESSAGE_KIND_COUNT as u8, 1, 2, 3]);
    write_prefixed(&mut input, &[serialize(&Message::Ack(300, 4)), vec![1, 2, 3]].concat());
    let mut remaining = &input[..];
    assert_eq!((read_frame(&mut remaining), remaining), (Ok(Some(Message::Ack(300, 4))), &[][..]));
    assert!(
        deserialize::<Message>(&[MESSAGE_KIND_COUNT as u8; 40]).is_err(),
        "MESSAGE_KIND_COUNT is too low"
    );
}

proptest! {
    #[test]
    fn a_frame_is_read_only_when_complete(bytes in prop::collection::vec(any::<u8>(), 0..400)) {
        let message = Message::Receipt(bytes);
        let frame = encode_frame(&message);
        for length in 0..frame.len() {
            prop_assert_eq!(read_frame(&mut &frame[..length]), Ok(None));
        }
        prop_assert_eq!(read_frame(&mut &frame[..]), Ok(Some(message)));
    }
}
