//! Authenticated connections between devices, and finding devices on the local network.

mod addresses;
mod bounded_listener;
mod connection;
mod descriptors;
mod discovery;
mod listener;
mod metered_stream;
mod redialer;
mod tcp_options;
mod tls;
mod topology;

pub(crate) use addresses::{is_address_lost, list_peer_addresses};
pub(crate) use bounded_listener::BoundedListener;
pub(crate) use connection::{Connection, Endpoint, SessionToken, Stream, validate_address};
pub(crate) use descriptors::ConnectionLimits;
pub use descriptors::{MAX_UNAUTHENTICATED_CONNECTION_COUNT, raise_descriptor_limit};
pub(crate) use discovery::{Discovery, DiscoveryEvent};
pub(crate) use listener::Listener;
pub(crate) use metered_stream::ByteCounts;
pub(crate) use redialer::Redialer;
pub(crate) use tcp_options::SocketMonitor;
pub(crate) use tls::{OWN_REVOCATION_REASON, describe_error};
pub(crate) use topology::select_neighbors;
