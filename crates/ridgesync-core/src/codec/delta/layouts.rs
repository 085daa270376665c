//! *Layouts*: the lists of the field names or of the counter names of a slot.

use std::ops::Range;

use super::plan::LengthBudget;
use crate::DecodeError;
use crate::codec::entropy::counts::{DenseCounts, SparseCounts, UNIT};
use crate::codec::entropy::mixer::Mixer;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::vocabulary::Interner;
use crate::codec::text::literals::LiteralModel;
use crate::items::limits::MAX_NAME_LENGTH;
use crate::varint::write_prefixed;

/// The most names, and the most layouts, of one delta.
const MAX_SYMBOL_COUNT: u32 = 1 << 22;

/// The memory of the models of a name or a layout.
const SYMBOL_OVERHEAD: usize = 64;

/// Stands for the start and for the end of a layout. No name has this byte.
const BOUNDARY: &[u8] = b"\xff";

/// The index of a name in the order of first use.
pub type NameSymbol = u32;
/// The index of a layout in the order of first use. The empty one has 0.
pub type LayoutSymbol = u32;

/// Strings, each predicted from the one before it.
#[derive(Default)]
struct SuccessorModel {
    strings: Interner,
    successors: Vec<SparseCounts>,
    frequencies: DenseCounts,
    mixer: Mixer<1, 1>,
    is_new: BitModel,
}

/// Every name and layout that a delta has used.
pub struct LayoutTable {
    names: SuccessorModel,
    literals: LiteralModel,
    /// The string of a layout is its names, each with a length prefix.
    layouts: SuccessorModel,
    /// By layout, its elements of `name_symbols`.
    ranges: Vec<Range<usize>>,
    name_symbols: Vec<NameSymbol>,
    buffer: Vec<u8>,
}

impl LayoutTable {
    pub fn new() -> Self {
        let (names, literals, layouts, ranges, name_symbols, buffer) = Default::default();
        let mut table = Self { names, literals, layouts, ranges, name_symbols, buffer };
        table.names.add_string(BOUNDARY);
        table.add_layout();
        table
    }

    #[inline]
    pub fn get_names(&self, layout: LayoutSymbol) -> &[NameSymbol] {
        &self.name_symbols[self.ranges[layout as usize].clone()]
    }

    #[inline]
    pub fn get_name(&self, name: NameSymbol) -> &[u8] {
        self.names.strings.get(name)
    }

    /// Whether `layout` is that of `names`. It is faster than [`LayoutTable::find_layout`].
    #[inline]
    pub fn has_names<'a>(
        &self,
        layout: LayoutSymbol,
        names: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> bool {
        let symbols = self.get_names(layout);
        symbols.len() == names.len()
            && symbols.iter().zip(names).all(|(&symbol, name)| self.get_name(symbol) == name)
    }

    /// The symbol of the layout of `names`, if it has one. [`LayoutTable::code_layout`] may follow.
    #[inline]
    pub fn find_layout<'a>(&mut self, names: impl Iterator<Item = &'a [u8]>) -> Option<LayoutSymbol> {
        self.buffer.clear();
        names.for_each(|name| write_prefixed(&mut self.buffer, name));
        self.layouts.strings.find(&self.buffer)
    }

    /// The symbol of the layout of `names`, which both sides know.
    #[inline]
    pub fn observe_layout<'a>(&mut self, names: impl Iterator<Item = &'a [u8]> + Clone) -> LayoutSymbol {
        self.find_layout(names.clone()).unwrap_or_else(|| {
            let mut previous = 0;
            for name in names.chain([BOUNDARY]) {
                let symbol = self.names.strings.find(name).unwrap_or_else(|| self.names.add_string(name));
                self.names.successors[std::mem::replace(&mut previous, symbol) as usize].observe(symbol);
                self.name_symbols.extend((symbol != 0).then_some(symbol));
            }
            self.add_layout()
        })
    }

    /// Codes the layout of `names`, which has the symbol `known` unless it is new, in place of the layout `previous`.
    #[inline]
    pub fn code_layout<'a>(
        &mut self,
        coder: &mut impl Coder,
        (mut names, known): (impl Iterator<Item = &'a [u8]>, Option<LayoutSymbol>),
        previous: LayoutSymbol,
        budget: &mut LengthBudget,
    ) -> Result<LayoutSymbol, DecodeError> {
        if let Some(layout) = self.layouts.code_symbol(coder, known, previous)? {
            return Ok(layout);
        }
        let mut name = 0;
        loop {
            coder.check_input()?;
            name = self.code_name(coder, names.next().unwrap_or(BOUNDARY), name)?;
            budget.add_length(self.get_name(name).len() + SYMBOL_OVERHEAD)?;
            if name == 0 {
                return Ok(self.add_layout());
            }
            self.name_symbols.push(name);
        }
    }

    fn code_name(
        &mut self,
        coder: &mut impl Coder,
        name: &[u8],
        previous: NameSymbol,
    ) -> Result<NameSymbol, DecodeError> {
        if let Some(symbol) = self.names.code_symbol(coder, self.names.strings.find(name), previous)? {
            return Ok(symbol);
        }
        self.buffer.clear();
        self.literals.code_word(coder, name, &mut self.buffer)?;
        // A minimum version has a reserved prefix before the name of its field.
        DecodeError::check_limit("the length of a name", self.buffer.len(), 2 * MAX_NAME_LENGTH)?;
        Ok(self.names.add_string(&self.buffer))
    }

    /// Adds the layout of the last elements of `name_symbols`.
    fn add_layout(&mut self) -> LayoutSymbol {
        let range = self.ranges.last().map_or(0, |range| range.end)..self.name_symbols.len();
        self.buffer.clear();
        for &name in &self.name_symbols[range.clone()] {
            write_prefixed(&mut self.buffer, self.names.strings.get(name));
        }
        self.ranges.push(range);
        self.layouts.add_string(&self.buffer)
    }
}

impl SuccessorModel {
    /// Codes a known `symbol`, or `None`.
    #[inline]
    fn code_symbol(
        &mut self,
        coder: &mut impl Coder,
        symbol: Option<u32>,
        previous: u32,
    ) -> Result<Option<u32>, DecodeError> {
        let count = self.strings.len();
        DecodeError::check_limit("the number of names or layouts", count, MAX_SYMBOL_COUNT)?;
        if self.is_new.code_drifting(coder, symbol.is_none()) {
            return Ok(None);
        }
        let successors = [&mut self.successors[previous as usize]];
        Ok(Some(self.mixer.code(
            coder,
            (symbol.unwrap_or(0), count),
            [&mut self.frequencies],
            successors,
            None,
        )))
    }

    fn add_string(&mut self, string: &[u8]) -> u32 {
        self.successors.push(SparseCounts::default());
        self.frequencies.add(self.strings.len(), UNIT / 2);
        self.strings.push(string)
    }
}
