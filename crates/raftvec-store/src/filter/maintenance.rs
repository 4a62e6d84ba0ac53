//! Decides which fields are indexed, and builds their indexes one block at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use raftvec_api::{CLUSTER_VERSION_4, Conversion, PayloadFieldType, PayloadPath};

use super::block::Space;
use super::field::Field;
use super::registry::{PayloadIndexes, Priority};
use crate::view::{IndexedKeys, View};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps refreshes to about a hundredth of a core on a shard with very many tenants.
const REFRESH_INTERVAL_PER_TENANT: Duration = Duration::from_micros(200);
/// A refresh and the check of a field take about 10 µs. Reads request their updates meanwhile.
const REFRESH_INTERVAL_PER_FIELD: Duration = Duration::from_millis(20);
/// Bounds how long the indexes of a deleted tenant or generation keep their memory.
const MAX_FIELD_INTERVAL: Duration = Duration::from_secs(30);
/// An undeclared field is dropped after this long without a read.
const MAX_IDLE_SECONDS: u32 = 3_600;
/// A smaller tenant's slots are indexed only once a query needs them.
const MIN_EAGER_ITEM_COUNT: u64 = 256;

/// The last pass over all fields.
pub(super) struct Refresh {
    time: Instant,
    interval: Duration,
    swept_index: u64,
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
        if last_refresh.as_ref().is_some_and(|refresh| {
            refresh.time.elapsed() < refresh.interval
                && refresh.swept_index == view.purge.swept_index
                && refresh.indexed_keys == view.indexed_keys
        }) {
            return;
        }
        let previous = last_refresh.take();
        let previous_keys = previous
            .as_ref()
            .map(|refresh| parse_keys(&refresh.indexed_keys, refresh.format_version));
        let elapsed_seconds =
            (previous.as_ref()).map_or(0, |refresh| refresh.time.elapsed().as_secs());
        let elapsed_seconds = elapsed_seconds.clamp(1, MAX_IDLE_SECONDS.into()) as u32;
        self.update_fields(view, &previous_keys.unwrap_or_default(), elapsed_seconds);
        let has_changed =
            previous.is_none_or(|refresh| refresh.applied_index != view.applied_index);
        let mut field_interval = Duration::ZERO;
        for field in self.fields.read().values().flatten() {
            field_interval += REFRESH_INTERVAL_PER_FIELD;
            if has_changed {
                self.schedule_field(field, Priority::Background);
            }
        }
        *last_refresh = Some(Refresh {
            time: Instant::now(),
            interval: (field_interval.clamp(MIN_REFRESH_INTERVAL, MAX_FIELD_INTERVAL))
                .max(REFRESH_INTERVAL_PER_TENANT * view.tenants.len() as u32),
            swept_index: view.purge.swept_index,
            applied_index: view.applied_index,
            indexed_keys: view.indexed_keys.clone(),
            format_version: view.format_version,
        });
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

    fn update_fields(&self, view: &View, previous_keys: &[DeclaredKey], elapsed_seconds: u32) {
        let (keys, spaces) = (
            parse_keys(&view.indexed_keys, view.format_version),
            list_spaces(view),
        );
        self.fields.write().retain(|space, fields| {
            let declared_paths =
                Vec::from_iter(keys.iter().filter_map(|key| key.find_used_path(fields)));
            fields.retain(|field| {
                let is_in = |keys: &[DeclaredKey]| keys.iter().any(|key| key.has_path(&field.path));
                let idle_seconds = field.idle_seconds.load(Relaxed);
                (field.idle_seconds).store(idle_seconds.saturating_add(elapsed_seconds), Relaxed);
                declared_paths.contains(&&field.path)
                    || (is_in(&keys) || !is_in(previous_keys)) && idle_seconds < MAX_IDLE_SECONDS
            });
            spaces.contains_key(space) && !fields.is_empty()
        });
        let is_strict = self.expects_strict_keys.load(Relaxed);
        for (space, _) in spaces.into_iter().filter(|&(_, is_eager)| is_eager) {
            for DeclaredKey(paths) in &keys {
                if paths
                    .iter()
                    .all(|path| self.find_field(space, path).is_none())
                {
                    self.find_or_add_field(space, &paths[usize::from(is_strict)], usize::MAX);
                }
            }
        }
    }
}

/// The paths that a declared key has in ordinary and in strict filters. Each has a field of its own,
/// so only the one that reads use is kept.
struct DeclaredKey([PayloadPath; 2]);

impl DeclaredKey {
    fn has_path(&self, path: &PayloadPath) -> bool {
        self.0.contains(path)
    }

    /// Returns the path of the key's most recently used field among `fields`.
    fn find_used_path(&self, fields: &[Arc<Field>]) -> Option<&PayloadPath> {
        let field = (fields.iter().filter(|field| self.has_path(&field.path)))
            .min_by_key(|field| field.idle_seconds.load(Relaxed))?;
        self.0.iter().find(|path| **path == field.path)
    }
}

/// Returns whether `path` is either form of a declared key.
pub(super) fn is_declared_path(view: &View, path: &PayloadPath) -> bool {
    let keys = parse_keys(&view.indexed_keys, view.format_version);
    keys.iter().any(|key| key.has_path(path))
}

/// Keys are validated before they enter the log, so there is no error to report.
fn parse_keys(keys: &IndexedKeys, format_version: u32) -> Vec<DeclaredKey> {
    // Release 0.3.0 cannot load the index of a strict path or of UUIDs.
    let is_version_4 = format_version >= CLUSTER_VERSION_4;
    let keys = keys.iter().filter_map(|(key, &field_type)| {
        let parse_path = |is_strict| {
            let path = PayloadPath::parse_as(key, is_strict).ok()?;
            Some(match PayloadFieldType::try_from(field_type) {
                Ok(PayloadFieldType::Datetime) => {
                    path.with_conversion(Conversion::for_datetimes(format_version))
                }
                Ok(PayloadFieldType::Uuid) if is_version_4 => {
                    path.with_conversion(Conversion::Uuid)
                }
                _ => path,
            })
        };
        Some(DeclaredKey([parse_path(false)?, parse_path(is_version_4)?]))
    });
    keys.collect()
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
