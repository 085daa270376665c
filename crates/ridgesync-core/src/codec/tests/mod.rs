//! Round trips and malformed input for the models, encoders and decoders.

mod differences;
pub(crate) mod history;
mod lexicons;
pub(crate) mod malformed;
mod models;
mod references;
mod repairs;
mod stateless;
mod streams;
mod transfers;
