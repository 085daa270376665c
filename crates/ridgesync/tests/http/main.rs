//! Tests of the HTTP API against real nodes on loopback.

mod access;
mod alerts;
mod attachments;
mod board_updates;
mod bundles;
mod changes;
mod devices;
mod history;
mod history_causes;
mod invalid_input;
mod item_tags;
mod live_queries;
mod openapi;
mod peers;
mod queries;
mod reading;
mod requests;
mod support;
