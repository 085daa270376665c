//! The local HTTP API and the web console: a thin layer over [`Node`](crate::Node). See `docs/reference/api.md`.
//!
//! [`ApiServer`] serves them, [`client::Client`] calls the API, and [`types`] and [`query_types`] hold the JSON bodies.

mod access;
mod access_groups;
mod alerts;
mod assignments;
mod attachments;
mod blocking;
mod boards;
mod bundles;
mod cancellation;
mod changes;
pub mod client;
mod conflicts;
mod connections;
mod console;
mod cut_json;
mod devices;
mod directory_id;
mod error;
mod events;
mod extract;
mod history;
mod item_json;
mod maintenance;
mod monitoring;
mod peers;
mod query;
mod query_json;
mod query_keys;
pub mod query_types;
mod read;
mod resolver;
mod router;
mod server;
mod socket;
mod state;
mod streams;
mod transactions;
pub mod types;

use std::time::Duration;

pub use query_json::format_query_result;
pub use router::build_openapi;
pub use server::ApiServer;

pub use crate::net::MAX_UNAUTHENTICATED_CONNECTION_COUNT;
pub use crate::query::MAX_PAGE_SIZE;

/// The file in the data directory that holds the API's `HOST:PORT` while an [`ApiServer`] runs.
pub const ADDRESS_FILE_NAME: &str = "api-address";

/// The longest request body, in bytes.
pub const MAX_REQUEST_LENGTH: usize = 16 << 20;

/// The most JSON values in a request body, at any depth. It bounds the memory that parsing takes.
pub const MAX_REQUEST_VALUE_COUNT: usize = 300_000;

/// A connection is closed once it has waited this long for the headers of its next request.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
