//! An archive's view of the fleet.

use ridgesync::PeerConfig;
use ridgesync::core::Dot;

use crate::support::{Device, Fleet, wait_until};

fn describe_holders(archive: &Device, transaction: Dot) -> String {
    let holders = archive.client.list_holders(transaction).unwrap();
    format!("{} | {}", holders.shown.join(" "), holders.unconfirmed.join(" "))
}

#[test]
fn a_holder_is_confirmed_only_once_its_report_proves_it() {
    let fleet = Fleet::new();
    let [archive, gateway, courier, dispatcher, engine, scout, cook] =
        ["archive", "gateway", "courier", "dispatcher", "engine", "scout", "cook"]
            .map(|name| fleet.start_device(name));
    let (board, kitchen) = (dispatcher.create_sample_board(), dispatcher.create_sample_board());
    dispatcher.sync_with(&archive, &[]);
    scout.sync_with(&archive, &[board]);
    gateway.sync_with(&archive, &[]);
    engine.sync_with(&dispatcher, &[board]);
    cook.sync_with(&dispatcher, &[kitchen]);
    let play_round = || {
        gateway.sync_with(&archive, &[]);
        [&engine, &cook].iter().for_each(|tablet| tablet.sync_with(&gateway, &[]));
        gateway.sync_with(&archive, &[]);
    };
    play_round();
    let order = dispatcher.draw_hose(board, 1);
    archive.send(&format!("GET /v1/transactions/{order}/holders"), "").assert_error(
        404,
        "not_found",
        "not reached",
    );
    dispatcher.sync_with(&archive, &[]);
    assert_eq!(describe_holders(&archive, order), "dispatcher | engine scout");
    engine.sync_with(&gateway, &[]);
    gateway.sync_with(&archive, &[]);
    assert_eq!(
        describe_holders(&archive, order),
        "dispatcher | engine scout",
        "the gateway lacked the order"
    );
    play_round();
    assert_eq!(describe_holders(&archive, order), "dispatcher engine | scout");

    let later = archive.draw_hose(board, 1);
    for (dialer, listener) in
        [(&scout, &gateway), (&scout, &courier), (&courier, &gateway), (&gateway, &archive)]
    {
        dialer.sync_with(listener, &[]);
    }
    assert_eq!(describe_holders(&archive, order), "dispatcher engine scout | ");
    assert_eq!(describe_holders(&archive, later), " | dispatcher engine scout");
    scout.sync_with(&archive, &[]);
    engine.client.change_replica_set(&[], &[board]).unwrap();
    play_round();
    assert_eq!(describe_holders(&archive, later), "scout | dispatcher");

    let devices = archive.client.list_devices(None).unwrap();
    assert_eq!(devices.len(), 6);
    let [cook] = &archive.client.list_devices(Some("COOK")).unwrap()[..] else { panic!("{devices:?}") };
    assert_eq!((&cook.path[..], cook.board_count), (&["gateway".to_owned()][..], Some(1)));
    assert_eq!(cook.release.as_deref(), Some(env!("CARGO_PKG_VERSION")));
    assert!(cook.current_as_of_s.is_some_and(|time_s| time_s <= cook.last_contact_s));
    gateway.send("GET /v1/devices", "").assert_error(400, "invalid_request", "not an archive");
}

#[test]
fn reports_follow_live_sessions_and_name_authors_behind_a_gateway() {
    let fleet = Fleet::new();
    let [archive, gateway, engine] = ["archive", "gateway", "engine"].map(|name| fleet.start_device(name));
    let board = engine.create_sample_board();
    let uplink = PeerConfig { metered: true, ..PeerConfig::new(archive.get_listen_address()) };
    gateway.client.change_peers(&[uplink], &[]).unwrap();
    engine.client.change_peers(&[PeerConfig::new(gateway.get_listen_address())], &[]).unwrap();
    let get_author = || archive.client.get_item(board, "hose").ok()?.last_change?.device_name;
    wait_until(|| get_author().as_deref() == Some("engine"));
    let order = archive.draw_hose(board, 1);
    wait_until(|| describe_holders(&archive, order) == "engine | ");
}

#[test]
fn an_author_behind_a_courier_is_confirmed_by_its_own_report() {
    let fleet = Fleet::new();
    let [archive, courier, engine] = ["archive", "courier", "engine"].map(|name| fleet.start_device(name));
    let board = engine.create_sample_board();
    engine.sync_with(&archive, &[]);
    let orders = [1, 2].map(|amount| engine.draw_hose(board, amount));
    courier.sync_with(&engine, &[]);
    courier.sync_with(&archive, &[]);
    assert_eq!(orders.map(|order| describe_holders(&archive, order)), ["engine | "; 2]);
}
