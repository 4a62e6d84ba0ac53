//! Runs the planner for each collection whose first shard this node leads.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use futures::future::join_all;
use raftvec_api::limits::MAX_RECENT_MOVE_COUNT;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    AddShardsRequest, CLUSTER_VERSION_2, ClusterStatus, Collection, Describe, Description, Error,
    Result, TenantMove, TenantMoveState, TenantPlacement, require_field,
};
use raftvec_client::Client;
use raftvec_resharding::{CollectionLoad, LoadForecast, MoveEligibility, Plan, TenantLoad};
use tokio::time::Instant;

use crate::proposals::list_led_shards;
use crate::{ClusterNode, ShardReplica};

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// The interval doubles up to this while nothing needs to change, because each round reads all shards.
const MAX_INTERVAL: Duration = Duration::from_secs(64);
/// A growing collection is planned before it has grown by its size divided by this. A tenant that
/// moves early in a bulk load has few rows to copy.
const GROWTH_DIVISOR: u64 = 64;
/// A tenant whose move has failed stays where it is for this long. The delay doubles with each further
/// failure. A tenant that is being loaded soon outgrows its shard.
const MIN_FAILURE_DELAY: Duration = Duration::from_secs(5);
const MAX_FAILURE_DELAY: Duration = Duration::from_mins(5);
/// A node receives no tenant above this share of the memory at which it refuses writes.
const MAX_MEMORY_SHARE: f64 = 0.85;

/// Losing it with a change of leader only makes the next round earlier.
struct Schedule {
    next_time: Instant,
    interval: Duration,
    /// The node count, the target, and the bit length of the first shard's item count. A change starts a round.
    trigger: (usize, u64, u32),
    /// When the last round described the collection, and its item count.
    last_size: Option<(Instant, u64)>,
    /// The greatest interval that the growth between the last two rounds allows.
    max_interval: Duration,
    /// For each tenant whose last ended move has failed.
    retries: HashMap<String, Retry>,
    forecast: LoadForecast,
}

/// When a tenant may move again after a failure.
#[derive(Clone, Copy)]
struct Retry {
    /// That of the failed move's last attempt.
    layout_version: u64,
    delay: Duration,
    due_time: Instant,
}

impl Retry {
    /// Returns the state that follows `previous`, once the tenant's move is seen to be `latest_move`.
    fn from_move(previous: Option<Self>, latest_move: &TenantMove) -> Option<Self> {
        let layout_version = latest_move.layout_version;
        let is_known = previous.is_some_and(|retry| retry.layout_version == layout_version);
        match latest_move.state() {
            TenantMoveState::Finished => None,
            TenantMoveState::Failed if !is_known => {
                let delay = previous.map_or(MIN_FAILURE_DELAY, |retry| 2 * retry.delay);
                let delay = delay.min(MAX_FAILURE_DELAY);
                Some(Self {
                    layout_version,
                    delay,
                    due_time: Instant::now() + delay,
                })
            }
            _ => previous,
        }
    }
}

impl Schedule {
    fn new(trigger: (usize, u64, u32)) -> Self {
        Self {
            next_time: Instant::now(),
            interval: MIN_INTERVAL,
            trigger,
            last_size: None,
            max_interval: MAX_INTERVAL,
            retries: HashMap::new(),
            forecast: LoadForecast::default(),
        }
    }

    fn record_item_count(&mut self, item_count: u64) {
        let previous = self.last_size.replace((Instant::now(), item_count));
        self.max_interval = match previous {
            Some((time, previous_count)) if item_count > previous_count => {
                let ratio =
                    (item_count / GROWTH_DIVISOR) as f64 / (item_count - previous_count) as f64;
                let interval_s = time.elapsed().as_secs_f64() * ratio;
                Duration::from_secs_f64(interval_s.min(MAX_INTERVAL.as_secs_f64()))
                    .max(MIN_INTERVAL)
            }
            _ => MAX_INTERVAL,
        };
    }
}

/// Runs until it is dropped.
pub async fn run_automation(cluster: ClusterNode, router: Client) {
    let mut schedules = HashMap::<String, Schedule>::new();
    loop {
        tokio::time::sleep(MIN_INTERVAL).await;
        let mut previous_schedules = std::mem::take(&mut schedules);
        let Ok(topology) = cluster.get_topology() else {
            continue;
        };
        if topology.get_cluster_version() < CLUSTER_VERSION_2 || cluster.is_balancing_paused() {
            continue;
        }
        for shard in list_led_shards(&cluster)
            .into_iter()
            // The item counts and layouts of quarantined tenants would mislead the planner.
            .filter(|shard| shard.shard_index == 0 && !shard.machine.shard.has_fences())
        {
            let mut collections = topology.collections.iter();
            let Some(collection) = collections.find(|known| known.uuid == shard.collection.uuid)
            else {
                continue;
            };
            let schedule = previous_schedules.remove(&collection.uuid);
            let round = Round {
                cluster: &cluster,
                router: &router,
                collection,
                node_count: topology.nodes.len(),
            };
            schedules.insert(
                collection.uuid.clone(),
                round.run_if_due(&shard, schedule).await,
            );
        }
    }
}

struct Round<'a> {
    cluster: &'a ClusterNode,
    router: &'a Client,
    collection: &'a Collection,
    node_count: usize,
}

impl Round<'_> {
    async fn run_if_due(&self, first_shard: &ShardReplica, schedule: Option<Schedule>) -> Schedule {
        let item_count = first_shard.machine.shard.get_item_count();
        let trigger = (
            self.node_count,
            self.get_target(),
            u64::BITS - item_count.leading_zeros(),
        );
        let mut schedule = schedule.unwrap_or_else(|| Schedule::new(trigger));
        let spec = self.collection.spec.clone().unwrap_or_default();
        let is_settled = self.get_target() == 0
            || self.node_count <= spec.replication_factor as usize
            || self.collection.shards.len() == 1
                && CollectionLoad::is_too_small(item_count, self.get_target());
        if is_settled || (schedule.trigger == trigger && Instant::now() < schedule.next_time) {
            return schedule;
        }
        schedule.interval = match self.apply_plan(&mut schedule).await {
            Ok(true) => Duration::ZERO,
            Ok(false) => (2 * schedule.interval).clamp(MIN_INTERVAL, schedule.max_interval),
            Err(error) => {
                tracing::info!(collection = ?spec.name, %error, "resharding is deferred");
                (2 * schedule.interval).clamp(MIN_INTERVAL, MAX_INTERVAL / 8)
            }
        };
        (schedule.trigger, schedule.next_time) = (trigger, Instant::now() + schedule.interval);
        schedule
    }

    fn get_target(&self) -> u64 {
        (self.collection.spec.as_ref()).map_or(0, |spec| spec.target_shard_item_count)
    }

    /// Returns whether the collection is changing.
    async fn apply_plan(&self, schedule: &mut Schedule) -> Result<bool> {
        let spec = require_field("spec", self.collection.spec.as_ref())?;
        let name = &spec.name;
        let session = self.router.open_session(name);
        let description = session.describe(Describe { list_tenants: true }).await?;
        let mut load = self.describe_load(&description, schedule)?;
        let elapsed = schedule.last_size.map(|(time, _)| time.elapsed());
        schedule.record_item_count(description.item_count);
        let expected_counts = (schedule.forecast).forecast_item_counts(
            &load,
            spec.shard_count,
            elapsed.unwrap_or_default(),
        );
        let create_plan = |load: CollectionLoad| match &expected_counts {
            Some(counts) => load.create_loading_plan(counts),
            None => load.create_plan(),
        };
        if create_plan(load.clone()) == Plan::Moves(Vec::new()) {
            let is_moving =
                |tenant: &TenantLoad| tenant.move_eligibility == MoveEligibility::Moving;
            // The end of a load permits further changes.
            let may_have_ended = elapsed.is_none() || schedule.forecast.is_paused();
            return Ok(may_have_ended || load.tenants.iter().any(is_moving));
        }
        // The status asks every node, so only a round that changes something reads it.
        let status = self.cluster.get_cluster_status().await?;
        load.full_shards = find_full_shards(&status, self.collection, expected_counts.is_some())?;
        load.node_count = status
            .nodes
            .iter()
            .filter(|node| node.reachable && !node.draining)
            .count();
        match create_plan(load) {
            Plan::AddShards(shard_count) => {
                tracing::info!(collection = ?name, shard_count, item_count = description.item_count, "adding shards");
                let collection = name.clone();
                self.cluster
                    .add_shards(AddShardsRequest {
                        collection,
                        shard_count,
                    })
                    .await?;
                Ok(true)
            }
            Plan::Moves(moves) => {
                let session = &session;
                let requests = moves.into_iter().map(|(tenant, request)| async move {
                    session
                        .with_tenant(tenant)
                        .write(Operation::MoveTenant(request), None)
                        .await
                });
                let responses: Result<Vec<_>> = join_all(requests).await.into_iter().collect();
                Ok(!responses?.is_empty())
            }
        }
    }

    fn describe_load(
        &self,
        description: &Description,
        schedule: &mut Schedule,
    ) -> Result<CollectionLoad> {
        let spec = require_field("spec", self.collection.spec.as_ref())?;
        let previous_retries = std::mem::take(&mut schedule.retries);
        let mut tenants = Vec::new();
        for (placement, item_count) in description.list_tenant_layouts(spec) {
            let TenantPlacement {
                tenant,
                layout,
                declared_shard_count,
                tenant_move,
            } = placement;
            let layout = layout.unwrap_or_default();
            let retry = (tenant_move.as_ref()).and_then(|latest| {
                Retry::from_move(previous_retries.get(&tenant).copied(), latest)
            });
            (schedule.retries).extend(retry.map(|retry| (tenant.clone(), retry)));
            let (move_eligibility, shard_indexes) = match tenant_move {
                Some(latest) if latest.is_running() => {
                    (MoveEligibility::Moving, latest.target_shard_indexes)
                }
                _ if layout.previous.len() >= MAX_RECENT_MOVE_COUNT => {
                    (MoveEligibility::Blocked, layout.shard_indexes)
                }
                latest => (
                    select_idle_move_eligibility(latest.as_ref(), retry),
                    layout.shard_indexes,
                ),
            };
            if shard_indexes
                .iter()
                .any(|&index| index as usize >= self.collection.shards.len())
            {
                return Err(Error::unavailable(
                    "this node has yet to learn of an added shard",
                ));
            }
            tenants.push(TenantLoad {
                min_shard_count: match spec.multi_tenant {
                    true => declared_shard_count as usize,
                    false => spec.shard_count as usize,
                },
                name: tenant,
                item_count,
                shard_indexes,
                layout_version: layout.version,
                move_eligibility,
            });
        }
        Ok(CollectionLoad {
            tenants,
            shard_count: self.collection.shards.len(),
            full_shards: BTreeSet::new(),
            node_count: self.node_count,
            replication_factor: spec.replication_factor as usize,
            target_item_count: self.get_target(),
        })
    }
}

/// Only the latest move is recorded. An operator's failed move may have replaced the record of a
/// finished one, so it pins the tenant too.
fn select_idle_move_eligibility(
    latest_move: Option<&TenantMove>,
    retry: Option<Retry>,
) -> MoveEligibility {
    match latest_move {
        _ if retry.is_some_and(|retry| Instant::now() < retry.due_time) => MoveEligibility::Blocked,
        Some(latest) if !latest.is_automatic => MoveEligibility::Pinned,
        _ => MoveEligibility::Free,
    }
}

/// Fails while a voter of the collection does not serve: its recovery needs the capacity more. During
/// a load, one that is catching up counts as serving, because the load itself makes followers lag.
fn find_full_shards(
    status: &ClusterStatus,
    collection: &Collection,
    is_loading: bool,
) -> Result<BTreeSet<u32>> {
    let name = &require_field("spec", collection.spec.as_ref())?.name;
    let nodes = status.nodes.iter();
    let nodes: HashMap<_, _> = nodes
        .filter_map(|status| Some((status.node.as_ref()?.id, status)))
        .collect();
    let mut full_shards = BTreeSet::new();
    for (shard_index, placement) in (0..).zip(&collection.shards) {
        for node_id in &placement.node_ids {
            let node = nodes.get(node_id).filter(|node| {
                (node.replicas.iter()).any(|replica| {
                    (&replica.collection, replica.shard_index) == (name, shard_index)
                        && (replica.phase == "serving"
                            || (is_loading && replica.phase == "catching_up"))
                })
            });
            let node = node.ok_or_else(|| {
                Error::unavailable(format!(
                    "shard {shard_index} does not serve on node {node_id}"
                ))
            })?;
            if (node.memory.as_ref()).is_some_and(|memory| {
                memory.used_bytes as f64 > MAX_MEMORY_SHARE * memory.growth_limit_bytes as f64
            }) {
                full_shards.insert(shard_index);
            }
        }
    }
    Ok(full_shards)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn interval_is_the_time_in_which_the_collection_grows_by_a_fixed_share() {
        let mut schedule = Schedule::new(Default::default());
        for (item_count, expected_interval_s) in
            [(0, 64), (63_000, 1), (64_000, 8), (64_001, 64), (10, 64)]
        {
            tokio::time::advance(Duration::from_secs(8)).await;
            schedule.record_item_count(item_count);
            assert_eq!(
                schedule.max_interval.as_secs(),
                expected_interval_s,
                "{item_count}"
            );
        }
    }

    fn create_failed_move(layout_version: u64, is_automatic: bool) -> TenantMove {
        TenantMove {
            layout_version,
            is_automatic,
            state: TenantMoveState::Failed.into(),
            ..TenantMove::default()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn failed_move_of_an_operator_leaves_the_tenant_pinned() {
        for (is_automatic, failure_age, expected) in [
            (false, Duration::ZERO, MoveEligibility::Blocked),
            (false, MIN_FAILURE_DELAY, MoveEligibility::Pinned),
            (true, MIN_FAILURE_DELAY, MoveEligibility::Free),
        ] {
            let latest = create_failed_move(1, is_automatic);
            let retry = Retry::from_move(None, &latest);
            tokio::time::advance(failure_age).await;
            assert_eq!(select_idle_move_eligibility(Some(&latest), retry), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn delay_after_a_failed_move_doubles_until_a_move_finishes() {
        let mut retry = None;
        for (layout_version, expected_delay_s) in (1..).zip([5, 10, 20, 40, 80, 160, 300, 300, 5]) {
            let (mut latest, start_time) =
                (create_failed_move(layout_version, true), Instant::now());
            loop {
                retry = Retry::from_move(retry, &latest);
                if select_idle_move_eligibility(Some(&latest), retry) == MoveEligibility::Free {
                    break;
                }
                tokio::time::advance(MIN_INTERVAL).await;
            }
            assert_eq!(start_time.elapsed().as_secs(), expected_delay_s);
            latest.set_state(match layout_version {
                8 => TenantMoveState::Finished,
                _ => TenantMoveState::Copying,
            });
            retry = Retry::from_move(retry, &latest);
        }
    }
}
