//! Epochs: the archived cuts at which archives keep the versions of all slots. See `docs/internals/epochs.md`.
//!
//! From the bottom up: `chain` has the records that archives store and exchange. `sealed` is what sessions read, and `sealing`
//! extends it from the log, by an `application`. `checkpoint` is its form on disk. `shared` connects the sessions with the `sealer`,
//! which decides whether to follow another archive's chain or to write an epoch, within `bounds`. Tests use `check`.

mod application;
mod bounds;
mod chain;
mod check;
mod checkpoint;
mod sealed;
mod sealer;
mod sealing;
mod shared;

pub use self::chain::EpochId;
pub(crate) use self::chain::{Chain, EpochRecord};
pub use self::checkpoint::Checkpoint;
pub use self::sealed::{Epoch, Exclusions, SealedEpochs};
pub use self::sealer::{Sealer, SealerOutput};
pub(crate) use self::shared::{ArchiveStatus, SharedEpochs};
