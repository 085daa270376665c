//! Other devices' reports on an uplink.

use ridgesync_core::SessionConfig;

use crate::fleet::Fleet;
use crate::links::Network;

#[test]
fn a_live_uplink_carries_more_reports_than_the_budget_of_one_meeting() {
    const TABLET_COUNT: usize = 60;
    let (archive, gateway) = (0, 1);
    let mut fleet = Fleet::new(&["*", "", "A"]);
    let tablets: Vec<usize> = (0..TABLET_COUNT).map(|_| fleet.add_device("A")).collect();
    let mut network =
        Network { relay: true, device_name: Some("a tablet of the crew"), ..Network::new(fleet, archive) };
    network.configure = |config| SessionConfig { is_metered: config.is_peer_archive, ..config };
    network.dial_archive(gateway);
    for tablet in tablets {
        network.connect([tablet, gateway], 1);
        network.run_for(400);
        network.links.pop();
    }
    network.run_for(170_000);
    assert_eq!(network.fleet.replicas[archive].view().list_contacts().len(), TABLET_COUNT + 2);
}
