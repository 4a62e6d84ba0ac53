//! The indexes of one payload key in one space.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use raftvec_api::PayloadPath;

use super::block::{Block, BlockId, BlockIndex, Space};
use super::file::SavedIndex;

pub(super) type BlockIndexes = BTreeMap<BlockId, Arc<BlockIndex>>;

pub(super) struct Field {
    pub space: Space,
    pub path: PayloadPath,
    /// Replaced as a whole, so a read never waits for a build.
    pub indexes: ArcSwap<BlockIndexes>,
    /// What the last save wrote or reused, or what a load read.
    pub saved_indexes: Mutex<BTreeMap<BlockId, SavedIndex>>,
    /// Refreshes of the registry since a read used the field.
    pub idle_refresh_count: AtomicU32,
    /// The unindexed rows that the latest read met.
    pub unindexed_count: AtomicUsize,
    /// By priority, whether the field is in that maintenance queue.
    pub is_scheduled: [AtomicBool; 2],
    /// The blocks that threads are indexing. Its lock also serializes the changes of `indexes`.
    claimed_blocks: Mutex<BTreeSet<BlockId>>,
}

impl Field {
    pub fn new(space: Space, path: PayloadPath) -> Self {
        Self {
            space,
            path,
            indexes: ArcSwap::default(),
            saved_indexes: Mutex::default(),
            idle_refresh_count: AtomicU32::new(0),
            unindexed_count: AtomicUsize::new(usize::MAX),
            is_scheduled: Default::default(),
            claimed_blocks: Mutex::default(),
        }
    }

    /// Returns one of `blocks` that needs a new index. The caller must pass it to
    /// [`Self::index_claimed_block`].
    pub fn claim_block<'a>(&self, blocks: &'a [Block<'a>]) -> Option<&'a Block<'a>> {
        let mut claimed_blocks = self.claimed_blocks.lock();
        let indexes = self.indexes.load();
        blocks.iter().find(|block| {
            let index = indexes.get(&block.id);
            index.is_none_or(|index| index.is_update_due(block)) && claimed_blocks.insert(block.id)
        })
    }

    pub fn index_claimed_block(&self, block: &Block<'_>) {
        let previous = self.indexes.load().get(&block.id).cloned();
        let index = BlockIndex::build(block, &self.path, previous.as_deref());
        let mut claimed_blocks = self.claimed_blocks.lock();
        let mut indexes = BlockIndexes::clone(&self.indexes.load());
        indexes.insert(block.id, Arc::new(index));
        self.indexes.store(Arc::new(indexes));
        claimed_blocks.remove(&block.id);
    }

    /// Drops the indexes of blocks that no longer existed at `applied_index`, when the space had
    /// `blocks`.
    pub fn drop_obsolete_indexes(&self, blocks: &[Block<'_>], applied_index: u64) {
        let block_ids = BTreeSet::from_iter(blocks.iter().map(|block| block.id));
        let _guard = self.claimed_blocks.lock();
        let mut indexes = BlockIndexes::clone(&self.indexes.load());
        indexes
            .retain(|id, index| block_ids.contains(id) || index.rows.applied_index > applied_index);
        self.indexes.store(Arc::new(indexes));
    }

    pub fn get_memory_bytes(&self) -> usize {
        let indexes = self.indexes.load();
        let index_bytes = indexes.values().map(|index| index.get_memory_bytes());
        size_of::<Self>() + index_bytes.sum::<usize>()
    }
}
