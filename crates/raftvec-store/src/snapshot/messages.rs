//! The protobuf messages of a snapshot's root and state files, from cluster version 4.
//!
//! To store more, add a field with an unused tag, whose default means what its absence meant. Never
//! remove a field, change its type or make it `required`. `docs/reference/file-formats.md` has the reasons.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::{Message, Oneof};
use raftvec_api::GenerationSpec;
use raftvec_resharding::StoredPlacement;

/// The shard's part of a manifest.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Root {
    /// A whole [`State`], and then the deltas, oldest first.
    #[prost(message, repeated, tag = "1")]
    pub state_files: Vec<File>,
    #[prost(message, repeated, tag = "2")]
    pub indexes: Vec<Index>,
    #[prost(message, optional, tag = "3")]
    pub payload_index_file: Option<File>,
    #[prost(message, optional, tag = "4")]
    pub purge: Option<Purge>,
    #[prost(uint64, tag = "5")]
    pub purged_index: u64,
    #[prost(message, repeated, tag = "6")]
    pub metadata_checksums: Vec<MetadataChecksum>,
    #[prost(message, repeated, tag = "20")]
    pub sparse_index_files: Vec<File>,
    #[prost(uint64, tag = "21")]
    pub sparse_index_bytes: u64,
    #[prost(uint64, tag = "90")]
    pub evictable_payload_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct File {
    #[prost(fixed64, tag = "1")]
    pub hash_high: u64,
    #[prost(fixed64, tag = "2")]
    pub hash_low: u64,
    #[prost(uint64, tag = "3")]
    pub length: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Index {
    #[prost(uint64, tag = "1")]
    pub generation_id: u64,
    #[prost(message, optional, tag = "2")]
    pub file: Option<File>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct MetadataChecksum {
    #[prost(message, optional, tag = "1")]
    pub file: Option<File>,
    #[prost(uint32, tag = "2")]
    pub length: u32,
    #[prost(fixed64, tag = "3")]
    pub hash: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Purge {
    #[prost(uint64, tag = "1")]
    pub requested_index: u64,
    #[prost(uint64, optional, tag = "2")]
    pub deletion_time_s: Option<u64>,
    #[prost(uint64, tag = "3")]
    pub started_index: u64,
    #[prost(uint64, tag = "4")]
    pub started_time_s: u64,
    #[prost(uint64, tag = "5")]
    pub started_deletion_count: u64,
    #[prost(message, optional, tag = "6")]
    pub cursor: Option<PurgeCursor>,
    #[prost(uint64, tag = "7")]
    pub swept_index: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct PurgeCursor {
    #[prost(uint64, optional, tag = "1")]
    pub generation_id: Option<u64>,
    #[prost(uint64, tag = "2")]
    pub row_number: u64,
}

/// A state file. `tenants`, `clients` and the other lists by tenant hold the changes since the
/// previous file, or every record if there is none. The other fields hold their whole values.
#[derive(Clone, PartialEq, Message)]
pub(super) struct State {
    /// The shard's cluster version.
    #[prost(uint32, tag = "1")]
    pub format_version: u32,
    #[prost(string, tag = "2")]
    pub collection_uuid: String,
    #[prost(uint32, tag = "3")]
    pub shard_index: u32,
    #[prost(uint64, tag = "4")]
    pub applied_index: u64,
    /// The `applied_index` of the previous file, or 0.
    #[prost(uint64, tag = "5")]
    pub previous_applied_index: u64,
    #[prost(message, optional, tag = "6")]
    pub items: Option<Table>,
    #[prost(message, repeated, tag = "7")]
    pub generations: Vec<Generation>,
    #[prost(string, repeated, tag = "8")]
    pub dropped_generations: Vec<String>,
    #[prost(btree_map = "string, int32", tag = "9")]
    pub indexed_keys: BTreeMap<String, i32>,
    #[prost(message, repeated, tag = "10")]
    pub tenants: Vec<Tenant>,
    #[prost(message, repeated, tag = "11")]
    pub clients: Vec<Client>,
    #[prost(message, repeated, tag = "12")]
    pub placements: Vec<Placement>,
    #[prost(message, repeated, tag = "20")]
    pub absence_markers: Vec<TenantMarkers>,
    #[prost(message, repeated, tag = "75")]
    pub replacements: Vec<Replacement>,
    #[prost(uint64, tag = "76")]
    pub min_alias_version: u64,
    #[prost(uint32, tag = "13")]
    pub last_tenant_id: u32,
    #[prost(uint64, tag = "14")]
    pub expired_client_index: u64,
    #[prost(bool, tag = "15")]
    pub has_explicit_tenants: bool,
    #[prost(message, optional, tag = "16")]
    pub last_override: Option<Override>,
    #[prost(message, optional, tag = "17")]
    pub quarantines: Option<raftvec_api::ShardQuarantines>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Override {
    #[prost(uint64, tag = "1")]
    pub epoch: u64,
    #[prost(uint64, tag = "2")]
    pub version_offset: u64,
    #[prost(uint64, tag = "3")]
    pub layout_epoch: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Generation {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(message, optional, tag = "2")]
    pub spec: Option<GenerationSpec>,
    #[prost(bool, tag = "3")]
    pub is_active_by_default: bool,
    #[prost(message, optional, tag = "4")]
    pub vectors: Option<Table>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Table {
    #[prost(uint64, tag = "1")]
    pub next_row_number: u64,
    #[prost(message, repeated, tag = "2")]
    pub segments: Vec<Segment>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Segment {
    #[prost(oneof = "SegmentRows", tags = "1, 2, 3")]
    pub rows: Option<SegmentRows>,
    /// This and `dead_words` are unset for [`SegmentRows::Kept`].
    #[prost(uint64, tag = "4")]
    pub first_row_number: u64,
    #[prost(uint64, repeated, tag = "5")]
    pub dead_words: Vec<u64>,
}

#[derive(Clone, PartialEq, Oneof)]
pub(super) enum SegmentRows {
    #[prost(message, tag = "1")]
    Whole(File),
    #[prost(message, tag = "2")]
    Subset(RowSubset),
    #[prost(message, tag = "3")]
    Kept(KeptSegment),
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct RowSubset {
    #[prost(message, repeated, tag = "1")]
    pub files: Vec<File>,
    /// Differences between successive row numbers, unless `row_bitmap` is smaller.
    #[prost(uint64, repeated, tag = "2")]
    row_number_gaps: Vec<u64>,
    /// Bit `n % 8` of byte `n / 8` is set if the segment has the `n`th row number after its first.
    #[prost(bytes = "vec", tag = "3")]
    row_bitmap: Vec<u8>,
}

/// A segment of the same table in the previous state.
#[derive(Clone, PartialEq, Message)]
pub(super) struct KeptSegment {
    #[prost(uint64, tag = "1")]
    pub previous_index: u64,
    #[prost(uint32, repeated, tag = "2")]
    pub newly_dead_offsets: Vec<u32>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Tenant {
    #[prost(string, tag = "1")]
    pub name: String,
    /// The record no longer exists.
    #[prost(bool, tag = "2")]
    pub is_removed: bool,
    #[prost(uint32, tag = "3")]
    pub id: u32,
    #[prost(uint64, tag = "4")]
    pub item_count: u64,
    #[prost(message, repeated, tag = "5")]
    pub coverages: Vec<Coverage>,
    #[prost(message, optional, boxed, tag = "6")]
    pub declaration: Option<Box<Declaration>>,
    #[prost(bool, tag = "7")]
    pub is_deleted: bool,
    #[prost(message, optional, boxed, tag = "8")]
    pub bulk_write: Option<Box<BulkWrite>>,
    #[prost(uint64, tag = "85")]
    pub erasure_position: u64,
    #[prost(btree_map = "uint32, uint64", tag = "86")]
    pub earlier_erasure: std::collections::BTreeMap<u32, u64>,
    #[prost(uint32, tag = "75")]
    pub incarnation: u32,
    #[prost(uint64, tag = "76")]
    pub recreation_index: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Coverage {
    #[prost(bool, tag = "1")]
    pub is_active: bool,
    #[prost(uint64, tag = "2")]
    pub vector_count: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Declaration {
    #[prost(uint64, tag = "1")]
    pub version: u64,
    #[prost(uint32, repeated, tag = "2")]
    pub shard_indexes: Vec<u32>,
    #[prost(uint64, tag = "3")]
    pub expected_item_count: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct BulkWrite {
    #[prost(oneof = "BulkAction", tags = "1, 2, 3, 4, 9")]
    pub action: Option<BulkAction>,
    #[prost(bytes = "bytes", tag = "5")]
    pub rows: Bytes,
    #[prost(uint64, tag = "6")]
    pub finished_count: u64,
    #[prost(bytes = "bytes", optional, tag = "7")]
    pub client_id: Option<Bytes>,
    #[prost(uint64, tag = "8")]
    pub sequence: u64,
}

#[derive(Clone, PartialEq, Oneof)]
pub(super) enum BulkAction {
    #[prost(message, tag = "1")]
    DeleteItems(()),
    #[prost(message, tag = "2")]
    DeleteTenant(()),
    #[prost(message, tag = "3")]
    EditPayloads(BulkEdit),
    #[prost(message, tag = "4")]
    DeleteRemainder(()),
    #[prost(message, tag = "9")]
    ReplaceItems(BulkReplacement),
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct BulkReplacement {
    #[prost(uint64, tag = "1")]
    pub upserted_count: u64,
    #[prost(uint64, tag = "2")]
    pub version: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct BulkEdit {
    #[prost(bytes = "bytes", tag = "1")]
    pub edit: Bytes,
    #[prost(uint64, tag = "2")]
    pub version: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Client {
    /// The first 8 bytes of the id, little-endian.
    #[prost(fixed64, tag = "1")]
    pub id_low: u64,
    #[prost(fixed64, tag = "2")]
    pub id_high: u64,
    /// The record no longer exists.
    #[prost(bool, tag = "3")]
    pub is_removed: bool,
    #[prost(uint64, tag = "4")]
    pub last_write_index: u64,
    #[prost(uint64, tag = "5")]
    pub lowest_outstanding_sequence: u64,
    #[prost(message, repeated, tag = "6")]
    pub results: Vec<WriteResult>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct WriteResult {
    #[prost(uint64, tag = "1")]
    pub sequence: u64,
    #[prost(bytes = "bytes", tag = "2")]
    pub result: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Placement {
    #[prost(string, tag = "1")]
    pub tenant: String,
    /// Unset if the record no longer exists.
    #[prost(message, optional, tag = "2")]
    pub record: Option<StoredPlacement>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Replacement {
    #[prost(string, tag = "1")]
    pub tenant: String,
    #[prost(uint64, tag = "2")]
    pub ticket: u64,
    /// Absent if it was removed.
    #[prost(message, optional, tag = "3")]
    pub record: Option<crate::apply::AppliedReplacement>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct TenantMarkers {
    #[prost(string, tag = "1")]
    pub tenant: String,
    /// Empty if the tenant no longer has any.
    #[prost(message, repeated, tag = "2")]
    pub markers: Vec<AbsenceMarker>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct AbsenceMarker {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(uint64, tag = "2")]
    pub layout_version: u64,
    #[prost(uint64, tag = "3")]
    pub layout_epoch: u64,
    #[prost(uint64, optional, tag = "4")]
    pub first_purge_time_s: Option<u64>,
    #[prost(fixed64, repeated, tag = "5")]
    pub id_hashes: Vec<u64>,
}

impl From<raftvec_snapshot::FileRef> for File {
    fn from(file: raftvec_snapshot::FileRef) -> Self {
        Self {
            hash_high: (file.hash >> 64) as u64,
            hash_low: file.hash as u64,
            length: file.length,
        }
    }
}

impl From<File> for raftvec_snapshot::FileRef {
    fn from(file: File) -> Self {
        Self {
            hash: u128::from(file.hash_high) << 64 | u128::from(file.hash_low),
            length: file.length,
        }
    }
}

impl RowSubset {
    /// Takes the smaller encoding, because only a full disk needs subsets.
    pub fn new(files: Vec<File>, mut row_number_gaps: Vec<u64>) -> Self {
        let span = row_number_gaps.iter().copied().fold(0, u64::saturating_add);
        let mut row_bitmap = Vec::new();
        if span / 8 + 1 < row_number_gaps.len() as u64 {
            row_bitmap.resize(span as usize / 8 + 1, 0);
            let mut offset = 0;
            for gap in std::mem::take(&mut row_number_gaps) {
                offset += gap as usize;
                row_bitmap[offset / 8] |= 1 << (offset % 8);
            }
        }
        Self {
            files,
            row_number_gaps,
            row_bitmap,
        }
    }

    pub fn list_gaps(&self) -> Vec<u64> {
        let (mut gaps, mut previous_offset) = (self.row_number_gaps.clone(), 0);
        for offset in 0..self.row_bitmap.len() * 8 {
            if self.row_bitmap[offset / 8] & (1 << (offset % 8)) != 0 {
                gaps.push((offset - previous_offset) as u64);
                previous_offset = offset;
            }
        }
        gaps
    }
}

impl Client {
    /// Returns a record that has only `id`.
    pub fn from_id(id: [u8; 16]) -> Self {
        let id = u128::from_le_bytes(id);
        Self {
            id_low: id as u64,
            id_high: (id >> 64) as u64,
            ..Self::default()
        }
    }

    pub fn get_id(&self) -> [u8; 16] {
        (u128::from(self.id_high) << 64 | u128::from(self.id_low)).to_le_bytes()
    }
}
