//! The decrypted boards of a node follow its sealed ones through conflicts, relays, state transfers and restarts.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use ridgesync::core::BoardId;
use ridgesync::core::items::{Conflict, Item, Operation, Value};
use ridgesync::history::ItemHistoryQuery;
use ridgesync::{Enrollment, Node, enroll_devices, grant_access, withdraw_access};

use crate::support::{Fleet, copy_directory, sync_nodes};

/// Two tablets with the grant that store `board_count` restricted boards.
async fn start_members(fleet: &Fleet, board_count: usize) -> ([Node; 2], Vec<BoardId>) {
    let members = [fleet.start("first").await, fleet.start("second").await];
    let devices = members.each_ref().map(|node| node.info().device);
    let statements = grant_access(&fleet.get_path("fleet"), "medical", &devices, &[]).unwrap();
    members[0].submit_notices(statements).await.unwrap();
    let mut boards = Vec::new();
    for _ in 0..board_count {
        boards.push(members[0].create_board_in_group("Ward", Some("medical".into()), None).await.unwrap());
    }
    members[1].change_replica_set(boards.clone(), Vec::new()).await.unwrap();
    sync_nodes(&members[1], &members[0]).await;
    (members, boards)
}

fn read_items(node: &Node) -> Vec<(BoardId, String, BTreeMap<String, Value>)> {
    let view = node.view();
    let list_items = |(&board, slots): (&BoardId, &ridgesync::core::items::BoardState)| {
        Vec::from_iter(slots.items(board).map(|(id, Item { fields, .. })| (board, id.to_owned(), fields)))
    };
    view.boards().iter().flat_map(list_items).collect()
}

fn build_set(board: BoardId, item: &str, value: Value) -> Operation {
    Operation::Set { board, item: item.into(), fields: [("note".into(), Some(value))].into() }
}

fn build_create(board: BoardId, item: String, value: Value) -> Operation {
    Operation::Create { board, item, fields: [("note".into(), value)].into(), counters: BTreeMap::new() }
}

#[tokio::test(flavor = "multi_thread")]
async fn incrementally_decrypted_boards_equal_those_after_a_restart() {
    let (fleet, mut random) = (Fleet::new(), StdRng::seed_from_u64(30));
    let (mut members, boards) = start_members(&fleet, 3).await;
    let archive = fleet.start("archive").await;
    let mut has_had_suffix = false;
    for round in 0..12 {
        for node in &members {
            for _ in 0..40 {
                let [board, to] = [(); 2].map(|()| boards[random.random_range(0..3)]);
                let item = format!("t{}", random.random_range(0..4 + round));
                let value = Value::Int(random.random_range(0..1000));
                let operation = match random.random_range(0..7) {
                    0 | 1 => build_create(board, item, value),
                    2 | 3 => Operation::Move { board, item, to },
                    4 | 5 => build_set(board, &item, value),
                    _ => Operation::Delete { board, item },
                };
                if let Err(error) = node.commit(vec![operation], None).await {
                    assert!(
                        ["item_not_found", "item_exists", "invalid_request"].contains(&error.code()),
                        "{error}"
                    );
                }
                node.view();
            }
        }
        for node in [members.each_ref(); 3].concat() {
            sync_nodes(node, &archive).await;
            node.view();
        }
        let expected = read_items(&members[0]);
        assert_eq!(read_items(&members[1]), expected, "round {round}");
        assert!(expected.iter().all(|(.., fields)| matches!(fields["note"], Value::Int(_))), "{expected:?}");
        has_had_suffix |= expected.iter().any(|(_, id, _)| id.contains('~'));
        if round % 3 == 2 {
            members[0].shutdown().await.unwrap();
            members[0] = fleet.start("first").await;
            assert_eq!(read_items(&members[0]), expected, "round {round}");
        }
    }
    assert!(has_had_suffix && archive.view().boards().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn tags_and_closings_refer_to_what_clients_see() {
    let fleet = Fleet::new();
    let ([first, second], boards) = start_members(&fleet, 1).await;
    let board = boards[0];
    let creates = ["edited", "unchanged"].map(|item| build_create(board, item.into(), true.into()));
    first.commit(creates.into(), None).await.unwrap();
    let version = first.view().boards()[&board].get_slot(b"edited").unwrap().compute_tags(board).version;
    let set_if_match = async |value: f64| {
        let operations = vec![build_set(board, "edited", value.into())];
        first
            .commit_if_match(operations, Vec::new(), vec![version.clone()], None)
            .await
            .map_err(|error| error.code())
    };
    assert_eq!(set_if_match(f64::NAN).await, Err("invalid_request"));
    set_if_match(0.5).await.unwrap();
    assert_eq!(set_if_match(1.5).await, Err("precondition_failed"));

    sync_nodes(&second, &first).await;
    first.update_board(board, None, Some(true), None).await.unwrap();
    second.commit(vec![build_set(board, "edited", "late".into())], None).await.unwrap();
    sync_nodes(&second, &first).await;
    let conflicts = first.view().list_conflicts(board).unwrap();
    assert!(
        matches!(&conflicts[..], [Conflict::EditAfterClose { item, .. }] if item == "edited"),
        "{conflicts:?}"
    );
    first.accept_conflicts(vec![conflicts[0].compute_id(board)], None).await.unwrap();
    assert_eq!(first.view().list_conflicts(board).unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_does_not_resend_the_earlier_ones() {
    let fleet = Fleet::new();
    let (hq, tablet, fleet_directory) =
        (fleet.start("archive").await, fleet.start("tablet").await, fleet.get_path("fleet"));
    let build_enrollment =
        |name: String| Enrollment { data_directory: fleet.get_path(&name), name, is_archive: false };
    let enrollments = Vec::from_iter((0..100).map(|index| build_enrollment(format!("member-{index}"))));
    let devices = enroll_devices(&fleet_directory, &enrollments).unwrap();
    hq.submit_notices(grant_access(&fleet_directory, "medical", &devices, &[]).unwrap()).await.unwrap();
    let mut byte_count = 0;
    for device in &devices[..20] {
        let statements =
            withdraw_access(&fleet_directory, "medical", &[*device], &hq.list_statements()).unwrap();
        hq.submit_notices(statements).await.unwrap();
        byte_count = sync_nodes(&tablet, &hq).await.bytes_received;
    }
    assert_eq!(tablet.list_statements(), hq.list_statements());
    assert!(byte_count < 80 * 95 + 2000, "{byte_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_on_a_restored_disk_counts_once_although_the_key_was_rotated() {
    let fleet = Fleet::new();
    let ([first, second], boards) = start_members(&fleet, 1).await;
    let (board, archive) = (boards[0], fleet.start("archive").await);
    let counters = [("count".to_owned(), 40)].into();
    let create = Operation::Create { board, item: "kit".into(), fields: BTreeMap::new(), counters };
    first.commit(vec![create], None).await.unwrap();
    sync_nodes(&first, &archive).await;
    first.shutdown().await.unwrap();
    copy_directory(&fleet.get_path("first"), &fleet.get_path("restored"));

    let first = fleet.start("first").await;
    let withdrawn = [second.info().device];
    let statements =
        withdraw_access(&fleet.get_path("fleet"), "medical", &withdrawn, &first.list_statements());
    first.submit_notices(statements.unwrap()).await.unwrap();
    let send_requests = async |node: &Node| {
        let draw = Operation::Add { board, item: "kit".into(), counter: "count".into(), delta: -3 };
        node.commit(vec![draw, build_set(board, "kit", "for crew 7".into())], Some("draw".into()))
            .await
            .unwrap();
        let alert = node.send_alert(vec![board], "Send kits", Some("alert".into())).await.unwrap();
        sync_nodes(node, &archive).await;
        alert
    };
    let alert = send_requests(&first).await;
    first.shutdown().await.unwrap();
    let restored = fleet.start("restored").await;
    assert_eq!(send_requests(&restored).await, alert);
    sync_nodes(&restored, &archive).await;
    assert_eq!(restored.view().boards()[&board].get_item(board, "kit").unwrap().counters["count"], 37);
}

#[tokio::test(flavor = "multi_thread")]
async fn history_lists_a_concurrent_value_as_lost_only_if_it_differs() {
    let fleet = Fleet::new();
    let ([first, second], boards) = start_members(&fleet, 1).await;
    let board = boards[0];
    for (item, other_value, expected_count) in [("equal", "done", 0), ("unequal", "open", 1)] {
        first.commit(vec![build_create(board, item.into(), "new".into())], None).await.unwrap();
        sync_nodes(&second, &first).await;
        first.commit(vec![build_set(board, item, "done".into())], None).await.unwrap();
        second.commit(vec![build_set(board, item, other_value.into())], None).await.unwrap();
        sync_nodes(&second, &first).await;
        let query = ItemHistoryQuery { id: item.into(), ..ItemHistoryQuery::default() };
        let changes = first.read_item_history(board, query).await.unwrap().changes;
        assert_eq!(changes.iter().flat_map(|change| &change.lost).count(), expected_count, "{changes:?}");
    }
}

/// Each rotation gives its key to the device that the other withdraws.
#[tokio::test(flavor = "multi_thread")]
async fn withdrawals_from_copies_of_the_fleet_directory_both_hold_until_a_later_grant() {
    let fleet = Fleet::new();
    let (directory, copy) = (fleet.get_path("fleet"), fleet.get_path("copy"));
    let (medic, first, second) =
        (fleet.start("medic").await, fleet.start("first").await, fleet.start("second").await);
    let devices = [&medic, &first, &second].map(|node| node.info().device);
    let grants = grant_access(&directory, "medical", &devices, &[]).unwrap();
    medic.submit_notices(grants.clone()).await.unwrap();
    let board = medic.create_board_in_group("Ward", Some("medical".into()), None).await.unwrap();
    copy_directory(&directory, &copy);
    let rotations = [(&directory, devices[1]), (&copy, devices[2])]
        .map(|(path, device)| withdraw_access(path, "medical", &[device], &grants).unwrap());
    for (index, statements) in rotations.iter().enumerate() {
        medic.submit_notices(statements.clone()).await.unwrap();
        medic.commit(vec![build_create(board, format!("p{index}"), "secret".into())], None).await.unwrap();
    }
    assert_eq!(medic.list_access_groups()[0].members, [devices[0]]);

    // Each device has only the statements that leave it a member, as if its software ignored the others.
    let stored = medic.view().with_presentation(None).boards()[&board].get_item(board, "p1").unwrap();
    for (node, statements) in [(&first, &rotations[1]), (&second, &rotations[0])] {
        node.submit_notices([&grants[..], statements].concat()).await.unwrap();
        let own_board = node.create_board_in_group("Own", Some("medical".into()), None).await.unwrap();
        assert_eq!(node.view().present_value(own_board, stored.fields["note"].clone()), None);
    }

    let statements = grant_access(&copy, "medical", &[devices[1]], &medic.list_statements()).unwrap();
    medic.submit_notices(statements).await.unwrap();
    assert_eq!(medic.list_access_groups()[0].members, devices[..2]);
    let statements = withdraw_access(&copy, "medical", &[devices[0]], &medic.list_statements()).unwrap();
    medic.submit_notices(statements).await.unwrap();
    first.change_replica_set(vec![board], Vec::new()).await.unwrap();
    sync_nodes(&first, &medic).await;
    let notes = Vec::from_iter(read_items(&first).into_iter().map(|(.., fields)| fields["note"].clone()));
    assert_eq!(notes, ["secret".into(), "secret".into()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_keeps_its_boards_in_each_order_of_the_statements_of_a_rotation() {
    for is_reversed in [false, true] {
        let fleet = Fleet::new();
        let ([first, second], boards) = start_members(&fleet, 1).await;
        let withdrawn = [second.info().device];
        let mut statements =
            withdraw_access(&fleet.get_path("fleet"), "medical", &withdrawn, &first.list_statements())
                .unwrap();
        assert_eq!(statements.len(), 2);
        if is_reversed {
            statements.insert(0, statements[1].clone());
        }
        for (index, statement) in statements.into_iter().enumerate() {
            let lacks_renewal = is_reversed && index == 0;
            assert_eq!(first.submit_notices(vec![statement]).await.is_err(), lacks_renewal);
            first
                .commit(vec![build_create(boards[0], format!("p{index}"), "secret".into())], None)
                .await
                .unwrap();
            let notes =
                Vec::from_iter(read_items(&first).into_iter().map(|(.., fields)| fields["note"].clone()));
            assert_eq!(notes, vec![Value::from("secret"); index + 1]);
        }
    }
}

fn read_notes(node: &Node) -> Vec<Value> {
    read_items(node).into_iter().map(|(.., fields)| fields["note"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn members_forward_one_key_to_an_omitted_device_and_none_to_a_withdrawn_one() {
    let fleet = Fleet::new();
    let ([first, second], boards) = start_members(&fleet, 1).await;
    let (omitted, withdrawn) = (fleet.start("omitted").await, fleet.start("withdrawn").await);
    let (directory, copy) = (fleet.get_path("fleet"), fleet.get_path("copy"));
    let grants = grant_access(&directory, "medical", &[withdrawn.info().device], &[]).unwrap();
    copy_directory(&directory, &copy);
    let lost_grants = grant_access(&directory, "medical", &[omitted.info().device], &[]).unwrap();
    let rotation = withdraw_access(&copy, "medical", &[withdrawn.info().device], &grants).unwrap();
    for member in [&first, &second] {
        member.submit_notices([&lost_grants[..], &rotation].concat()).await.unwrap();
    }
    first.commit(vec![build_create(boards[0], "patient".into(), "secret".into())], None).await.unwrap();
    sync_nodes(&second, &first).await;
    for node in [&omitted, &withdrawn] {
        node.change_replica_set(boards.clone(), Vec::new()).await.unwrap();
        sync_nodes(node, &second).await;
    }
    assert_eq!(read_notes(&omitted), ["secret".into()]);
    assert_eq!(read_notes(&withdrawn), []);
    assert_eq!(second.view().get_statements().iter().count(), second.list_statements().len() + 1);
}

/// The later key yields the earlier one, from which the device is withdrawn.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_forwards_no_key_while_it_lacks_an_earlier_withdrawal() {
    let fleet = Fleet::new();
    let ([first, second], _) = start_members(&fleet, 1).await;
    let (third, directory) = (fleet.start("third").await, fleet.get_path("fleet"));
    let mut known = grant_access(&directory, "medical", &[third.info().device], &[]).unwrap();
    first.submit_notices(known.clone()).await.unwrap();
    let earlier = withdraw_access(&directory, "medical", &[second.info().device], &known).unwrap();
    known.extend(earlier.clone());
    let later = withdraw_access(&directory, "medical", &[third.info().device], &known).unwrap();
    for statements in [later, earlier] {
        first.submit_notices(statements).await.unwrap();
        assert_eq!(first.view().get_statements().iter().count(), first.list_statements().len());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_seals_under_no_key_whose_other_grants_it_may_lack() {
    let fleet = Fleet::new();
    let ([first, second], boards) = start_members(&fleet, 1).await;
    let directory = fleet.get_path("fleet");
    // The renewals of the two members are in different statements.
    let build_enrollment =
        |name: String| Enrollment { data_directory: fleet.get_path(&name), name, is_archive: false };
    let enrollments = Vec::from_iter((0..12).map(|index| build_enrollment(format!("member-{index}"))));
    let mut devices = enroll_devices(&directory, &enrollments).unwrap();
    let last = fleet.start("last").await;
    devices.push(last.info().device);
    let known = grant_access(&directory, "medical", &devices, &[]).unwrap();
    first.submit_notices(known.clone()).await.unwrap();
    let rotation = withdraw_access(&directory, "medical", &[second.info().device], &known).unwrap();
    assert_eq!(rotation.len(), 3);
    last.change_replica_set(boards.clone(), Vec::new()).await.unwrap();
    // The longest renewal has the ten lowest devices.
    let renewal = rotation.into_iter().max_by_key(|signed| signed.notice.to_bytes().len()).unwrap();
    first.submit_notices(vec![renewal]).await.unwrap();
    first.commit(vec![build_create(boards[0], "patient".into(), "secret".into())], None).await.unwrap();
    sync_nodes(&last, &first).await;
    assert_eq!(read_notes(&last), ["secret".into()]);
}
