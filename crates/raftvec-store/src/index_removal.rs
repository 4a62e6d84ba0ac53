//! Delays the removal of rows from the indexes until no reader sees them as live.

use std::collections::VecDeque;
use std::sync::atomic::{Ordering, fence};
use std::sync::{Arc, Weak};

use crate::index_appends::MAX_ROWS_PER_INDEX_CALL;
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
    /// Returns the tenant id, and the generation id unless the removal is from all generations.
    fn get_target(&self) -> (u32, Option<u64>) {
        match *self {
            Self::Row {
                tenant_id,
                generation_id,
                ..
            } => (tenant_id, Some(generation_id)),
            Self::Tenant { tenant_id } => (tenant_id, None),
        }
    }

    fn get_row_number(&self) -> Option<u64> {
        match *self {
            Self::Row { row_number, .. } => Some(row_number),
            Self::Tenant { .. } => None,
        }
    }
}

/// `removals` must not be empty, and must have one target.
fn apply_removals(removals: &[IndexRemoval], view: &View) {
    let (tenant_id, generation_id) = removals[0].get_target();
    let row_numbers = Vec::from_iter(removals.iter().filter_map(IndexRemoval::get_row_number));
    for generation in &view.generations {
        match generation_id {
            Some(id) if id == generation.metadata.id => {
                generation.index.remove_rows(tenant_id, &row_numbers);
            }
            Some(_) => {}
            None => generation.index.remove_tenant(tenant_id),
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
            let runs = removals.chunk_by(|left, right| left.get_target() == right.get_target());
            for batch in runs.flat_map(|run| run.chunks(MAX_ROWS_PER_INDEX_CALL)) {
                apply_removals(batch, current_view);
            }
        }
    }
}
