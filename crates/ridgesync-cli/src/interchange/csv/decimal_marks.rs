//! Decides whether `1,234` and `1.234` are fractions or have a thousands separator. A wrong choice is off by 1,000.

use super::number::{DecimalMark, normalize_number};

pub const DECIMAL_MARKS: [DecimalMark; 2] = [DecimalMark::Point, DecimalMark::Comma];

/// What some cells show about their decimal mark. Each array has one element for each of [`DECIMAL_MARKS`].
#[derive(Clone, Copy, Default)]
pub struct MarkEvidence {
    /// The cells that are numbers only with this mark. `3,4` counts, although it may be a list.
    counts: [usize; 2],
    /// Whether one of those has both marks, as `1.250,75` has, and so is nothing but a number.
    is_certain: [bool; 2],
    /// The cells that have a different value with each mark.
    ambiguous_count: usize,
}

/// How a column's ambiguous cells are read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum MarkChoice {
    /// From `--decimal-mark`.
    Declared(DecimalMark),
    /// Beyond reasonable doubt.
    Certain(DecimalMark),
    /// Likely enough for a warning to suffice.
    Likely(DecimalMark),
    /// No cell shows a mark.
    #[default]
    Unknown,
    /// The cells contradict each other or the separator, or only another column suggests a mark.
    Doubtful,
}

impl MarkEvidence {
    /// Counts the cell `text`, whose readings are `numbers`.
    pub fn observe_cell(&mut self, text: &str, numbers: &[Option<String>; 2]) {
        let index = match numbers {
            [None, None] => return,
            [Some(_), None] => 0,
            [None, Some(_)] => 1,
            [with_point, with_comma] => return self.ambiguous_count += usize::from(with_point != with_comma),
        };
        self.counts[index] += 1;
        self.is_certain[index] |= text.contains('.') && text.contains(',');
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            counts: [0, 1].map(|index| self.counts[index] + other.counts[index]),
            is_certain: [0, 1].map(|index| self.is_certain[index] || other.is_certain[index]),
            ambiguous_count: self.ambiguous_count + other.ambiguous_count,
        }
    }

    pub fn needs_both_marks(self) -> bool {
        !self.counts.contains(&0)
    }

    /// The choice for a column with this evidence, in a file whose numeric columns together have `file`.
    pub fn choose_mark(self, file: Self, separator: u8) -> MarkChoice {
        let is_own = self.counts != [0; 2];
        let evidence = if is_own { self } else { file };
        let index = match evidence.counts {
            [0, 0] => return MarkChoice::Unknown,
            [_, 0] => 0,
            [0, _] => 1,
            _ => return MarkChoice::Doubtful,
        };
        let (mark, is_certain) = (DECIMAL_MARKS[index], evidence.is_certain[index]);
        match (separator, mark) {
            (b',', DecimalMark::Point) => MarkChoice::Certain(mark),
            _ if is_own && is_certain => MarkChoice::Certain(mark),
            _ if is_certain => MarkChoice::Likely(mark),
            (b',', DecimalMark::Comma) if self.counts[index] <= self.ambiguous_count => MarkChoice::Doubtful,
            (b';', DecimalMark::Comma) => MarkChoice::Likely(mark),
            _ if is_own => MarkChoice::Likely(mark),
            _ => MarkChoice::Doubtful,
        }
    }
}

impl MarkChoice {
    pub fn get_mark(self) -> Option<DecimalMark> {
        match self {
            Self::Declared(mark) | Self::Certain(mark) | Self::Likely(mark) => Some(mark),
            Self::Unknown | Self::Doubtful => None,
        }
    }

    /// Returns `text` in Rust's number syntax, and a warning if that reading is only likely. Fails with the readings
    /// for both marks if neither can be chosen.
    pub fn read_number(
        self,
        text: &str,
        separator: u8,
        is_count: bool,
    ) -> Result<(Option<String>, Option<&'static str>), [String; 2]> {
        if let Self::Declared(mark) = self {
            return Ok((normalize_number(text, mark), None));
        }
        let warning = "is read with the decimal mark that the file suggests, which may be wrong. Pass --decimal-mark \
                       point or --decimal-mark comma, or add `:text` to the column's name";
        let readings = match DECIMAL_MARKS.map(|mark| normalize_number(text, mark)) {
            [Some(with_point), Some(with_comma)] if with_point != with_comma => [with_point, with_comma],
            [None, Some(with_comma)] if separator == b',' && !matches!(self, Self::Certain(_)) => {
                return Ok((Some(with_comma), Some(warning)));
            }
            [with_point, with_comma] => return Ok((with_point.or(with_comma), None)),
        };
        // A comma-separated file has decimal points, unless a cell has a comma that can be a decimal mark.
        let is_point_default =
            self == Self::Unknown && separator == b',' && (!text.contains(',') || is_count);
        let mark = self.get_mark().or(is_point_default.then_some(DecimalMark::Point));
        match mark.and_then(|mark| normalize_number(text, mark)) {
            // The count `2.000` is far more often 2,000 than 2 with three decimals.
            Some(number) if !(is_count && number.ends_with(".000")) => {
                Ok((Some(number), matches!(self, Self::Likely(_)).then_some(warning)))
            }
            _ => Err(readings),
        }
    }
}
