//! Round trips and malformed input for the models, encoders and decoders.

mod differences;
mod history;
mod lexicons;
mod malformed;
mod models;
mod references;
mod repairs;
mod stateless;
mod streams;
mod transfers;
