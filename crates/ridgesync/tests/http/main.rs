//! Tests of the HTTP API against real nodes on loopback.

mod access;
mod board_updates;
mod changes;
mod devices;
mod history;
mod invalid_input;
mod openapi;
mod peers;
mod queries;
mod reading;
mod requests;
mod support;
