//! The node on real files and loopback sockets. Discovery runs only in a network namespace of its own.

mod access;
mod attachments;
mod board_mirror;
mod couriers;
mod damage;
mod epochs;
mod identity;
mod lifecycle;
mod links;
mod live_queries;
mod missing_keys;
#[cfg(target_os = "linux")]
mod namespaces;
#[cfg(target_os = "linux")]
mod network;
#[cfg(target_os = "linux")]
mod network_changes;
mod recoveries;
mod released_features;
mod released_formats;
mod repairs;
#[cfg(target_os = "linux")]
mod resources;
mod restricted_boards;
mod saved_peers;
mod support;
