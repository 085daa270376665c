//! Plays scenarios on real processes.

mod process;
mod proxy;

pub use process::{NodeCommand, NodeProcess, ResourceUsage};
pub use proxy::{LinkConditions, Proxy, Rate};
