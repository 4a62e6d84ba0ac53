//! The immutable index of one payload key in one block: each row's values, and each value's rows.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use raftvec_api::{PayloadPath, PayloadValue};

use super::dictionary::{CodeSet, Dictionary, to_stored_value};

/// Limit on the codes and texts of one row, which keeps the positions in a block within a `u32`.
const MAX_ROW_BYTES: usize = 16 << 10;

/// The codes of each row. A row without a value has the one code that follows the dictionary's.
enum RowCodes {
    Single(Box<[u16]>),
    Multiple {
        starts: Box<[u32]>,
        codes: Box<[u32]>,
    },
}

pub(super) struct ValueIndex {
    /// Sorted.
    pub dictionary: Dictionary,
    row_codes: RowCodes,
    /// Where each code's part of `postings` starts, and where the last one ends.
    posting_starts: Box<[u32]>,
    /// Row offsets in order of code, and then of offset.
    postings: Box<[u16]>,
}

impl ValueIndex {
    pub fn get_row_count(&self) -> usize {
        match &self.row_codes {
            RowCodes::Single(codes) => codes.len(),
            RowCodes::Multiple { starts, .. } => starts.len() - 1,
        }
    }

    /// Returns whether no row has several values.
    pub fn is_single_valued(&self) -> bool {
        matches!(self.row_codes, RowCodes::Single(_))
    }

    /// Returns codes that exactly the rows without any of `codes` have, if there are such codes.
    pub fn negate_codes(&self, codes: &CodeSet) -> Option<CodeSet> {
        let value_count = self.dictionary.len();
        let is_all_or_none = codes
            .as_ranges()
            .iter()
            .all(|range| *range == (0..value_count));
        (self.is_single_valued() || is_all_or_none)
            .then(|| codes.compute_complement(value_count + 1))
    }

    #[inline]
    pub fn has_any_code(&self, offset: u16, expected: &CodeSet) -> bool {
        let mut is_found = false;
        self.visit_codes(offset, |code| is_found |= expected.contains(code));
        is_found
    }

    /// Keeps the `offsets` for which [`Self::has_any_code`] holds.
    pub fn retain_offsets(&self, offsets: &mut Vec<u16>, expected: &CodeSet) {
        let (RowCodes::Single(codes), [range]) = (&self.row_codes, expected.as_ranges()) else {
            return offsets.retain(|&offset| self.has_any_code(offset, expected));
        };
        // The outcomes are unpredictable, so this loop has no branch on them.
        let (first_code, code_count) = (range.start, range.end - range.start);
        let (slice, mut kept_count) = (offsets.as_mut_slice(), 0);
        for index in 0..slice.len() {
            let offset = slice[index];
            slice[kept_count] = offset;
            let code = u32::from(codes[usize::from(offset)]);
            kept_count += usize::from(code.wrapping_sub(first_code) < code_count);
        }
        offsets.truncate(kept_count);
    }

    /// Iterates over the offsets of the rows with `codes`. A row occurs once for each such code.
    pub fn iter_postings(&self, codes: &CodeSet) -> impl Iterator<Item = &[u16]> {
        let get_start = |code: u32| self.posting_starts[code as usize] as usize;
        let ranges = codes.as_ranges().iter();
        ranges.map(move |range| &self.postings[get_start(range.start)..get_start(range.end)])
    }

    pub fn get_memory_bytes(&self) -> usize {
        let code_bytes = match &self.row_codes {
            RowCodes::Single(codes) => size_of_val(&**codes),
            RowCodes::Multiple { starts, codes } => size_of_val(&**starts) + size_of_val(&**codes),
        };
        self.dictionary.get_memory_bytes()
            + code_bytes
            + size_of_val(&*self.posting_starts)
            + size_of_val(&*self.postings)
    }

    #[inline]
    fn visit_codes(&self, offset: u16, mut visit: impl FnMut(u32)) {
        let offset = usize::from(offset);
        match &self.row_codes {
            RowCodes::Single(codes) => visit(codes[offset].into()),
            RowCodes::Multiple { starts, codes } => {
                let row_codes = &codes[starts[offset] as usize..starts[offset + 1] as usize];
                row_codes.iter().copied().for_each(visit);
            }
        }
    }
}

/// Collects the values of rows, in ascending order of their offsets.
pub(super) struct ValueIndexBuilder<'a> {
    previous: Option<&'a ValueIndex>,
    /// The dictionary of `previous`, followed by the parsed values.
    dictionary: Dictionary,
    parsed_codes: HashTable<u32>,
    hasher: DefaultHashBuilder,
    /// Offsets and codes.
    entries: Vec<(u16, u32)>,
}

impl<'a> ValueIndexBuilder<'a> {
    pub fn new(previous: Option<&'a ValueIndex>) -> Self {
        Self {
            previous,
            dictionary: previous.map_or_else(Dictionary::default, |index| index.dictionary.clone()),
            parsed_codes: HashTable::new(),
            hasher: DefaultHashBuilder::default(),
            entries: Vec::new(),
        }
    }

    /// Gives a row the values that it has in the previous index.
    pub fn copy_row(&mut self, offset: u16) {
        let Some(previous) = self.previous else {
            return;
        };
        previous.visit_codes(offset, |code| {
            if code < previous.dictionary.len() {
                self.entries.push((offset, code));
            }
        });
    }

    /// Gives a row the values at `path` in `payload`. Returns false, and gives it none, if they
    /// exceed [`MAX_ROW_BYTES`].
    pub fn parse_row(&mut self, offset: u16, path: &PayloadPath, payload: &[u8]) -> bool {
        let (start, mut row_bytes) = (self.entries.len(), 0);
        path.visit_values(payload, |value| {
            let value = to_stored_value(value);
            row_bytes += size_of::<u32>();
            if let PayloadValue::Text(text) = value {
                row_bytes += text.len();
            }
            if row_bytes <= MAX_ROW_BYTES {
                let code = self.intern_value(value);
                self.entries.push((offset, code));
            }
        });
        if row_bytes > MAX_ROW_BYTES {
            self.entries.truncate(start);
        }
        row_bytes <= MAX_ROW_BYTES
    }

    pub fn build(self, row_count: usize) -> ValueIndex {
        let used_codes = self.entries.iter().map(|&(_, code)| code);
        let (dictionary, new_codes) = self.dictionary.sort_values(used_codes);
        let mut entries = self.entries.into_iter().peekable();
        let (mut starts, mut codes) = (vec![0; row_count + 1], Vec::with_capacity(row_count));
        for offset in 0..row_count {
            while let Some((_, code)) = entries.next_if(|entry| usize::from(entry.0) == offset) {
                codes.push(new_codes[code as usize]);
            }
            if codes.len() == starts[offset] as usize {
                codes.push(dictionary.len());
            }
            starts[offset + 1] = codes.len() as u32;
        }
        let (posting_starts, postings) = invert_codes(&starts, &codes, dictionary.len() + 1);
        let row_codes = if codes.len() == row_count {
            // Every code in use has a row of its own, so it fits a `u16` as the offsets do.
            RowCodes::Single(codes.into_iter().map(|code| code as u16).collect())
        } else {
            RowCodes::Multiple {
                starts: starts.into(),
                codes: codes.into(),
            }
        };
        ValueIndex {
            dictionary,
            row_codes,
            posting_starts,
            postings,
        }
    }

    fn intern_value(&mut self, value: PayloadValue<&str>) -> u32 {
        let entry = self.parsed_codes.entry(
            self.hasher.hash_one(value),
            |&code| self.dictionary.get_value(code) == value,
            |&code| self.hasher.hash_one(self.dictionary.get_value(code)),
        );
        *entry
            .or_insert_with(|| self.dictionary.push_value(value))
            .get()
    }
}

/// Computes [`ValueIndex::posting_starts`] and [`ValueIndex::postings`] with a counting sort.
fn invert_codes(row_starts: &[u32], codes: &[u32], code_count: u32) -> (Box<[u32]>, Box<[u16]>) {
    let mut positions = vec![0; code_count as usize + 1];
    codes.iter().for_each(|&code| positions[code as usize] += 1);
    for code in 1..positions.len() {
        positions[code] += positions[code - 1];
    }
    // Filling backward moves each position from the end of its code's postings to their start.
    let mut postings = vec![0; codes.len()];
    for (offset, &[start, end]) in row_starts.array_windows().enumerate().rev() {
        for &code in &codes[start as usize..end as usize] {
            positions[code as usize] -= 1;
            postings[positions[code as usize] as usize] = offset as u16;
        }
    }
    (positions.into(), postings.into())
}
