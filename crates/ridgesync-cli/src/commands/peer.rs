//! `ridgesync peer`.

use anyhow::Result;
use ridgesync::PeerConfig;
use ridgesync::http::client::Client;
use ridgesync::http::types::{PeerList, PeersRequest};

use crate::output::{Output, format_count, format_list};

#[derive(clap::Args)]
pub struct PeerArguments {
    #[command(subcommand)]
    command: PeerCommand,
}

#[derive(clap::Subcommand)]
enum PeerCommand {
    /// List the live peers, and the saved ones that each start of the node adds
    List,
    /// Keep a live session with a peer, with reconnects
    Add {
        /// The peer's --listen address
        #[arg(value_name = "HOST:PORT")]
        address: String,
        /// Also add the peer at each later start of the node
        #[arg(long)]
        save: bool,
        /// Download only what this device's own boards need
        #[arg(long)]
        no_relay: bool,
        /// Treat the link as an uplink at any rate: leave out the fleet's archived history
        #[arg(long)]
        metered: bool,
        /// Treat the link as a local network at any rate and round trip
        #[arg(long, conflicts_with = "metered")]
        local: bool,
        /// Download the fleet's archived history also on an uplink
        #[arg(long, conflicts_with = "no_relay")]
        courier: bool,
    },
    /// End the live session with a peer
    Remove {
        /// An address from `ridgesync peer list`
        #[arg(value_name = "HOST:PORT")]
        address: String,
        /// Also remove it from the saved peers
        #[arg(long)]
        save: bool,
    },
    /// After a network change: end the sessions of a lost local address, dial the live peers and restart discovery
    Redial,
}

pub fn run_peer_command(arguments: PeerArguments, client: &Client, output: Output) -> Result<()> {
    let list = match arguments.command {
        PeerCommand::List => client.get_peer_list()?,
        PeerCommand::Add { address, save, no_relay, metered, local, courier } => {
            let add = vec![PeerConfig { address, relay: !no_relay, metered, local, courier }];
            client.change_peers_with(&PeersRequest { add, remove: Vec::new(), save })?
        }
        PeerCommand::Remove { address, save } => {
            client.change_peers_with(&PeersRequest { add: Vec::new(), remove: vec![address], save })?
        }
        PeerCommand::Redial => {
            let response = client.notify_network_changed()?;
            return output.print(&response, || {
                let sessions = format_count(response.ended_session_count, "session");
                format!("Ended {sessions} on a lost address. Dialing the live peers that have no session.")
            });
        }
    };
    output.print(&list, || format_peers(&list))
}

fn format_peers(PeerList { peers, saved }: &PeerList) -> String {
    // A peer whose saved options differ from its live ones has two rows.
    let mut configs = Vec::from_iter(peers.iter().chain(saved.iter().filter(|peer| !peers.contains(peer))));
    configs.sort_by_key(|peer| &peer.address);
    let rows = configs.into_iter().map(|peer| {
        let duration = match (peers.contains(peer), saved.contains(peer)) {
            (true, true) => "now and after a restart",
            (true, false) => "now, not saved",
            (false, _) => "after a restart",
        };
        let options = [
            (!peer.relay, "no-relay"),
            (peer.metered, "metered"),
            (peer.local, "local"),
            (peer.courier, "courier"),
        ];
        let options = Vec::from_iter(options.into_iter().filter_map(|(is_set, name)| is_set.then_some(name)));
        [peer.address.clone(), duration.to_owned(), options.join(", ")]
    });
    format_list(["PEER", "DIALED", "OPTIONS"], rows, "No live or saved peers.")
}
