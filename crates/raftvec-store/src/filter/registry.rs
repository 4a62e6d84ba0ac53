//! The indexed fields of a shard, and the order in which they are maintained.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use hashbrown::HashMap;
use parking_lot::{Mutex, RwLock};
use raftvec_api::PayloadPath;
use raftvec_resources::get_memory_budget;

use super::block::Space;
use super::field::Field;
use super::maintenance::Refresh;

/// Approximate CPU time to find a row's payload and index one key of it.
const PARSE_DURATION: Duration = Duration::from_nanos(500);

/// The order in which maintenance serves fields.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// Reads are slow for lack of the index.
    Requested = 0,
    /// Waits until the vector indexes need no work.
    Background = 1,
}

/// Shared by all views of a shard.
#[derive(Default)]
pub(crate) struct PayloadIndexes {
    pub(super) fields: RwLock<HashMap<Space, Vec<Arc<Field>>>>,
    /// By [`Priority`].
    queues: [Mutex<VecDeque<Arc<Field>>>; 2],
    pub(super) last_refresh: Mutex<Option<Refresh>>,
    /// Rows that builds have parsed, once for each field.
    pub(super) parsed_row_count: AtomicU64,
    /// `parsed_row_count` at the capture of the last completed save.
    pub(super) saved_row_count: AtomicU64,
    /// Whether a declared key that has no field gets the one for strict filters.
    pub(super) expects_strict_keys: AtomicBool,
}

impl PayloadIndexes {
    /// Records the form of keys that filters are expected to have. It affects only speed.
    pub fn set_expected_form(&self, is_strict: bool) {
        // Every filtered read calls this, so it writes the shared cache line only for a change.
        if self.expects_strict_keys.load(Relaxed) != is_strict {
            self.expects_strict_keys.store(is_strict, Relaxed);
        }
    }

    /// Estimates the CPU time to repeat the builds that no snapshot holds.
    pub fn estimate_unsaved_duration(&self) -> Duration {
        let saved_count = self.saved_row_count.load(Relaxed);
        let parsed_count = self.parsed_row_count.load(Relaxed);
        PARSE_DURATION.mul_f64(parsed_count.saturating_sub(saved_count) as f64)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        let fields = self.fields.read();
        let sizes = fields
            .values()
            .flatten()
            .map(|field| field.get_memory_bytes());
        sizes.sum::<usize>() as u64
    }

    pub(super) fn find_field(&self, space: Space, path: &PayloadPath) -> Option<Arc<Field>> {
        find_by_path(self.fields.read().get(&space)?, path)
    }

    /// Adds the field unless it exists or `space` has `max_field_count` fields.
    pub(super) fn find_or_add_field(
        &self,
        space: Space,
        path: &PayloadPath,
        max_field_count: usize,
    ) -> Option<Arc<Field>> {
        self.find_field(space, path).or_else(|| {
            let mut spaces = self.fields.write();
            let fields = spaces.entry(space).or_default();
            // A declared key keeps its field, whose blocks are indexed once they fit.
            let has_memory =
                || max_field_count == usize::MAX || !get_memory_budget().get_status().is_full();
            if fields.len() < max_field_count
                && find_by_path(fields, path).is_none()
                && has_memory()
            {
                fields.push(Arc::new(Field::new(space, path.clone())));
            }
            find_by_path(fields, path)
        })
    }

    pub(super) fn schedule_field(&self, field: &Arc<Field>, priority: Priority) {
        if !field.is_scheduled[priority as usize].swap(true, SeqCst) {
            self.queues[priority as usize]
                .lock()
                .push_back(field.clone());
        }
    }

    pub(super) fn take_scheduled_field(
        &self,
        lowest_priority: Priority,
    ) -> Option<(Arc<Field>, Priority)> {
        [Priority::Requested, Priority::Background]
            .into_iter()
            .take(lowest_priority as usize + 1)
            .find_map(|priority| {
                let field = self.queues[priority as usize].lock().pop_front()?;
                field.is_scheduled[priority as usize].store(false, SeqCst);
                Some((field, priority))
            })
    }
}

fn find_by_path(fields: &[Arc<Field>], path: &PayloadPath) -> Option<Arc<Field>> {
    fields.iter().find(|field| field.path == *path).cloned()
}
