//! The framing of base and delta files: `SIGNATURE`, then sections until the end.

use super::{BlockId, FileId, FileStore, SIGNATURE};
use crate::parse::{LoadResult, check_equal, take_bytes};

/// A buffer up to this size grows on demand, because many small shards can save concurrently.
const MAX_SMALL_BUFFER_BYTES: usize = 256 << 10;

/// Its size is a multiple of a word, which keeps the records in a code file aligned.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct SectionHeader {
    table_id: u64,
    sequence: u64,
    block_index: u32,
    payload_bytes: u32,
}

/// One content of one block, as of one save.
pub(super) struct Section<'a> {
    pub block: BlockId,
    /// The `Layout::sequence` of that save.
    pub sequence: u64,
    pub payload: &'a [u8],
}

pub(super) fn strip_signature(mut bytes: &[u8]) -> LoadResult<&[u8]> {
    check_equal(
        "signature",
        take_bytes(&mut bytes, SIGNATURE.len())?,
        SIGNATURE,
    )?;
    Ok(bytes)
}

pub(super) fn parse_sections(file: &[u8]) -> LoadResult<Vec<Section<'_>>> {
    let mut bytes = strip_signature(file)?;
    let mut sections = Vec::new();
    while !bytes.is_empty() {
        let header: SectionHeader =
            bytemuck::pod_read_unaligned(take_bytes(&mut bytes, size_of::<SectionHeader>())?);
        sections.push(Section {
            block: BlockId {
                table_id: header.table_id,
                index: header.block_index,
            },
            sequence: header.sequence,
            payload: take_bytes(&mut bytes, header.payload_bytes as usize)?,
        });
    }
    Ok(sections)
}

/// What a file contains.
#[derive(Default)]
pub(super) struct FileSummary {
    /// The block and the stored length of each section.
    pub sections: Vec<(BlockId, u32)>,
    pub last_sequence: u64,
}

/// Packs sections into files of about `target_file_bytes`.
pub(super) struct SectionWriter<'a, S> {
    store: &'a S,
    target_file_bytes: u64,
    buffer: Vec<u8>,
    summary: FileSummary,
    files: Vec<(FileId, FileSummary)>,
}

impl<'a, S: FileStore> SectionWriter<'a, S> {
    pub fn new(store: &'a S, target_file_bytes: u64) -> Self {
        Self {
            store,
            target_file_bytes,
            buffer: SIGNATURE.to_vec(),
            summary: FileSummary::default(),
            files: Vec::new(),
        }
    }

    pub fn add_section(&mut self, section: &Section) -> Result<(), S::Error> {
        let start = self.buffer.len();
        if start + section.payload.len() > MAX_SMALL_BUFFER_BYTES {
            // Growing it would touch twice as much new memory. The last section exceeds the target.
            let capacity = self.target_file_bytes as usize * 3 / 2;
            self.buffer.reserve_exact(capacity.saturating_sub(start));
        }
        self.buffer
            .extend_from_slice(bytemuck::bytes_of(&SectionHeader {
                table_id: section.block.table_id,
                sequence: section.sequence,
                block_index: section.block.index,
                payload_bytes: section.payload.len() as u32,
            }));
        self.buffer.extend_from_slice(section.payload);
        let length = (self.buffer.len() - start) as u32;
        self.summary.sections.push((section.block, length));
        self.summary.last_sequence = self.summary.last_sequence.max(section.sequence);
        if self.buffer.len() as u64 >= self.target_file_bytes {
            self.write_file()?;
        }
        Ok(())
    }

    fn write_file(&mut self) -> Result<(), S::Error> {
        let file = self.store.write_file(&self.buffer)?;
        self.files.push((file, std::mem::take(&mut self.summary)));
        self.buffer.truncate(SIGNATURE.len());
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<(FileId, FileSummary)>, S::Error> {
        if !self.summary.sections.is_empty() {
            self.write_file()?;
        }
        Ok(self.files)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::store::MemoryStore;

    #[test]
    fn small_section_does_not_allocate_the_target_file_size() {
        let store = MemoryStore::default();
        let mut writer = SectionWriter::new(&store, 4 << 20);
        let section = Section {
            block: BlockId {
                table_id: 0,
                index: 0,
            },
            sequence: 1,
            payload: &[0; 1_000],
        };
        assert!(writer.add_section(&section).is_ok());
        let capacity = writer.buffer.capacity();
        assert!(capacity < 4_000, "capacity={capacity}");
    }
}
