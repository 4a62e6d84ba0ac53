//! Reads and validates a saved index, with one file in memory at a time.

use xxhash_rust::xxh3::xxh3_64;

use super::root::{Root, StoredSegment};
use super::section::{count_section_bytes, decode_section};
use super::{FileStore, SavedIndex};
use crate::bitmap::list_set_bits;
use crate::config::IndexConfig;
use crate::error::{LoadError, ensure_stored};
use crate::index::SparseIndex;
use crate::live_segment::LiveSegment;

impl SparseIndex {
    /// Returns the index that was saved with `root`, and the state for its next save.
    pub fn load(
        config: IndexConfig,
        root: &[u8],
        store: &impl FileStore,
    ) -> Result<(Self, SavedIndex), LoadError> {
        let decoded_root = Root::from_bytes(root)?;
        let segments = read_segments(&decoded_root, store)?;
        let mut index = Self::new(config);
        let mut saved = SavedIndex {
            root: root.to_vec(),
            files: decoded_root.files,
            ..SavedIndex::default()
        };
        for (stored, segment) in decoded_root.segments.iter().zip(&segments) {
            saved.locations.insert(segment.segment.id, stored.location);
        }
        let mut segments = segments.into_iter();
        for group in
            (decoded_root.segments).chunk_by(|left, right| left.tenant_id == right.tenant_id)
        {
            let tenant_id = group[0].tenant_id;
            let tenant_segments: Vec<_> = segments.by_ref().take(group.len()).collect();
            ensure_stored!(
                index.get_segments(tenant_id).is_empty()
                    && tenant_segments
                        .is_sorted_by(|left, right| left.get_last_row() < right.get_rows()[0]),
                "the segments of tenant_id={tenant_id} are not in order"
            );
            index.update_tenant(tenant_id, |tenant| tenant.segments = tenant_segments);
        }
        Ok((index, saved))
    }
}

/// Returns the segments in the order of `root.segments`.
fn read_segments(root: &Root, store: &impl FileStore) -> Result<Vec<LiveSegment>, LoadError> {
    let mut stored_segments: Vec<_> = root.segments.iter().enumerate().collect();
    stored_segments.sort_unstable_by_key(|(_, stored)| stored.location);
    let mut segments = vec![None; stored_segments.len()];
    for group in stored_segments
        .chunk_by(|(_, left), (_, right)| left.location.file_index == right.location.file_index)
    {
        let file_index = group[0].1.location.file_index;
        let file = (root.files.get(file_index))
            .ok_or_else(|| LoadError(format!("file_index={file_index} is out of range")))?;
        let content = (store.read_file(file.id)).map_err(|error| {
            LoadError(format!("file {:032x} is unreadable: {error}", file.id.hash))
        })?;
        let bytes = content.as_ref();
        ensure_stored!(
            (bytes.len() as u64, xxh3_64(bytes)) == (file.id.length, file.checksum),
            "file {:032x} has a wrong length or checksum",
            file.id.hash
        );
        // Sections must not overlap, so that the memory in use is proportional to the files.
        let mut previous_end = 0;
        for &(segment_index, stored) in group {
            let start = stored.location.start;
            ensure_stored!(
                (previous_end..bytes.len()).contains(&start),
                "the section at start={start} overlaps another or exceeds its file"
            );
            let segment = decode_segment(stored, &bytes[start..])?;
            previous_end = start + count_section_bytes(&segment.segment.postings);
            segments[segment_index] = Some(segment);
        }
    }
    Ok(segments.into_iter().flatten().collect())
}

fn decode_segment(stored: &StoredSegment, section: &[u8]) -> Result<LiveSegment, LoadError> {
    let mut segment = LiveSegment::new(decode_section(section)?);
    ensure_stored!(
        !segment.segment.row_term_counts.contains(&0),
        "a row of tenant_id={} has no term",
        stored.tenant_id
    );
    let row_count = segment.get_rows().len();
    for offset in list_set_bits(&stored.dead_words) {
        ensure_stored!(
            offset < row_count,
            "the dead offset={offset} is not below row_count={row_count}"
        );
        segment.mark_dead_row(offset);
    }
    ensure_stored!(
        segment.live_row_count > 0,
        "a segment of tenant_id={} has no live row",
        stored.tenant_id
    );
    Ok(segment)
}
