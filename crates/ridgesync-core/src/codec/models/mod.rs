//! Models of one column each, which entries, differences and snapshots share.

pub mod addresses;
pub mod births;
pub mod boards;
pub mod facts;
pub mod fields;
pub mod id_patterns;
pub mod item_keys;
pub mod item_stamps;
pub mod locations;
pub mod shapes;
pub mod stamps;
pub mod values;
