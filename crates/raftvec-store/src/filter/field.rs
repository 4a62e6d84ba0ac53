//! The indexes of one payload key in one space.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use raftvec_api::PayloadPath;

use super::block::{Block, BlockId, BlockIndex, Space};
use super::build_memory::{BuildMemory, BuildRefusal};
use super::file::SavedIndex;

pub(super) type BlockIndexes = BTreeMap<BlockId, Arc<BlockIndex>>;

pub(super) struct Field {
    pub space: Space,
    pub path: PayloadPath,
    /// Replaced as a whole, so a read never waits for a build.
    pub indexes: ArcSwap<BlockIndexes>,
    /// What the last save wrote or reused, or what a load read.
    pub saved_indexes: Mutex<BTreeMap<BlockId, SavedIndex>>,
    /// The time since a read used the field, as of the last refresh of the registry.
    pub idle_seconds: AtomicU32,
    /// The unindexed rows that the latest read met.
    pub unindexed_count: AtomicUsize,
    /// By priority, whether the field is in that maintenance queue.
    pub is_scheduled: [AtomicBool; 2],
    /// The blocks that threads are indexing. Its lock also serializes the changes of `indexes`.
    claimed_blocks: Mutex<BTreeSet<BlockId>>,
    /// For each block whose last build was refused, its row count then, and the refusal.
    refusals: Mutex<BTreeMap<BlockId, (usize, BuildRefusal)>>,
}

/// A block that one thread is to index.
pub(super) struct BlockClaim<'a> {
    block: &'a Block<'a>,
    memory: BuildMemory,
}

impl Field {
    pub fn new(space: Space, path: PayloadPath) -> Self {
        Self {
            space,
            path,
            indexes: ArcSwap::default(),
            saved_indexes: Mutex::default(),
            idle_seconds: AtomicU32::new(0),
            unindexed_count: AtomicUsize::new(usize::MAX),
            is_scheduled: Default::default(),
            claimed_blocks: Mutex::default(),
            refusals: Mutex::default(),
        }
    }

    /// Returns one of `blocks` that needs a new index. The caller must pass it to
    /// [`Self::index_claimed_block`].
    pub fn claim_block<'a>(&self, blocks: &'a [Block<'a>]) -> Option<BlockClaim<'a>> {
        let mut claimed_blocks = self.claimed_blocks.lock();
        let indexes = self.indexes.load();
        let mut due_blocks = blocks.iter().filter(|block| {
            let index = indexes.get(&block.id);
            index.is_none_or(|index| index.is_update_due(block))
                && !claimed_blocks.contains(&block.id)
        });
        let claim = due_blocks.find_map(|block| self.reserve_known_memory(block))?;
        claimed_blocks.insert(claim.block.id);
        Some(claim)
    }

    /// A refused build is repeated only with more memory than it lacked, or with fewer rows.
    fn reserve_known_memory<'a>(&self, block: &'a Block<'a>) -> Option<BlockClaim<'a>> {
        let mut memory = BuildMemory::default();
        if let Some(&(row_count, refusal)) = self.refusals.lock().get(&block.id)
            && row_count <= block.row_count
        {
            memory.reserve_total(refusal.required_bytes).ok()?;
        }
        Some(BlockClaim { block, memory })
    }

    /// Without the memory for a new index, the block keeps its previous one if that is still usable.
    pub fn index_claimed_block(&self, BlockClaim { block, mut memory }: BlockClaim<'_>) {
        let previous = self.indexes.load().get(&block.id).cloned();
        let result = BlockIndex::build(block, &self.path, previous.as_deref(), &mut memory);
        let mut claimed_blocks = self.claimed_blocks.lock();
        let mut indexes = BlockIndexes::clone(&self.indexes.load());
        match result {
            Ok(index) => {
                self.refusals.lock().remove(&block.id);
                indexes.insert(block.id, Arc::new(index));
            }
            Err(refusal) => {
                tracing::debug!(
                    collection = ?block.view.config.spec.name,
                    shard_index = block.view.config.shard_index,
                    required_bytes = refusal.required_bytes,
                    "a block of a payload index exceeds the memory budget"
                );
                self.refusals
                    .lock()
                    .insert(block.id, (block.row_count, refusal));
                if previous.is_some_and(|index| index.is_obsolete(block)) {
                    indexes.remove(&block.id);
                }
            }
        }
        self.indexes.store(Arc::new(indexes));
        claimed_blocks.remove(&block.id);
    }

    /// Drops the indexes of blocks that no longer existed at `applied_index`, when the space had
    /// `blocks`.
    pub fn drop_obsolete_indexes(&self, blocks: &[Block<'_>], applied_index: u64) {
        let block_ids = BTreeSet::from_iter(blocks.iter().map(|block| block.id));
        let _guard = self.claimed_blocks.lock();
        self.refusals.lock().retain(|id, _| block_ids.contains(id));
        let previous = self.indexes.load_full();
        let mut indexes = BlockIndexes::clone(&previous);
        indexes
            .retain(|id, index| block_ids.contains(id) || index.rows.applied_index > applied_index);
        // A store visits the slots of all threads, and each refresh comes here for every field.
        if indexes.len() < previous.len() {
            self.indexes.store(Arc::new(indexes));
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let indexes = self.indexes.load();
        let index_bytes = indexes.values().map(|index| index.get_memory_bytes());
        size_of::<Self>() + index_bytes.sum::<usize>()
    }
}
