//! Groups the hits of a query by a payload key. See journal/236-grouped-and-multi-tenant-queries.md.
//!
//! Each round reads the best hits that can still change the result, so with exact searches the
//! result is exact. A round finds all groups, fills one, or is the last.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use raftvec_api::limits::MAX_K;
use raftvec_api::{
    Error, ErrorCode, Filter, MatchValue, Metric, PayloadPath, PayloadValue, Result,
};
use raftvec_auth::Caller;

use crate::hit_memory::HitMemory;
use crate::hit_source::{HitSource, RankedHits, TenantHit};

const DEFAULT_GROUP_SIZE: u32 = 3;
/// The first round reads this many hits for each one of the result.
const OVERSAMPLING_FACTOR: u32 = 2;
/// For each later round of a query with prefetches.
const PREFETCH_GROWTH_FACTOR: usize = 4;
/// Each later round lists the ids of these hits in its filter.
const MAX_SKIPPED_HIT_COUNT: usize = 5_000;
/// A group's id is in the group, in the index of groups, in the next condition and in its encoding.
const COPIES_PER_GROUP_ID: usize = 4;

/// The payload value that the hits of a group share.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum GroupId {
    /// A string.
    Text(String),
    /// An integer.
    Integer(i64),
}

/// The best hits with one payload value.
#[derive(Clone)]
pub struct Group {
    /// That value.
    pub id: GroupId,
    /// Best first.
    pub hits: Vec<TenantHit>,
}

/// How a search groups its hits.
#[derive(Clone)]
pub struct Grouping {
    key: String,
    path: PayloadPath,
    group_count: usize,
    group_size: usize,
    /// In order of discovery.
    groups: Vec<Group>,
    indexes_by_id: HashMap<GroupId, usize>,
}

impl Grouping {
    /// Asks for `group_count` groups by the payload values at `key`.
    pub fn new(key: String, group_count: u32, group_size: Option<NonZeroU32>) -> Result<Self> {
        let group_size = group_size.map_or(DEFAULT_GROUP_SIZE, NonZeroU32::get);
        if group_count.saturating_mul(group_size) as usize > MAX_K {
            return Err(Error::invalid_argument(format!(
                "limit {group_count} times group_size {group_size} exceeds {MAX_K}"
            )));
        }
        Ok(Self {
            path: PayloadPath::parse_as(&key, true)
                .map_err(|error| error.add_context("group_by"))?,
            key,
            group_count: group_count as usize,
            group_size: group_size as usize,
            groups: Vec::new(),
            indexes_by_id: HashMap::new(),
        })
    }

    /// Returns the groups in the order of their best hits.
    pub(crate) async fn collect_groups(
        mut self,
        caller: &Caller,
        source: &mut HitSource,
    ) -> Result<Vec<Group>> {
        source.context.pin_views();
        let deadline = source.context.get_deadline();
        // The response selects the requested parts again.
        source.projection.include_payload_path(&self.path);
        let result_count = (self.group_count * self.group_size) as u32;
        // A missed hit can lose a whole group.
        source.min_kept_count = Some(self.group_count as u32);
        if source.has_prefetch() {
            return self.collect_ranked_groups(caller, source, deadline).await;
        }
        let first_count = (result_count * OVERSAMPLING_FACTOR).min(MAX_K as u32);
        let mut count = first_count;
        let (mut condition, mut memory) = (None, HitMemory::default());
        loop {
            let RankedHits { hits, metric, .. } =
                source.find_hits(count, condition.as_ref()).await?;
            for hit in &hits {
                // A condition can match a hit that is in no group, as with another spelling of a UUID.
                let membership = self.add_hit(hit, &mut memory)?;
                if membership.is_none_or(|is_member| !is_member && condition.is_some()) {
                    let id = hit.get_id().cloned().unwrap_or_default();
                    source.excluded_ids.push((hit.tenant_index, id));
                }
            }
            condition = self.build_next_condition().map(Filter::with_strict_keys);
            if condition.is_none() || hits.len() < count as usize {
                return Ok(self.into_sorted_groups(metric));
            }
            drop(hits);
            if source.excluded_ids.len() > MAX_SKIPPED_HIT_COUNT {
                return Err(Error::invalid_argument(format!(
                    "group_by: more than {MAX_SKIPPED_HIT_COUNT} hits have a value at {:?} that is neither a string nor an integer",
                    self.key
                )));
            }
            // Groups are still missing if a few large ones took the hits, so reading more saves rounds.
            count = if self.groups.len() < self.group_count {
                (2 * count).min(MAX_K as u32)
            } else {
                first_count
            };
            wait_for_queries(caller, source.tenants.len(), deadline).await?;
        }
    }

    /// A narrower filter would change the scores of a fusion. Each round therefore raises the limits
    /// of the prefetches instead. It only adds missing groups and fills short ones, because its new
    /// candidates are outside the request's prefetches, and can have any score. A round that adds no
    /// hit is not the last, because a rescoring or a threshold may have dropped its new candidates.
    async fn collect_ranked_groups(
        mut self,
        caller: &Caller,
        source: &mut HitSource,
        deadline: Instant,
    ) -> Result<Vec<Group>> {
        source.raise_prefetch_limits(self.group_size);
        let mut memory = HitMemory::default();
        loop {
            let RankedHits { hits, metric, .. } = source.find_hits(MAX_K as u32, None).await?;
            for hit in &hits {
                self.add_hit(hit, &mut memory)?;
            }
            if self.build_next_condition().is_none()
                || hits.len() == MAX_K
                || !source.raise_prefetch_limits(PREFETCH_GROWTH_FACTOR)
            {
                return Ok(self.into_sorted_groups(metric));
            }
            drop(hits);
            wait_for_queries(caller, source.tenants.len(), deadline).await?;
        }
    }

    /// Returns whether the hit has the id of a listed group, or `None` if it has a value that cannot
    /// be an id. As in Qdrant, it then joins no group.
    fn add_hit(&mut self, hit: &TenantHit, memory: &mut HitMemory) -> Result<Option<bool>> {
        let payload = hit.hit.item.as_ref().map_or(&[][..], |item| &item.payload);
        let mut ids = Vec::new();
        self.path
            .visit_values(payload, |value| ids.push(convert_value(value)));
        let Some(ids) = ids.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        // The hit's groups share the payload and the dense values of `detached_hit`.
        let (mut is_member, mut detached_hit) = (false, None);
        for id in ids {
            if self.groups.len() < self.group_count && !self.indexes_by_id.contains_key(&id) {
                if let GroupId::Text(text) = &id {
                    memory.add_bytes(COPIES_PER_GROUP_ID * text.len())?;
                }
                self.indexes_by_id.insert(id.clone(), self.groups.len());
                self.groups.push(Group {
                    id: id.clone(),
                    hits: Vec::new(),
                });
            }
            let Some(&index) = self.indexes_by_id.get(&id) else {
                continue;
            };
            is_member = true;
            let hits = &mut self.groups[index].hits;
            let is_same = |other: &TenantHit| {
                other.tenant_index == hit.tenant_index && other.get_id() == hit.get_id()
            };
            if hits.len() < self.group_size && !hits.iter().any(is_same) {
                if detached_hit.is_none() {
                    memory.add_bytes(hit.hit.estimate_memory_bytes())?;
                    detached_hit.insert(hit.clone()).detach_buffers();
                }
                memory.add_clone(hit.hit.item.as_ref())?;
                hits.extend(detached_hit.clone());
            }
        }
        Ok(Some(is_member))
    }

    /// Returns the condition on the hits that can still change the result, unless it is complete.
    fn build_next_condition(&self) -> Option<Filter> {
        let list_ids = |is_full: bool| {
            let groups = self.groups.iter();
            let groups = groups.filter(|group| (group.hits.len() == self.group_size) == is_full);
            Vec::from_iter(groups.map(|group| match &group.id {
                GroupId::Text(text) => MatchValue::from(text.as_str()),
                GroupId::Integer(integer) => MatchValue::from(*integer),
            }))
        };
        if self.groups.len() < self.group_count {
            // On a UUID key, a list of only UUIDs would match only other UUIDs. A boolean is no id.
            let ids = list_ids(true).into_iter().chain([MatchValue::from(true)]);
            return Some(Filter::match_except(&self.key, ids));
        }
        let ids = Some(list_ids(false)).filter(|ids| !ids.is_empty())?;
        Some(Filter::match_any(&self.key, ids))
    }

    /// A later round can find a hit that an approximate search missed.
    fn into_sorted_groups(mut self, metric: Option<Metric>) -> Vec<Group> {
        for group in &mut self.groups {
            group
                .hits
                .sort_by(|left, right| left.compare_rank(right, metric));
        }
        self.groups
            .sort_by(|left, right| left.hits[0].compare_rank(&right.hits[0], metric));
        self.groups
    }
}

/// Counts further queries of a request that has started. It waits for the rate limit, because a
/// retry would repeat the earlier queries and fail at the same point.
async fn wait_for_queries(caller: &Caller, query_count: usize, deadline: Instant) -> Result<()> {
    const POLL_INTERVAL: Duration = Duration::from_millis(20);
    loop {
        let result = caller.count_queries(query_count, 0);
        let is_limited = matches!(&result, Err(error) if error.code() == ErrorCode::Overloaded);
        if !is_limited || Instant::now() + 2 * POLL_INTERVAL > deadline {
            return result;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns `None` for a value that is neither a string nor a signed 64-bit integer.
fn convert_value(value: PayloadValue<&str>) -> Option<GroupId> {
    match value {
        PayloadValue::Text(text) => Some(GroupId::Text(text.to_owned())),
        // A match condition cannot name a greater one.
        PayloadValue::Number(number) => number.to_integer()?.try_into().ok().map(GroupId::Integer),
        _ => None,
    }
}
