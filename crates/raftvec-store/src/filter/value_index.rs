//! The immutable index of one payload key in one block: each row's values, and each value's rows.

use std::hash::BuildHasher;
use std::ops::{BitOr, Range};

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashTable};
use raftvec_api::{PayloadPath, PayloadValue};
use raftvec_index::BlockBitmap;

use super::dictionary::{CodeSet, Dictionary, to_stored_value};
use super::prefix_bitmaps::PrefixBitmaps;
use crate::prefetch::prefetch_element;
use crate::rows::{Column, ParseResult, check_signature, ensure, pad_columns, take_column};

/// Limit on the codes and texts of one row, which keeps the positions in a block within a `u32`.
const MAX_ROW_BYTES: usize = 16 << 10;

// The peak memory of a build, with the spare capacity and the copies of its arrays.
const BUILD_BYTES_PER_ENTRY: usize = 28;
const BUILD_BYTES_PER_DISTINCT_VALUE: usize = 80;
const BUILD_BYTES_PER_DICTIONARY_BYTE: usize = 4;

const MAGIC: [u8; 8] = *b"RVECPIDX";
const FORMAT_VERSION: u32 = 2;

/// Precedes the columns of a stored index.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    format_version: u32,
    row_count: u32,
    /// Equals `row_count` if no row has several values.
    posting_count: u32,
    value_count: u32,
    text_bytes: u32,
}

/// The codes of each row. A row without a value has the one code that follows the dictionary's.
enum RowCodes {
    Single(Column<u16>, PrefixBitmaps),
    Multiple {
        starts: Column<u32>,
        codes: Column<u32>,
    },
}

pub(super) struct ValueIndex {
    /// Sorted.
    pub dictionary: Dictionary,
    row_codes: RowCodes,
    /// Where each code's part of `postings` starts, and where the last one ends.
    posting_starts: Column<u32>,
    /// Row offsets in order of code, and then of offset.
    postings: Column<u16>,
}

impl ValueIndex {
    /// Uses in place what [`Self::append_to`] wrote at the start of `bytes`.
    pub fn parse(mut bytes: Bytes) -> ParseResult<Self> {
        let bytes = &mut bytes;
        let header = take_column::<Header>(bytes, "header", 1)?[0];
        let (row_count, posting_count) = (header.row_count, header.posting_count);
        check_signature(
            (header.magic, header.format_version),
            (MAGIC, FORMAT_VERSION),
        )?;
        let entries = take_column(bytes, "values", header.value_count)?;
        let texts = take_column(bytes, "texts", header.text_bytes)?;
        let code_count = header.value_count.saturating_add(1);
        let posting_starts = take_starts(bytes, "posting_starts", code_count, posting_count)?;
        let postings = take_column(bytes, "postings", posting_count)?;
        let row_codes = if posting_count == row_count {
            let bitmaps = PrefixBitmaps::parse(bytes, &posting_starts, row_count)?;
            RowCodes::Single(take_column(bytes, "codes", row_count)?, bitmaps)
        } else {
            RowCodes::Multiple {
                starts: take_starts(bytes, "code_starts", row_count, posting_count)?,
                codes: take_column(bytes, "codes", posting_count)?,
            }
        };
        let last_offset = postings.iter().copied().fold(0, u16::max);
        ensure!(
            u32::from(last_offset) < row_count,
            "postings has offset={last_offset}; expected less than row_count={row_count}"
        );
        Ok(Self {
            dictionary: Dictionary::from_columns(entries, &texts)?,
            row_codes,
            posting_starts,
            postings,
        })
    }

    pub fn append_to(&self, output: &mut Vec<u8>) {
        let [entries, texts] = self.dictionary.as_columns();
        let header = Header {
            magic: MAGIC,
            format_version: FORMAT_VERSION,
            row_count: self.get_row_count() as u32,
            posting_count: self.postings.len() as u32,
            value_count: self.dictionary.len(),
            text_bytes: texts.len() as u32,
        };
        let [bitmaps_or_starts, codes] = match &self.row_codes {
            RowCodes::Single(codes, bitmaps) => [bitmaps.as_bytes(), codes.as_bytes()],
            RowCodes::Multiple { starts, codes } => [starts.as_bytes(), codes.as_bytes()],
        };
        let columns = [
            bytemuck::bytes_of(&header),
            entries,
            texts,
            self.posting_starts.as_bytes(),
            self.postings.as_bytes(),
            bitmaps_or_starts,
            codes,
        ];
        let parts = pad_columns(&columns);
        output.reserve(parts.iter().map(|part| part.len()).sum());
        for part in parts {
            output.extend_from_slice(part);
        }
    }

    pub fn get_row_count(&self) -> usize {
        match &self.row_codes {
            RowCodes::Single(codes, _) => codes.len(),
            RowCodes::Multiple { starts, .. } => starts.len() - 1,
        }
    }

    /// Returns whether no row has several values.
    fn is_single_valued(&self) -> bool {
        matches!(self.row_codes, RowCodes::Single(..))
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

    /// Starts loading what [`Self::has_any_code`] reads first.
    pub fn prefetch_row(&self, offset: u16) {
        match &self.row_codes {
            RowCodes::Single(codes, _) => prefetch_element(codes, offset.into()),
            RowCodes::Multiple { starts, .. } => prefetch_element(starts, offset.into()),
        }
    }

    /// Sets `bitmap` to the rows for which [`Self::has_any_code`] holds.
    pub fn select_rows(&self, codes: &CodeSet, bitmap: &mut BlockBitmap) {
        bitmap.0.fill(0);
        for range in self.iter_posting_ranges(codes) {
            match &self.row_codes {
                RowCodes::Single(_, bitmaps) => bitmaps.toggle_rows(&self.postings, range, bitmap),
                RowCodes::Multiple { .. } => {
                    bitmap.combine_offsets(&self.postings[range], u64::bitor)
                }
            }
        }
    }

    /// Counts each row once for each of `codes` that it has.
    pub fn count_postings(&self, codes: &CodeSet) -> usize {
        self.iter_posting_ranges(codes)
            .map(|range| range.len())
            .sum()
    }

    fn iter_posting_ranges(&self, codes: &CodeSet) -> impl Iterator<Item = Range<usize>> {
        let get_start = |code: u32| self.posting_starts[code as usize] as usize;
        let ranges = codes.as_ranges().iter();
        ranges.map(move |range| get_start(range.start)..get_start(range.end))
    }

    /// Estimates the peak memory of a build that copies this index.
    pub fn estimate_rebuild_bytes(&self) -> u64 {
        estimate_build_bytes(self.postings.len(), &self.dictionary)
    }

    pub fn get_memory_bytes(&self) -> usize {
        let code_bytes = match &self.row_codes {
            RowCodes::Single(codes, bitmaps) => size_of_val(&**codes) + bitmaps.as_bytes().len(),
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
            RowCodes::Single(codes, _) => visit(codes[offset].into()),
            RowCodes::Multiple { starts, codes } => {
                let row_codes = &codes[starts[offset] as usize..starts[offset + 1] as usize];
                row_codes.iter().copied().for_each(visit);
            }
        }
    }
}

/// Takes the column that divides `element_count` elements into `part_count` parts.
fn take_starts(
    bytes: &mut Bytes,
    name: &str,
    part_count: u32,
    element_count: u32,
) -> ParseResult<Column<u32>> {
    let starts = take_column(bytes, name, part_count.saturating_add(1))?;
    ensure!(
        starts.is_sorted() && starts.last() == Some(&element_count),
        "{name} does not ascend to posting_count={element_count}"
    );
    Ok(starts)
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

fn estimate_build_bytes(entry_count: usize, dictionary: &Dictionary) -> u64 {
    (entry_count * BUILD_BYTES_PER_ENTRY
        + dictionary.len() as usize * BUILD_BYTES_PER_DISTINCT_VALUE
        + dictionary.get_memory_bytes() * BUILD_BYTES_PER_DICTIONARY_BYTE) as u64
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

    /// Estimates the peak memory of the builder and of [`Self::build`], for the rows so far.
    pub fn estimate_peak_bytes(&self) -> u64 {
        estimate_build_bytes(self.entries.len(), &self.dictionary)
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
            let codes = Vec::from_iter(codes.into_iter().map(|code| code as u16));
            RowCodes::Single(
                Column::from_slice(&codes),
                PrefixBitmaps::build(&posting_starts, &postings),
            )
        } else {
            RowCodes::Multiple {
                starts: Column::from_slice(&starts),
                codes: Column::from_slice(&codes),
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
fn invert_codes(row_starts: &[u32], codes: &[u32], code_count: u32) -> (Column<u32>, Column<u16>) {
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
    (
        Column::from_slice(&positions),
        Column::from_slice(&postings),
    )
}
