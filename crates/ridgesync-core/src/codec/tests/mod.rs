//! Round trips and malformed input for the public encoders and decoders.

mod stateless;
