//! Decides which fields are indexed, and builds their indexes one block at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use raftvec_api::{Conversion, PayloadFieldType, PayloadPath};

use super::block::Space;
use super::registry::{PayloadIndexes, Priority};
use crate::view::{IndexedKeys, View};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps refreshes to about a hundredth of a core on a shard with very many tenants.
const REFRESH_INTERVAL_PER_TENANT: Duration = Duration::from_micros(200);
/// An undeclared field is dropped after this many refreshes without a read: an hour or more.
const MAX_IDLE_REFRESH_COUNT: u32 = 3_600;
/// A smaller tenant's slots are indexed only once a query needs them.
const MIN_EAGER_ITEM_COUNT: u64 = 256;

/// The last pass over all fields.
pub(super) struct Refresh {
    time: Instant,
    applied_index: u64,
    indexed_keys: IndexedKeys,
    format_version: u32,
}

impl PayloadIndexes {
    /// If a refresh is due, adds the declared fields, drops the obsolete ones, and schedules the rest.
    pub fn refresh_fields(&self, view: &View) {
        let Some(mut last_refresh) = self.last_refresh.try_lock() else {
            return;
        };
        let interval =
            MIN_REFRESH_INTERVAL.max(REFRESH_INTERVAL_PER_TENANT * view.tenants.len() as u32);
        if last_refresh.as_ref().is_some_and(|refresh| {
            refresh.time.elapsed() < interval
                && Arc::ptr_eq(&refresh.indexed_keys, &view.indexed_keys)
        }) {
            return;
        }
        let previous = last_refresh.replace(Refresh {
            time: Instant::now(),
            applied_index: view.applied_index,
            indexed_keys: view.indexed_keys.clone(),
            format_version: view.format_version,
        });
        let previous_paths = previous
            .as_ref()
            .map(|refresh| parse_keys(&refresh.indexed_keys, refresh.format_version));
        self.update_fields(view, &previous_paths.unwrap_or_default());
        if previous.is_none_or(|refresh| refresh.applied_index != view.applied_index) {
            for field in self.fields.read().values().flatten() {
                self.schedule_field(field, Priority::Background);
            }
        }
    }

    /// Indexes one block, and returns whether any needed it. `load_view` returns the newest view.
    pub fn index_next_block(
        &self,
        lowest_priority: Priority,
        load_view: impl FnOnce() -> View,
    ) -> bool {
        let view = std::cell::LazyCell::new(load_view);
        while let Some((field, priority)) = self.take_scheduled_field(lowest_priority) {
            let blocks = field.space.list_blocks(&view);
            let Some(claim) = field.claim_block(&blocks) else {
                field.drop_obsolete_indexes(&blocks, view.applied_index);
                continue;
            };
            // Other threads take the remaining blocks meanwhile.
            self.schedule_field(&field, priority);
            field.index_claimed_block(claim);
            return true;
        }
        false
    }

    fn update_fields(&self, view: &View, previous_paths: &[PayloadPath]) {
        let (paths, spaces) = (
            parse_keys(&view.indexed_keys, view.format_version),
            list_spaces(view),
        );
        self.fields.write().retain(|space, fields| {
            fields.retain(|field| {
                paths.contains(&field.path)
                    || !previous_paths.contains(&field.path)
                        && field.idle_refresh_count.fetch_add(1, Relaxed) < MAX_IDLE_REFRESH_COUNT
            });
            spaces.contains_key(space) && !fields.is_empty()
        });
        for (space, _) in spaces.into_iter().filter(|&(_, is_eager)| is_eager) {
            for path in &paths {
                self.find_or_add_field(space, path, usize::MAX);
            }
        }
    }
}

/// Keys are validated before they enter the log, so there is no error to report.
fn parse_keys(keys: &IndexedKeys, format_version: u32) -> Vec<PayloadPath> {
    let paths = keys.iter().filter_map(|(key, &field_type)| {
        let path = PayloadPath::parse(key).ok()?;
        Some(if field_type == i32::from(PayloadFieldType::Datetime) {
            path.with_conversion(Conversion::for_datetimes(format_version))
        } else {
            path
        })
    });
    paths.collect()
}

/// Returns all spaces, each with whether its declared keys are indexed before a read needs them.
fn list_spaces(view: &View) -> HashMap<Space, bool> {
    let mut spaces = HashMap::from([(Space::Items, true)]);
    for generation in &view.generations {
        spaces.extend(view.tenants.values().map(|tenant| {
            let space = Space::Slots {
                generation_id: generation.metadata.id,
                tenant_id: tenant.id,
            };
            (space, tenant.item_count >= MIN_EAGER_ITEM_COUNT)
        }));
    }
    spaces
}
