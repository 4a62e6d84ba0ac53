//! The item table: its record, its keys, and scans of one tenant's items.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};

use bytemuck::{Pod, Zeroable};
use imbl::OrdMap;
use raftvec_api::limits::MAX_ID_BYTES;
use raftvec_api::{Error, ItemId, Result, item_id};
use rayon::prelude::*;

use crate::rows::{Location, ParseResult, Record, Segment, Table, TableSegment, ensure};

/// The low bits of [`ItemRecord::lengths`].
const ID_LENGTH_BIT_COUNT: u32 = 11;
/// As the length of the id: the id is a number, which is the first 8 bytes of the row's data.
const NUMBER_IN_DATA: usize = (1 << ID_LENGTH_BIT_COUNT) - 1;
const _: () = assert!(MAX_ID_BYTES < NUMBER_IN_DATA);
/// The greatest size of an item's sparse section, which consists of 32-bit words.
pub(crate) const MAX_SECTION_BYTES: usize =
    (u32::MAX >> ID_LENGTH_BIT_COUNT) as usize * size_of::<u32>();

/// A borrowed [`ItemId`] with the same order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Id<'a> {
    Number(u64),
    /// Not empty.
    Text(&'a [u8]),
}

impl<'a> Id<'a> {
    pub const MIN: Self = Self::Number(0);

    pub fn from_message(id: Option<&'a ItemId>) -> Result<Self> {
        match id.and_then(|id| id.kind.as_ref()) {
            Some(item_id::Kind::Number(number)) => Ok(Self::Number(*number)),
            Some(item_id::Kind::Text(text)) if (1..=MAX_ID_BYTES).contains(&text.len()) => {
                Ok(Self::Text(text.as_bytes()))
            }
            Some(item_id::Kind::Text(text)) if !text.is_empty() => Err(Error::invalid_argument(
                format!("id has {} bytes; the limit is {MAX_ID_BYTES}", text.len()),
            )),
            _ => Err(Error::invalid_argument("id is missing or empty")),
        }
    }

    pub fn to_message(self) -> ItemId {
        match self {
            Self::Number(number) => number.into(),
            // The lossy conversion checks one byte at a time.
            Self::Text(text) => (str::from_utf8(text).map(str::to_owned))
                .unwrap_or_else(|_| String::from_utf8_lossy(text).into_owned())
                .into(),
        }
    }
}

/// Identifies an item within the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key<'a> {
    pub tenant_id: u32,
    pub id: Id<'a>,
}

/// The fixed-size part of an item. The row's data is the text id, if any, the payload, and the
/// section with the sparse vectors, if any.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ItemRecord {
    pub version: u64,
    /// The id, if the id's length is zero. Otherwise one more than the [origin](Self::get_origin), or zero.
    id_number: u64,
    pub tenant_id: u32,
    /// The bytes of a text id, or zero or [`NUMBER_IN_DATA`] for a number. Above them, the words of
    /// the section.
    lengths: u32,
}

impl ItemRecord {
    /// For an edited item that has kept its vector rows, returns the number of the dead item row to
    /// which they refer.
    #[inline]
    pub fn get_origin(&self) -> Option<u64> {
        (self.id_number.checked_sub(1)).filter(|_| self.get_id_length() > 0)
    }

    fn get_id_length(&self) -> usize {
        (self.lengths % (1 << ID_LENGTH_BIT_COUNT)) as usize
    }

    /// Returns the size of the item's sparse section.
    #[inline]
    pub fn get_section_bytes(&self) -> usize {
        (self.lengths >> ID_LENGTH_BIT_COUNT) as usize * size_of::<u32>()
    }
}

impl Record for ItemRecord {
    const MAGIC: [u8; 8] = *b"RVECITEM";
    /// More than for vectors, because a scan of one tenant searches every segment.
    const MAX_SEGMENT_ROW_COUNT: usize = 1 << 15;

    fn get_key_bytes(&self) -> usize {
        match self.get_id_length() {
            NUMBER_IN_DATA => size_of::<u64>(),
            length => length,
        }
    }

    fn compute_key_order(segment: &Segment<Self>) -> Vec<u16> {
        let mut offsets: Vec<_> = (0..=u16::MAX).take(segment.get_row_count()).collect();
        if segment
            .iter_records()
            .any(|record| record.get_key_bytes() > 0)
        {
            offsets.sort_by_cached_key(|&offset| segment.get_key(offset.into()));
            return offsets;
        }
        // Integers give the same order several times faster.
        let mut sort_keys =
            Vec::from_iter(segment.iter_records().zip(offsets).map(|(record, offset)| {
                u128::from(record.tenant_id) << 80
                    | u128::from(record.id_number) << 16
                    | u128::from(offset)
            }));
        sort_keys.sort_unstable();
        sort_keys.into_iter().map(|key| key as u16).collect()
    }
}

impl Segment<ItemRecord> {
    pub fn get_key(&self, offset: usize) -> Key<'_> {
        let record = self.get_record(offset);
        let id = match record.get_id_length() {
            0 => Id::Number(record.id_number),
            NUMBER_IN_DATA => Id::Number(bytemuck::pod_read_unaligned(
                &self.get_resident_data(offset)[..size_of::<u64>()],
            )),
            length => Id::Text(&self.get_resident_data(offset)[..length]),
        };
        Key {
            tenant_id: record.tenant_id,
            id,
        }
    }

    pub fn check_id_lengths(&self) -> ParseResult<()> {
        for (offset, record) in self.iter_records().enumerate() {
            let (id_bytes, section_bytes) = (record.get_key_bytes(), record.get_section_bytes());
            ensure!(
                record.lengths == 0 || id_bytes + section_bytes <= self.get_data_length(offset),
                "id_text_bytes={id_bytes} and section_bytes={section_bytes} exceed the data of the row at offset={offset}"
            );
        }
        Ok(())
    }

    /// Returns the part of the key order from `start` to the end of its tenant.
    pub fn find_key_range(&self, start: Key<'_>) -> &[u16] {
        let get_key = |offset: &u16| self.get_key(usize::from(*offset));
        let offsets = &self.key_order[self
            .key_order
            .partition_point(|offset| get_key(offset) < start)..];
        &offsets[..offsets.partition_point(|offset| get_key(offset).tenant_id == start.tenant_id)]
    }

    /// Returns the part of `offsets`, which is one tenant's part of the key order, that has `id`.
    pub fn find_id_range<'a>(&self, offsets: &'a [u16], id: Id<'_>) -> &'a [u16] {
        let get_id = |offset: &u16| self.get_key(usize::from(*offset)).id;
        let offsets = &offsets[offsets.partition_point(|offset| get_id(offset) < id)..];
        &offsets[..offsets
            .iter()
            .take_while(|offset| get_id(offset) == id)
            .count()]
    }
}

impl TableSegment<ItemRecord> {
    /// Iterates over the tenant's live rows that the key order omits: those of an unsealed segment.
    fn iter_unordered_offsets(&self, tenant_id: u32) -> impl Iterator<Item = usize> {
        (self.rows.key_order.len()..self.rows.get_row_count()).filter(move |&offset| {
            self.rows.get_record(offset).tenant_id == tenant_id && self.liveness.is_live(offset)
        })
    }
}

pub(crate) type ItemTable = Table<ItemRecord>;

/// A live row, and the offsets that follow it in its segment's key order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct MergeCursor<'a> {
    id: Id<'a>,
    location: Location,
    remaining_offsets: &'a [u16],
}

impl ItemTable {
    pub fn append_item(
        &mut self,
        key: Key<'_>,
        version: u64,
        payload: &[u8],
        section: &[u8],
        origin: Option<u64>,
    ) -> Location {
        let stored_origin = origin.map_or(0, |row_number| row_number + 1);
        let (id_number, id_length, id_bytes) = match &key.id {
            &Id::Number(number) if origin.is_none() => (number, 0, &[][..]),
            Id::Number(number) => (stored_origin, NUMBER_IN_DATA, bytemuck::bytes_of(number)),
            Id::Text(text) => (stored_origin, text.len(), *text),
        };
        let record = ItemRecord {
            version,
            id_number,
            tenant_id: key.tenant_id,
            lengths: (id_length | (section.len() / size_of::<u32>()) << ID_LENGTH_BIT_COUNT) as u32,
        };
        self.append_row(record, &[id_bytes, payload, section], None)
    }

    /// Returns the item row number in the records of the item's vectors.
    #[inline]
    pub fn get_referenced_row_number(&self, location: Location) -> u64 {
        (self.get_record(location).get_origin()).unwrap_or_else(|| self.get_row_number(location))
    }

    /// Maps the [origin](ItemRecord::get_origin) of each live item that has one to its row number.
    pub fn map_origins(&self) -> OrdMap<u64, u64> {
        let pairs = self.segments.par_iter().flat_map_iter(|segment| {
            segment.iter_live_offsets().filter_map(|offset| {
                let origin = segment.rows.get_record(offset).get_origin()?;
                Some((origin, segment.rows.row_numbers.get(offset)))
            })
        });
        let mut pairs: Vec<_> = pairs.collect();
        pairs.par_sort_unstable();
        OrdMap::from_iter(pairs)
    }

    pub fn get_key(&self, location: Location) -> Key<'_> {
        self.get_segment(location).get_key(location.offset)
    }

    /// A result that depends on it must pass `View::check_storage` afterwards.
    #[inline]
    pub fn get_payload(&self, location: Location) -> Cow<'_, [u8]> {
        let segment = self.get_segment(location);
        let section_bytes = segment.get_record(location.offset).get_section_bytes();
        let mut data = segment.get_data_after_key(location.offset);
        let length = data.len().saturating_sub(section_bytes);
        match &mut data {
            Cow::Borrowed(bytes) => *bytes = &bytes[..length],
            Cow::Owned(bytes) => bytes.truncate(length),
        }
        data
    }

    /// Like [`Self::get_payload`], for the section with the item's sparse vectors.
    pub fn get_section(&self, location: Location) -> Cow<'_, [u8]> {
        let section_bytes = self.get_record(location).get_section_bytes();
        if section_bytes == 0 {
            return Cow::default();
        }
        let data = self
            .get_segment(location)
            .get_data_after_key(location.offset);
        let start = data.len().saturating_sub(section_bytes);
        match data {
            Cow::Borrowed(bytes) => Cow::Borrowed(&bytes[start..]),
            Cow::Owned(mut bytes) => Cow::Owned(bytes.split_off(start)),
        }
    }

    /// Returns the size of the payloads and sparse sections that can stay on disk.
    pub fn count_evictable_payload_bytes(&self) -> u64 {
        let segments = self.segments.iter();
        (segments.map(|segment| segment.rows.count_bytes_after_keys() as u64)).sum()
    }

    pub fn get_payload_length(&self, location: Location) -> usize {
        self.get_content_length(location) - self.get_record(location).get_section_bytes()
    }

    /// Returns the size of the item's payload and sparse section.
    pub fn get_content_length(&self, location: Location) -> usize {
        let length = self.get_segment(location).get_data_length(location.offset);
        length - self.get_record(location).get_key_bytes()
    }

    /// Starts loading a payload from memory or from the disk.
    pub fn prefetch_payload(&self, location: Location) {
        (self.get_segment(location)).prefetch_run(location.offset..location.offset + 1);
    }

    /// Iterates over a tenant's live items, in an order that is the same on all replicas.
    pub fn scan_tenant(&self, tenant_id: u32) -> impl Iterator<Item = Location> {
        self.scan_tenant_since(tenant_id, 0)
    }

    /// Like [`Self::scan_tenant`], but only from `first_row_number` on.
    pub fn scan_tenant_since(
        &self,
        tenant_id: u32,
        first_row_number: u64,
    ) -> impl Iterator<Item = Location> {
        let segments = self
            .segments
            .iter()
            .enumerate()
            .skip_while(move |(_, segment)| {
                segment
                    .rows
                    .row_numbers
                    .get(segment.rows.get_row_count() - 1)
                    < first_row_number
            });
        segments.flat_map(move |(segment_index, segment)| {
            let ordered_offsets = segment.rows.find_key_range(Key {
                tenant_id,
                id: Id::MIN,
            });
            ordered_offsets
                .iter()
                .map(|&offset| usize::from(offset))
                .filter(|&offset| segment.liveness.is_live(offset))
                .chain(segment.iter_unordered_offsets(tenant_id))
                .filter(move |&offset| segment.rows.row_numbers.get(offset) >= first_row_number)
                .map(move |offset| Location {
                    segment_index,
                    offset,
                })
        })
    }

    /// Iterates in id order over the live items from `start` to the end of its tenant that satisfy
    /// `is_selected`. That is also called on items that the iteration does not reach.
    pub fn scan_tenant_from(
        &self,
        start: Key<'_>,
        is_selected: impl Fn(Location) -> bool,
    ) -> impl Iterator<Item = Location> {
        let mut cursors = Vec::new();
        for (segment_index, segment) in self.segments.iter().enumerate() {
            let offsets = segment.rows.find_key_range(start);
            cursors.extend(self.seek_live_row(segment_index, offsets, &is_selected));
            let unordered_cursors = segment
                .iter_unordered_offsets(start.tenant_id)
                .map(|offset| Location {
                    segment_index,
                    offset,
                })
                .filter(|&location| is_selected(location))
                .map(|location| self.create_cursor(location, &[]));
            cursors.extend(unordered_cursors.filter(|cursor| cursor.id >= start.id));
        }
        let mut heap: BinaryHeap<_> = cursors.into_iter().map(Reverse).collect();
        std::iter::from_fn(move || {
            let mut first = heap.peek_mut()?;
            let MergeCursor {
                location,
                remaining_offsets,
                ..
            } = first.0;
            match self.seek_live_row(location.segment_index, remaining_offsets, &is_selected) {
                Some(next) => first.0 = next,
                None => drop(PeekMut::pop(first)),
            }
            Some(location)
        })
    }

    fn seek_live_row<'a>(
        &'a self,
        segment_index: usize,
        offsets: &'a [u16],
        is_selected: impl Fn(Location) -> bool,
    ) -> Option<MergeCursor<'a>> {
        let liveness = &self.segments[segment_index].liveness;
        let mut remaining = offsets.iter();
        let location = remaining
            .by_ref()
            .map(|&offset| Location {
                segment_index,
                offset: offset.into(),
            })
            .find(|&location| is_selected(location) && liveness.is_live(location.offset))?;
        Some(self.create_cursor(location, remaining.as_slice()))
    }

    fn create_cursor<'a>(
        &'a self,
        location: Location,
        remaining_offsets: &'a [u16],
    ) -> MergeCursor<'a> {
        MergeCursor {
            id: self.get_key(location).id,
            location,
            remaining_offsets,
        }
    }
}
