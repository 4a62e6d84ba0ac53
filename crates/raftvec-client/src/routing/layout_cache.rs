//! The tenant layouts that a router has learned.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use raftvec_api::sharding::{MIN_MOVED_LAYOUT_VERSION, get_initial_layout};
use raftvec_api::{CollectionSpec, Error, Result, TenantLayout};
use raftvec_mutation::{Mutation, is_enabled};
use tokio::time::Instant;

/// A layout is retired before a router learns of its successor. This long afterwards, its shards
/// have kept each of their results for the 15 minutes in which a caller may retry.
const PREVIOUS_LAYOUT_RETENTION: Duration = Duration::from_mins(16);
/// One jump of the clock adds at most this to a layout's age, as it does to that of a shard's results.
const MAX_AGE_STEP: Duration = Duration::from_mins(1);

struct CachedLayout {
    current: TenantLayout,
    /// Oldest first.
    previous: Vec<TenantLayout>,
    /// A lower bound on the time since the insertion, and when it was computed.
    age: Mutex<(Duration, Instant)>,
}

impl CachedLayout {
    fn advance_age(&self) -> Duration {
        let (age, time) = &mut *self.age.lock();
        let previous_time = std::mem::replace(time, Instant::now());
        *age += (*time - previous_time).min(MAX_AGE_STEP);
        *age
    }
}

#[derive(Default)]
struct CacheState {
    /// The greatest [`Error::layout_epoch`] in any response.
    epoch: u64,
    by_tenant: HashMap<String, CachedLayout>,
}

#[derive(Default)]
pub(crate) struct LayoutCache(RwLock<CacheState>);

impl LayoutCache {
    /// A request must read the epoch before its layouts.
    pub fn get_epoch(&self) -> u64 {
        self.0.read().epoch
    }

    /// Discards all layouts if `epoch` is new, because its override may have lost any of them.
    pub fn raise_epoch(&self, epoch: u64) {
        let mut state = self.0.write();
        if epoch > state.epoch {
            state.epoch = epoch;
            state.by_tenant.clear();
        }
    }

    /// Returns the newest known layout, which has version 0 if no shard has reported one.
    pub fn get_current(&self, spec: &CollectionSpec, tenant: &str) -> TenantLayout {
        let layouts = &self.0.read().by_tenant;
        let cached = layouts.get(tenant).map(|entry| entry.current.clone());
        cached.unwrap_or_else(|| get_initial_layout(spec, tenant))
    }

    /// Returns the oldest retired layout that `may_hold_result` accepts and whose results have not
    /// expired, or else the current one, and whether it is retired.
    ///
    /// Both come from one cache entry. An insertion between two lookups would skip a layout.
    pub fn select_next(
        &self,
        spec: &CollectionSpec,
        tenant: &str,
        may_hold_result: impl Fn(&TenantLayout) -> bool,
    ) -> (TenantLayout, bool) {
        let layouts = &self.0.read().by_tenant;
        let Some(entry) = layouts.get(tenant) else {
            return (get_initial_layout(spec, tenant), false);
        };
        let retired = entry.previous.iter().find(|layout| may_hold_result(layout));
        let retired = retired.filter(|_| {
            entry.advance_age() < PREVIOUS_LAYOUT_RETENTION
                && !is_enabled(Mutation::SkipPreviousLayout)
        });
        (retired.unwrap_or(&entry.current).clone(), retired.is_some())
    }

    /// Stores `layout` unless a version at least as new is known, or the request that returned it
    /// began in an earlier epoch.
    pub fn insert(
        &self,
        spec: &CollectionSpec,
        tenant: &str,
        routed_epoch: u64,
        mut layout: TenantLayout,
    ) {
        let mut state = self.0.write();
        if routed_epoch < state.epoch {
            return;
        }
        let layouts = &mut state.by_tenant;
        if layouts
            .get(tenant)
            .is_none_or(|known| known.current.version < layout.version)
        {
            let mut previous = std::mem::take(&mut layout.previous);
            // No shard lists the layout that a declaration has retired.
            let oldest_version = previous.first().unwrap_or(&layout).version;
            if (1..MIN_MOVED_LAYOUT_VERSION).contains(&oldest_version) {
                previous.insert(0, get_initial_layout(spec, tenant));
            }
            let entry = CachedLayout {
                previous,
                current: layout,
                age: Mutex::new((Duration::ZERO, Instant::now())),
            };
            layouts.insert(tenant.to_owned(), entry);
        }
    }

    /// Stores the layout in a `STALE_LAYOUT` error. It fails if that corrects nothing.
    pub fn insert_correction(
        &self,
        spec: &CollectionSpec,
        tenant: &str,
        routed_version: u64,
        error: &Error,
    ) -> Result<()> {
        let layout = error
            .layout
            .as_deref()
            .filter(|layout| layout.version > routed_version && !layout.shard_indexes.is_empty());
        let layout = layout.ok_or_else(|| Error::unavailable(error.message.clone()))?;
        self.insert(spec, tenant, error.layout_epoch, layout.clone());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_layout(move_count: u64) -> TenantLayout {
        TenantLayout {
            version: MIN_MOVED_LAYOUT_VERSION + move_count,
            previous: (0..move_count).map(build_layout).collect(),
            ..TenantLayout::default()
        }
    }

    #[test]
    fn response_from_before_an_override_is_not_cached() {
        let (cache, spec) = (LayoutCache::default(), CollectionSpec::default());
        cache.raise_epoch(1);
        cache.insert(&spec, "acme", 1, build_layout(1));
        cache.insert(&spec, "acme", 0, build_layout(2));
        let version = cache.get_current(&spec, "acme").version;
        assert_eq!(version, build_layout(1).version);
    }

    #[test]
    fn insertion_during_a_selection_skips_no_layout() {
        let (cache, spec) = (LayoutCache::default(), CollectionSpec::default());
        cache.insert(&spec, "acme", 0, build_layout(1));
        let (layout, _) = std::thread::scope(|scope| {
            cache.select_next(&spec, "acme", |_| {
                let insertion = scope.spawn(|| cache.insert(&spec, "acme", 0, build_layout(2)));
                // A waiting writer excludes new readers, so it precedes any second lookup.
                while cache.0.try_read().is_some() && !insertion.is_finished() {
                    std::thread::yield_now();
                }
                false
            })
        });
        assert_eq!(layout.version, build_layout(1).version);
        assert_eq!(
            cache.get_current(&spec, "acme").version,
            build_layout(2).version
        );
    }
}
