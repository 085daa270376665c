//! Builds the state of a fleet without playing its meetings: for measurements, and to start a run.

mod connected;
mod initial;

pub use connected::ConnectedFleet;
pub use initial::InitialBoards;
