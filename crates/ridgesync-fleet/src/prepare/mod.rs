//! Builds the state of a fleet without playing its meetings: for measurements, and to start a run.

mod catch_up;
mod connected;
mod dependencies;
mod devices;
mod initial;
mod sealer_cost;

pub use catch_up::{
    ARCHIVE_NAME, CatchUpPeriod, FLEET_NAME, GATEWAY_NAME, Participants, PrepareArguments,
    SECOND_ARCHIVE_NAME, SharedFleet, prepare_catch_up, run_prepare_command,
};
pub use connected::ConnectedFleet;
pub use devices::prepare_devices;
pub use initial::InitialBoards;
pub use sealer_cost::{SealerCostArguments, measure_sealer_cost};
