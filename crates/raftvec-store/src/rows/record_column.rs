//! The records of a segment, which are packed when it is sealed.
//!
//! The rows of one segment have similar versions, and often one tenant and similar ids. Each 64-bit
//! word of a record is therefore stored as its difference from the least in the segment, in as few
//! bytes as the greatest difference needs.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;

use super::{Column, ParseResult, Record, ensure, take_column};
use crate::prefetch::prefetch_element;

const WORD_BYTES: usize = size_of::<u64>();
const MAX_WORD_COUNT: usize = 3;

#[derive(Clone)]
pub(super) enum RecordColumn<R> {
    Plain(Column<R>),
    /// Not empty.
    Packed(PackedRecords),
}

impl<R: Record> RecordColumn<R> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self::Plain(Column::with_capacity(capacity))
    }

    /// Removes a column of `record_bytes` from the start of `remaining`. It has `row_count` records,
    /// or none if they can be predicted.
    pub fn take_stored(
        remaining: &mut Bytes,
        record_bytes: u32,
        row_count: u32,
        is_packed: bool,
    ) -> ParseResult<Self> {
        if record_bytes == 0 && R::predict_record(0).is_some() {
            return Ok(Self::with_capacity(0));
        }
        let (column, expected_bytes) = if is_packed {
            let packed = PackedRecords::parse(take_column(remaining, "records", record_bytes)?)?;
            let expected_bytes = row_count as usize * packed.row_bytes + size_of::<Encoding>();
            (Self::Packed(packed), expected_bytes)
        } else {
            let records = take_column(remaining, "records", row_count)?;
            (Self::Plain(records), row_count as usize * size_of::<R>())
        };
        ensure!(
            record_bytes as usize == expected_bytes,
            "record_bytes={record_bytes} does not match row_count={row_count}"
        );
        Ok(column)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Plain(records) if records.is_empty())
    }

    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Plain(records) => records.as_bytes(),
            Self::Packed(packed) => &packed.bytes,
        }
    }

    #[inline]
    pub fn get(&self, offset: usize) -> R {
        match self {
            Self::Plain(records) => records[offset],
            Self::Packed(packed) => packed.decode_record(offset),
        }
    }

    #[inline]
    pub fn prefetch_record(&self, offset: usize) {
        match self {
            Self::Plain(records) => prefetch_element(records, offset),
            Self::Packed(packed) => prefetch_element(&packed.bytes, offset * packed.row_bytes),
        }
    }

    /// The column must not be packed.
    #[inline]
    pub fn push(&mut self, record: R) {
        match self {
            Self::Plain(records) => records.push(record),
            Self::Packed(_) => unreachable!("a sealed segment gets no further row"),
        }
    }

    pub fn pack_records(&mut self) {
        if let Self::Plain(records) = self
            && !records.is_empty()
        {
            *self = Self::Packed(PackedRecords::new(records));
        }
    }
}

/// How each word of the records is stored. A word that the record type lacks has zeros.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Encoding {
    minimums: [u64; MAX_WORD_COUNT],
    /// At most `WORD_BYTES` each.
    byte_counts: [u64; MAX_WORD_COUNT],
}

#[derive(Clone)]
pub(super) struct PackedRecords {
    /// The rows, and then the encoding, so that a whole word can be read at any offset in a row.
    bytes: Column<u8>,
    encoding: Encoding,
    row_bytes: usize,
}

impl PackedRecords {
    /// `records` must not be empty.
    fn new<R: Record>(records: &[R]) -> Self {
        let rows = bytemuck::cast_slice::<R, u64>(records).chunks_exact(count_words::<R>());
        let mut encoding = Encoding::zeroed();
        for index in 0..count_words::<R>() {
            let (minimum, maximum) = rows.clone().fold((u64::MAX, 0), |(low, high), words| {
                (words[index].min(low), words[index].max(high))
            });
            let bit_count = u64::BITS - (maximum - minimum).leading_zeros();
            encoding.minimums[index] = minimum;
            encoding.byte_counts[index] = bit_count.div_ceil(u8::BITS).into();
        }
        let row_bytes = encoding.get_row_bytes();
        let mut bytes = vec![0; records.len() * row_bytes + size_of::<Encoding>()];
        let mut start = 0;
        for (index, word) in rows.flat_map(|words| words.iter().enumerate()) {
            let difference = word - encoding.minimums[index];
            bytes[start..][..WORD_BYTES].copy_from_slice(&difference.to_le_bytes());
            start += encoding.byte_counts[index] as usize;
        }
        bytes[start..].copy_from_slice(bytemuck::bytes_of(&encoding));
        Self {
            bytes: Column::from_slice(&bytes),
            encoding,
            row_bytes,
        }
    }

    fn parse(bytes: Column<u8>) -> ParseResult<Self> {
        let stored = bytes.last_chunk::<{ size_of::<Encoding>() }>();
        let stored = stored.ok_or_else(|| format!("record_bytes={} is too few", bytes.len()))?;
        let encoding: Encoding = bytemuck::pod_read_unaligned(stored);
        let byte_counts = encoding.byte_counts;
        ensure!(
            byte_counts.iter().all(|&count| count <= WORD_BYTES as u64),
            "the records have byte_counts={byte_counts:?}; expected at most {WORD_BYTES} each"
        );
        Ok(Self {
            bytes,
            encoding,
            row_bytes: encoding.get_row_bytes(),
        })
    }

    #[inline]
    fn decode_record<R: Record>(&self, offset: usize) -> R {
        let (mut words, mut start) = (self.encoding.minimums, offset * self.row_bytes);
        let words = &mut words[..count_words::<R>()];
        for (word, byte_count) in words.iter_mut().zip(self.encoding.byte_counts) {
            let stored: u64 = bytemuck::pod_read_unaligned(&self.bytes[start..][..WORD_BYTES]);
            let mask = !u64::MAX.unbounded_shl(u8::BITS * byte_count as u32);
            *word = word.wrapping_add(u64::from_le(stored) & mask);
            start += byte_count as usize;
        }
        bytemuck::pod_read_unaligned(bytemuck::cast_slice(words))
    }
}

impl Encoding {
    fn get_row_bytes(&self) -> usize {
        self.byte_counts.iter().sum::<u64>() as usize
    }
}

const fn count_words<R>() -> usize {
    const { assert!(align_of::<R>() == WORD_BYTES && size_of::<R>() <= MAX_WORD_COUNT * WORD_BYTES) };
    size_of::<R>() / WORD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::item::ItemRecord;
    use crate::rows::pad_columns;

    fn pack_rows(rows: &[[u64; 3]]) -> RecordColumn<ItemRecord> {
        let mut column = RecordColumn::Plain(Column::from_slice(bytemuck::cast_slice(rows)));
        column.pack_records();
        column
    }

    fn load_column(bytes: &[u8], row_count: u32) -> ParseResult<RecordColumn<ItemRecord>> {
        let mut file = Bytes::from(pad_columns(&[bytes]).concat());
        RecordColumn::take_stored(&mut file, bytes.len() as u32, row_count, true)
    }

    #[test]
    fn each_word_takes_the_bytes_of_its_range_and_keeps_its_value() {
        for bit_count in 0..=u64::BITS {
            let range = !u64::MAX.unbounded_shl(bit_count);
            let rows = [[u64::MAX, 7, 300], [u64::MAX - range, 7, 44]];
            let packed = pack_rows(&rows);
            let row_bytes = bit_count.div_ceil(u8::BITS) as usize + 2;
            let expected_bytes = rows.len() * row_bytes + size_of::<Encoding>();
            assert_eq!(packed.as_bytes().len(), expected_bytes);
            for column in [load_column(packed.as_bytes(), 2).unwrap(), packed] {
                let actual: [[u64; 3]; 2] = bytemuck::cast([column.get(0), column.get(1)]);
                assert_eq!(actual, rows);
            }
        }
    }

    #[test]
    fn inconsistent_lengths_are_rejected() {
        let mut bytes = pack_rows(&[[1, 2, 3], [4, 5, 6]]).as_bytes().to_vec();
        assert!(load_column(&bytes, 3).is_err());
        assert!(load_column(&bytes[..9], 2).is_err());
        assert!(load_column(&[], 2).is_err());
        *bytes.last_mut().unwrap() = u8::MAX;
        assert!(load_column(&bytes, 2).is_err());
    }
}
