//! A compact list of payload values. A value's *code* is its index in the list.

use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};
use raftvec_api::{ExactNumber, PayloadValue, ValueTest};
use smallvec::SmallVec;

use crate::rows::{Column, ParseResult, ensure};

/// A longer text is stored as an object: a value that exists, and equals no value of a filter.
const MAX_TEXT_BYTES: usize = 256;

/// The range that a test had in the previous block. A key with few values has the same dictionary in
/// most blocks, and checking a range takes fewer cache misses than searching for it.
pub(super) type RangeHint = Range<AtomicU32>;

/// Ascending ranges of codes that are neither empty nor adjacent.
#[derive(Default)]
pub(super) struct CodeSet(SmallVec<[Range<u32>; 2]>);

impl CodeSet {
    pub fn as_ranges(&self) -> &[Range<u32>] {
        &self.0
    }

    #[inline]
    pub fn contains(&self, code: u32) -> bool {
        let index = self.0.partition_point(|range| range.end <= code);
        self.0.get(index).is_some_and(|range| range.start <= code)
    }

    /// Returns the other codes below `code_count`.
    pub fn compute_complement(&self, code_count: u32) -> Self {
        let starts = [0].into_iter().chain(self.0.iter().map(|range| range.end));
        let ends = self.0.iter().map(|range| range.start).chain([code_count]);
        starts.zip(ends).map(|(start, end)| start..end).collect()
    }
}

impl FromIterator<Range<u32>> for CodeSet {
    /// `ranges` must be ascending and disjoint.
    fn from_iter<T: IntoIterator<Item = Range<u32>>>(ranges: T) -> Self {
        let mut set = Self::default();
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            match set.0.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => set.0.push(range),
            }
        }
        set
    }
}

/// Returns whether `test` gives the same result on a value and on its [`to_stored_value`].
pub(super) fn is_indexable(test: &ValueTest) -> bool {
    match test {
        ValueTest::In(values) | ValueTest::NotIn(values) => {
            let mut values = values.iter().map(PayloadValue::as_borrowed);
            values.all(|value| to_stored_value(value) == value)
        }
        ValueTest::Range(_) => true,
    }
}

pub(super) fn to_stored_value(value: PayloadValue<&str>) -> PayloadValue<&str> {
    match value {
        PayloadValue::Text(text) if text.len() > MAX_TEXT_BYTES => PayloadValue::Object,
        _ => value,
    }
}

/// A [`PayloadValue`] with a fixed layout. A text is a range of [`Dictionary::texts`].
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Entry {
    /// A text's start, a number's first part, or a boolean.
    wide_field: i64,
    /// A text's length, or a number's second part.
    narrow_field: i16,
    kind: u16,
}

impl Entry {
    const TEXT: u16 = 0;
    const NUMBER: u16 = 1;
    const BOOLEAN: u16 = 2;
    const OBJECT: u16 = 3;

    fn from_value(value: PayloadValue<Range<usize>>) -> Self {
        let (kind, (wide_field, narrow_field)) = match value {
            PayloadValue::Text(range) => (Self::TEXT, (range.start as i64, range.len() as i16)),
            PayloadValue::Number(number) => (Self::NUMBER, number.to_parts()),
            PayloadValue::Boolean(boolean) => (Self::BOOLEAN, (boolean.into(), 0)),
            PayloadValue::Object => (Self::OBJECT, (0, 0)),
        };
        Self {
            wide_field,
            narrow_field,
            kind,
        }
    }

    #[inline]
    fn to_value(self) -> PayloadValue<Range<usize>> {
        match self.kind {
            Self::TEXT => {
                let start = self.wide_field as u32 as usize;
                PayloadValue::Text(start..start + usize::from(self.narrow_field as u16))
            }
            Self::NUMBER => {
                PayloadValue::Number(ExactNumber::from_parts(self.wide_field, self.narrow_field))
            }
            Self::BOOLEAN => PayloadValue::Boolean(self.wide_field != 0),
            _ => PayloadValue::Object,
        }
    }
}

#[derive(Clone)]
pub(super) struct Dictionary {
    entries: Column<Entry>,
    texts: String,
}

impl Default for Dictionary {
    fn default() -> Self {
        Self {
            entries: Column::with_capacity(0),
            texts: String::new(),
        }
    }
}

impl Dictionary {
    /// The inverse of [`Self::as_columns`].
    pub fn from_columns(entries: Column<Entry>, texts: &[u8]) -> ParseResult<Self> {
        let texts = str::from_utf8(texts).map_err(|error| format!("texts: {error}"))?;
        for entry in entries.iter() {
            if let PayloadValue::Text(range) = entry.to_value() {
                ensure!(
                    texts.get(range.clone()).is_some(),
                    "the text at {range:?} is not a substring of text_bytes={}",
                    texts.len()
                );
            }
        }
        Ok(Self {
            entries,
            texts: texts.to_owned(),
        })
    }

    /// Returns the entries and the texts.
    pub fn as_columns(&self) -> [&[u8]; 2] {
        [self.entries.as_bytes(), self.texts.as_bytes()]
    }

    pub fn len(&self) -> u32 {
        self.entries.len() as u32
    }

    pub fn get_value(&self, code: u32) -> PayloadValue<&str> {
        self.resolve_entry(&self.entries[code as usize])
    }

    /// Appends `value`, and returns its code.
    pub fn push_value(&mut self, value: PayloadValue<&str>) -> u32 {
        self.entries.push(Entry::from_value(value.map_text(|text| {
            let start = self.texts.len();
            self.texts.push_str(text);
            start..self.texts.len()
        })));
        self.len() - 1
    }

    /// Returns the sorted dictionary of the distinct values of `used_codes`, and the new code by old
    /// code.
    pub fn sort_values(&self, used_codes: impl Iterator<Item = u32>) -> (Self, Vec<u32>) {
        let mut is_used = vec![false; self.entries.len()];
        used_codes.for_each(|code| is_used[code as usize] = true);
        let codes = (0..self.len()).filter(|&code| is_used[code as usize]);
        let mut values = Vec::from_iter(codes.map(|code| (self.get_value(code), code)));
        // The stable sort takes linear time on the prefix that an earlier call sorted.
        values.sort_by_key(|&(value, _)| value);
        let (mut sorted, mut new_codes) = (Self::default(), vec![0; self.entries.len()]);
        for equal_values in values.chunk_by(|left, right| left.0 == right.0) {
            let new_code = sorted.push_value(equal_values[0].0);
            for &(_, code) in equal_values {
                new_codes[code as usize] = new_code;
            }
        }
        sorted.entries = Column::from_slice(&sorted.entries);
        sorted.texts.shrink_to_fit();
        (sorted, new_codes)
    }

    /// Returns the codes of the values that pass `test`. The dictionary must be sorted.
    pub fn find_codes(&self, test: &ValueTest, hint: &RangeHint) -> CodeSet {
        match test {
            ValueTest::In(values) | ValueTest::NotIn(values)
                if values.len() > self.entries.len() =>
            {
                let codes = (0..self.len()).filter(|&code| test.matches(self.get_value(code)));
                codes.map(|code| code..code + 1).collect()
            }
            ValueTest::In(values) => self.find_values(values, hint),
            ValueTest::NotIn(values) => self
                .find_values(values, hint)
                .compute_complement(self.len()),
            ValueTest::Range(range) => {
                let [first, last] = [*range.start(), *range.end()].map(PayloadValue::Number);
                CodeSet::from_iter([self.find_range(first, last, hint)])
            }
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.entries) + self.texts.len()
    }

    fn find_values(&self, values: &[PayloadValue<String>], hint: &RangeHint) -> CodeSet {
        let values = values.iter().map(PayloadValue::as_borrowed);
        values
            .map(|value| self.find_range(value, value, hint))
            .collect()
    }

    fn find_range(
        &self,
        first: PayloadValue<&str>,
        last: PayloadValue<&str>,
        hint: &RangeHint,
    ) -> Range<u32> {
        self.find_partition_point(&hint.start, |value| value < first)
            ..self.find_partition_point(&hint.end, |value| value <= last)
    }

    fn find_partition_point(
        &self,
        hint: &AtomicU32,
        is_before: impl Fn(PayloadValue<&str>) -> bool,
    ) -> u32 {
        let is_before = |entry: &Entry| is_before(self.resolve_entry(entry));
        let mut point = hint.load(Relaxed).min(self.len());
        let (earlier, later) = self.entries.split_at(point as usize);
        if !earlier.last().is_none_or(is_before) || later.first().is_some_and(is_before) {
            point = self.entries.partition_point(is_before) as u32;
            hint.store(point, Relaxed);
        }
        point
    }

    fn resolve_entry(&self, entry: &Entry) -> PayloadValue<&str> {
        entry
            .to_value()
            .map_text(|range| &self.texts[range.clone()])
    }
}
