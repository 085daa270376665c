//! Random values for keys, tokens, salts, nonces and identifiers.

use rand::distr::{Distribution, StandardUniform};
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};

/// Asks the operating system for each value. `rand::rng` repeats its output in the children of a forked process.
pub(crate) fn get_system_generator() -> impl Rng {
    OsRng.unwrap_err()
}

/// Like `rand::random`, from [`get_system_generator`].
pub(crate) fn generate_random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    get_system_generator().random()
}
