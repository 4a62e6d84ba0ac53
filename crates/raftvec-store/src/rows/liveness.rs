//! The copy-on-write bitmap of a segment's dead rows.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A set bit marks a dead row. Rows beyond the last word are live, so an append changes nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Liveness {
    dead_words: Arc<Vec<u64>>,
}

impl Liveness {
    pub fn is_live(&self, offset: usize) -> bool {
        let word = self.dead_words.get(offset / 64);
        word.is_none_or(|word| word & (1 << (offset % 64)) == 0)
    }

    pub fn mark_dead(&mut self, offset: usize) {
        let words = Arc::make_mut(&mut self.dead_words);
        words.resize(words.len().max(offset / 64 + 1), 0);
        words[offset / 64] |= 1 << (offset % 64);
    }
}
