//! The range coder, and adaptive models of bits, numbers and symbols that know nothing of entries.

pub mod counts;
pub mod metered_encoder;
pub mod mixer;
pub mod numbers;
pub mod range_coder;
pub mod shares;
pub mod tables;
pub mod vocabulary;
