//! One module per command or group of commands.

pub mod access;
pub mod alert;
pub mod assignment;
pub mod attachment;
mod attachment_field;
pub mod backup;
pub mod board;
pub mod bundle;
pub mod compact;
pub mod conflicts;
pub mod contacts;
mod device_resolver;
pub mod enrollment;
pub mod enrollment_request;
pub mod find;
pub mod history;
pub mod item;
pub mod links;
pub mod node;
pub mod notice;
pub mod peer;
pub mod status;
pub mod sync;
pub mod transaction;
pub mod watch;
