//! Delays the removal of rows from the indexes until no reader sees them as live.

use std::collections::VecDeque;
use std::sync::atomic::{Ordering, fence};
use std::sync::{Arc, Weak};

use crate::view::View;

pub(crate) enum IndexRemoval {
    Row {
        generation_id: u64,
        tenant_id: u32,
        row_number: u64,
    },
    Tenant {
        tenant_id: u32,
    },
}

impl IndexRemoval {
    fn apply_to_indexes(&self, view: &View) {
        for generation in &view.generations {
            match *self {
                Self::Row {
                    generation_id,
                    tenant_id,
                    row_number,
                } if generation_id == generation.metadata.id => {
                    generation.index.remove(tenant_id, row_number);
                }
                Self::Row { .. } => {}
                Self::Tenant { tenant_id } => generation.index.remove_tenant(tenant_id),
            }
        }
    }
}

/// Replaced views, oldest first, each with the rows that died between it and its successor.
#[derive(Default)]
pub(crate) struct RemovalQueue {
    batches: VecDeque<(Weak<View>, Vec<IndexRemoval>)>,
}

impl RemovalQueue {
    /// Must be called for every replaced view, because its readers also see rows that die later.
    pub fn retire_view(&mut self, replaced_view: Arc<View>, removals: Vec<IndexRemoval>) {
        self.batches
            .push_back((Arc::downgrade(&replaced_view), removals));
    }

    /// Removes the rows that no remaining view sees as live from the indexes of `current_view`.
    pub fn remove_unreachable_rows(&mut self, current_view: &View) {
        while let Some((_, removals)) = self
            .batches
            .pop_front_if(|(view, _)| view.strong_count() == 0)
        {
            // `strong_count` is a relaxed load. The fence orders the removals after the last read.
            fence(Ordering::Acquire);
            for removal in removals {
                removal.apply_to_indexes(current_view);
            }
        }
    }
}
