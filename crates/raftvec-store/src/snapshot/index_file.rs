//! Saves a generation's index under a header that identifies it, and loads or rebuilds it.

use std::io::Write;

use bytemuck::{Pod, Zeroable};
use raftvec_index::{GenerationIndex, IndexCapture};
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_snapshot::{Error, FileHandle, Repository, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::format::StoredIndex;
use crate::generation::Generation;
use crate::rows::{Location, ParseResult, ensure};
use crate::view::View;

const MAGIC: [u8; 8] = *b"RVECGIDX";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    format_version: u32,
    shard_index: u32,
    collection_uuid_hash: u64,
    generation_id: u64,
    applied_index: u64,
    /// Keeps the index that follows aligned to 64 bytes.
    padding: [u64; 3],
}

impl Header {
    fn new(view: &View, generation_id: u64) -> Self {
        Self {
            magic: MAGIC,
            format_version: FORMAT_VERSION,
            shard_index: view.config.shard_index,
            collection_uuid_hash: xxh3_64(view.config.collection_uuid.as_bytes()),
            generation_id,
            applied_index: view.applied_index,
            padding: [0; 3],
        }
    }
}

pub(super) fn save_index(
    repository: &Repository,
    view: &View,
    generation_id: u64,
    capture: &IndexCapture,
) -> Result<FileHandle> {
    let mut writer = repository.create_file()?;
    writer
        .write_all(bytemuck::bytes_of(&Header::new(view, generation_id)))
        .and_then(|()| capture.save(&mut writer))
        .map_err(|source| Error::Io {
            path: format!("index of generation_id={generation_id}").into(),
            source,
        })?;
    writer.finish()
}

/// Loads the index of `generation`, or rebuilds it without a graph if its file is unusable.
pub(super) fn restore_index(
    repository: &Repository,
    indexes: &[StoredIndex],
    view: &View,
    generation: &Generation,
) -> GenerationIndex {
    load_index(repository, indexes, view, generation).unwrap_or_else(|reason| {
        tracing::warn!(
            collection = ?view.config.spec.name,
            shard_index = view.config.shard_index,
            generation = ?generation.get_name(),
            reason,
            "the index file is unusable; its rows will be linked again"
        );
        rebuild_index(view, generation)
    })
}

fn load_index(
    repository: &Repository,
    indexes: &[StoredIndex],
    view: &View,
    generation: &Generation,
) -> ParseResult<GenerationIndex> {
    let selects_other_generation = is_enabled(Mutation::LoadOtherGenerationIndex);
    let stored = indexes
        .iter()
        .find(|stored| (stored.generation_id == generation.metadata.id) != selects_other_generation)
        .ok_or("the snapshot lists no index file")?;
    let file = repository
        .load_file(&stored.file)
        .map_err(|error| error.to_string())?;
    let (header, body) = file
        .bytes
        .split_at_checked(size_of::<Header>())
        .ok_or("the header is truncated")?;
    let header: Header = bytemuck::pod_read_unaligned(header);
    let expected_header = Header::new(view, stored.generation_id);
    ensure!(
        header == expected_header,
        "the file has {header:?}; expected {expected_header:?}"
    );
    let config = generation.metadata.get_index_config();
    let index = GenerationIndex::load(config, view.applied_index, body, generation)
        .map_err(|error| error.to_string())?;
    let (row_count, expected_count) = (
        index.get_statistics().row_count,
        generation.vectors.live.row_count,
    );
    ensure!(
        row_count == expected_count as u64,
        "the index has {row_count} live rows; expected {expected_count}"
    );
    Ok(index)
}

fn rebuild_index(view: &View, generation: &Generation) -> GenerationIndex {
    let index = GenerationIndex::new(generation.metadata.get_index_config());
    for (segment_index, segment) in view.items.segments.iter().enumerate() {
        for offset in segment.iter_live_offsets() {
            if let Some(vector) = generation.find_vector(Location {
                segment_index,
                offset,
            }) {
                let row_number = generation.vectors.get_row_number(vector);
                index.append(
                    segment.rows.records[offset].tenant_id,
                    row_number,
                    generation.get_values(vector),
                );
            }
        }
    }
    index
}
