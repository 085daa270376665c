//! Version vectors that are closed under dependencies.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use super::DotSet;
use crate::DecodeError;

/// A version vector that is closed under dependencies. Every constructor checks that it is a vector. Only the log shows
/// whether it is closed, so that rests on its source: a walk, a peer, or a union or intersection of cuts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "DotSet")]
pub struct Cut(DotSet);

impl Cut {
    /// The empty cut.
    pub fn new() -> Self {
        Self::default()
    }

    /// The largest vector within `dots`.
    pub(crate) fn find_within(dots: DotSet) -> Self {
        if dots.is_vector() {
            return Self(dots);
        }
        let ranges = dots.devices().filter(|part| !part.is_vector()).flat_map(|part| part.ranges());
        Self(dots.difference(&ranges.filter(|range| range.first > 1).collect()))
    }

    /// The dots, for use where any set is allowed.
    pub fn to_dots(&self) -> DotSet {
        self.0.clone()
    }

    /// The smallest cut that contains both.
    pub fn join(&self, other: &Self) -> Self {
        Self(self.0.union(&other.0))
    }

    /// The largest cut within both.
    pub fn meet(&self, other: &Self) -> Self {
        Self(self.0.intersection(&other.0))
    }

    /// This cut with `added`, whose causal past must be in the result. Panics if a dot's predecessor is not.
    pub(crate) fn extend(&self, added: &DotSet) -> Self {
        Self::try_from(self.0.union(added)).unwrap_or_else(|error| panic!("cannot extend a cut: {error}"))
    }

    /// Lets `replace` swap the set for an equal one, which shares other memory.
    pub(crate) fn replace_by_equal(&mut self, replace: impl FnOnce(&mut DotSet)) {
        replace(&mut self.0);
    }
}

impl Deref for Cut {
    type Target = DotSet;

    fn deref(&self) -> &DotSet {
        &self.0
    }
}

impl TryFrom<DotSet> for Cut {
    type Error = DecodeError;

    fn try_from(dots: DotSet) -> Result<Self, DecodeError> {
        let gap = if dots.is_vector() { None } else { dots.ranges().find(|range| range.first > 1) };
        match gap {
            Some(range) => Err(DecodeError::for_value(
                "the first dot of a range of a cut",
                range.first_dot(),
                "sequence number 1",
            )),
            None => Ok(Self(dots)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Dot, WriterId};

    #[test]
    fn a_set_with_a_gap_is_no_cut() {
        let dots = DotSet::from_iter(
            [(1, 1), (1, 3), (2, 1)].map(|(writer, sequence)| Dot::new(WriterId(writer), sequence)),
        );
        let error = Cut::try_from(dots.clone()).unwrap_err();
        assert_eq!(
            error.to_string(),
            "malformed data: the first dot of a range of a cut is 1-3, expected sequence number 1"
        );
        assert!(postcard::from_bytes::<Cut>(&postcard::to_stdvec(&dots).unwrap()).is_err());
        assert_eq!(Vec::from_iter(Cut::find_within(dots).iter().map(|dot| dot.to_string())), ["1-1", "2-1"]);
    }
}
