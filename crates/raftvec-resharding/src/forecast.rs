//! Estimates the size that each tenant will have at the end of a bulk load. See journal 1962.
//!
//! The load's end is unknown. The forecast takes it to be the size for which the collection was
//! created: its initial shards times the target. A tenant that is split by it has few rows to copy,
//! and no longer limits the load to the write rate of one shard.

use std::collections::HashMap;
use std::time::Duration;

use crate::{CollectionLoad, MoveEligibility};

/// A collection is being loaded while it grows by its size in less than this time.
const MAX_DOUBLING_TIME: Duration = Duration::from_mins(64);
/// A load continues through a pause of up to this long.
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// A smaller addition to an existing collection says nothing about its final size.
const MIN_GROWTH_FACTOR: u64 = 4;
/// A tenant below the target divided by this is not split early.
const MIN_SIZE_DIVISOR: u64 = 16;
/// A tenant grows *in proportion* to the collection if its shares of the items and of a round's growth
/// differ by at most this factor, and are at most [`MAX_PROPORTIONAL_SHARE`].
const MAX_SHARE_RATIO: f64 = 2.0;
const MAX_PROPORTIONAL_SHARE: f64 = 0.25;
/// A tenant that is loaded by itself can appear to be in proportion for one round, at its end.
const MIN_PROPORTIONAL_ROUND_COUNT: u32 = 2;
/// A tenant that grows faster than its share of the items, as when its shard has limited it and the
/// others are complete, is expected to add at most this multiple of its size.
const MAX_EXCESS_GROWTH: f64 = 2.0;
/// A tenant's share of the growth is a mean over about this long, because a round has few batches.
const GROWTH_WINDOW: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct TenantHistory {
    item_count: u64,
    growth_share: Option<f64>,
    proportional_round_count: u32,
}

/// Follows the sizes of one collection from round to round.
#[derive(Default)]
pub struct LoadForecast {
    /// The collection's item count in the last round.
    item_count: Option<u64>,
    /// The tenants that are large enough to be split early.
    histories: HashMap<String, TenantHistory>,
    /// The item count before the running load.
    initial_count: Option<u64>,
    pause: Duration,
}

impl LoadForecast {
    /// Returns whether the last round saw too little growth, but the load has not ended yet.
    pub fn is_paused(&self) -> bool {
        self.initial_count.is_some() && !self.pause.is_zero()
    }

    /// Takes the sizes `elapsed` after the last round. Returns each tenant's expected item count, or
    /// `None` if no load is running. The first round cannot tell, and expects no growth.
    pub fn forecast_item_counts(
        &mut self,
        collection: &CollectionLoad,
        initial_shard_count: u32,
        elapsed: Duration,
    ) -> Option<Vec<u64>> {
        let (tenants, target) = (&collection.tenants, collection.target_item_count);
        let item_count: u64 = tenants.iter().map(|tenant| tenant.item_count).sum();
        let previous_count = self.item_count.replace(item_count);
        let growth = previous_count.map_or(0, |count| item_count.saturating_sub(count)) as f64;
        if growth > item_count as f64 * elapsed.div_duration_f64(MAX_DOUBLING_TIME) {
            self.initial_count = self.initial_count.or(previous_count);
            self.pause = Duration::ZERO;
        } else {
            self.pause += elapsed;
            self.initial_count.take_if(|_| self.pause > MAX_PAUSE);
        }
        if previous_count.is_some() && self.initial_count.is_none() {
            self.histories.clear();
            return None;
        }
        let is_initial_load =
            (self.initial_count).is_some_and(|count| item_count >= count * MIN_GROWTH_FACTOR);
        if !is_initial_load || self.is_paused() {
            return Some(Vec::from_iter(
                tenants.iter().map(|tenant| tenant.item_count),
            ));
        }
        let expected_count = u64::from(initial_shard_count).saturating_mul(target);
        let remaining_count = expected_count.saturating_sub(item_count) as f64;
        // A split throttles its tenant and that tenant's clients, which distorts every share.
        let is_splitting = tenants.iter().any(|tenant| {
            tenant.move_eligibility == MoveEligibility::Moving && tenant.shard_indexes.len() > 1
        });
        let sample_weight = match is_splitting {
            true => 0.0,
            false => elapsed.div_duration_f64(elapsed + GROWTH_WINDOW),
        };
        let previous_histories = std::mem::take(&mut self.histories);
        let expected_counts = tenants.iter().map(|tenant| {
            let size = tenant.item_count as f64;
            let size_share = size / item_count as f64;
            let mut history = TenantHistory {
                item_count: tenant.item_count,
                growth_share: None,
                proportional_round_count: 0,
            };
            // It counts toward the size of its shard, but is not split for it.
            let mut added_count = (size_share * remaining_count).min(target as f64 - size);
            if let Some(previous) = previous_histories.get(&tenant.name) {
                let sample = tenant.item_count.saturating_sub(previous.item_count) as f64 / growth;
                let mean = previous.growth_share.unwrap_or(sample);
                let growth_share = mean + (sample - mean) * sample_weight;
                history.growth_share = Some(growth_share);
                let is_proportional = size_share.max(sample)
                    <= MAX_PROPORTIONAL_SHARE.min(MAX_SHARE_RATIO * size_share.min(sample));
                history.proportional_round_count =
                    previous.proportional_round_count + u32::from(is_proportional);
                if history.proportional_round_count >= MIN_PROPORTIONAL_ROUND_COUNT {
                    added_count = (size_share * remaining_count)
                        .max(MAX_EXCESS_GROWTH * size)
                        .min(growth_share.min(1.0) * remaining_count);
                }
            }
            if tenant.item_count >= target / MIN_SIZE_DIVISOR {
                self.histories.insert(tenant.name.clone(), history);
            }
            tenant.item_count + added_count.max(0.0) as u64
        });
        Some(expected_counts.collect())
    }
}
