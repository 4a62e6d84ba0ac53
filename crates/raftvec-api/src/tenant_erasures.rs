//! Combines the shards' records of when a tenant last had no items (journal 3408).

use std::collections::BTreeMap;

use crate::TenantErasures;

impl TenantErasures {
    /// Combines the records of the shards of one layout. A shard without a record has had no erasure.
    pub fn merge_shards<'a>(shards: impl IntoIterator<Item = Option<&'a Self>>) -> Self {
        let (mut merged, mut is_complete) = (Self::default(), true);
        for shard in shards {
            is_complete &= shard.is_some_and(|shard| !shard.current.is_empty());
            if let Some(shard) = shard {
                merged.current.extend(&shard.current);
                if merged.earlier.is_empty() {
                    merged.earlier.clone_from(&shard.earlier);
                }
            }
        }
        if !is_complete {
            merged.current.clear();
        }
        merged
    }

    /// Returns the last erasure, which is empty if there was none.
    pub fn into_last(self) -> BTreeMap<u32, u64> {
        match self.current.is_empty() {
            true => self.earlier,
            false => self.current,
        }
    }

    /// Returns `None` if there was no erasure, which keeps messages and stored states small.
    pub fn omit_if_empty(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }
}
