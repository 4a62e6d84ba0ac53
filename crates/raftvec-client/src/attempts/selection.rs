//! Chooses the replica for an attempt.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::NodeConnector;
use crate::replicas::admission_limits::RankedRead;
use crate::replicas::batching::{Dispatch, compute_max_delay};
use crate::replicas::replica::{Health, Replica, RequestClass};
use crate::routing::ShardState;

/// A read joins an open batch only if its replica is at most this much slower than the best one.
/// A batch that one shard has opened on a busy node would otherwise attract the reads of all shards.
const MAX_BATCH_LATENCY_EXCESS: Duration = Duration::from_millis(1);

/// Which replicas may take a request.
#[derive(Clone, Copy)]
pub(crate) struct Destination {
    /// Only the leader takes a write. Any replica takes a read.
    pub class: RequestClass,
    /// Restricts the call to a single attempt on this node.
    pub node_id: Option<u64>,
    /// Has the view that a read needs, so it gets the first attempt unless it is silent.
    pub preferred_node_id: Option<u64>,
}

impl Destination {
    pub fn is_write(self) -> bool {
        self.class == RequestClass::Write
    }

    fn allows_node(self, node_id: u64) -> bool {
        self.node_id.is_none_or(|id| id == node_id)
    }

    pub fn is_unrestricted_lookup(self) -> bool {
        self.node_id.is_none() && self.class.is_lookup()
    }
}

impl ShardState {
    /// Returns the best of the replicas for `destination` whose node id `is_candidate` accepts.
    pub fn choose_replica(
        &self,
        destination: Destination,
        read: Option<RankedRead<'_>>,
        is_candidate: impl Fn(u64) -> bool,
    ) -> Option<Arc<Replica>> {
        let replicas = self.replicas.load();
        let candidates = replicas.iter().filter(|replica| {
            let node_id = replica.get_node_id();
            destination.allows_node(node_id) && is_candidate(node_id)
        });
        let replica = if destination.is_write() {
            let leader_node_id = *self.leader_node_id.lock();
            let is_leader = |replica: &Replica| Some(replica.get_node_id()) == leader_node_id;
            candidates
                .filter(|replica| replica.is_voter || is_leader(replica))
                .min_by_key(|replica| (!is_leader(replica), replica.get_health()))
        } else {
            candidates.min_by_key(|replica| {
                let load = replica.estimate_load(destination.class);
                let is_refused = !replica.admits(read);
                let health = replica.get_health();
                let is_preferred = destination.preferred_node_id == Some(replica.get_node_id());
                (
                    !is_preferred || health == Health::Silent,
                    health,
                    is_refused,
                    load,
                    rand::random::<u32>(),
                )
            })
        };
        replica.cloned()
    }

    /// Adds the first attempt of a call to a batch, if its class and the shard's latency allow that.
    ///
    /// So does a lookup for one node. Sent at once, it would take that node's open batch along, and the
    /// shorter latency would attract further reads to the node. See journal/2280-the-returned-node.md.
    pub fn join_batch(
        &self,
        destination: Destination,
        read: Option<RankedRead<'_>>,
        connector: &dyn NodeConnector,
        now: Instant,
    ) -> Option<Dispatch> {
        if !destination.class.is_lookup() {
            return None;
        }
        let mean_latency = self.hedge_policies[destination.class as usize]
            .delay
            .get_mean();
        let max_delay = compute_max_delay(mean_latency)?;
        let send_times = now..now + max_delay;
        let join_open_batch = |replica: &Arc<Replica>| {
            Some((
                replica.clone(),
                replica.host.batcher.join_batch(&send_times)?,
            ))
        };
        let best_replica = self.choose_replica(destination, read, |_| true)?;
        let max_latency =
            best_replica.estimate_latency(destination.class) + MAX_BATCH_LATENCY_EXCESS;
        let open_batch = || {
            let mut send_time = now;
            if self.has_lookups_in_flight() {
                let host = &best_replica.host;
                send_time += connector.get_batch_delay(&host.node).min(max_delay);
                host.batcher.open_batch(send_time);
            }
            (best_replica, send_time)
        };
        let (replica, send_time) = (self.replicas.load().iter())
            .filter(|replica| destination.allows_node(replica.get_node_id()))
            .filter(|replica| {
                (destination.preferred_node_id).is_none_or(|id| id == replica.get_node_id())
            })
            .filter(|replica| replica.get_health() == Health::Healthy && replica.admits(read))
            .filter(|replica| replica.estimate_latency(destination.class) <= max_latency)
            .find_map(join_open_batch)
            .unwrap_or_else(open_batch);
        Some(Dispatch {
            replica,
            send_time: (send_time > now).then_some(send_time),
            is_hedge: false,
            is_delayed: false,
        })
    }

    fn has_lookups_in_flight(&self) -> bool {
        (self.replicas.load().iter()).any(|replica| replica.host.count_lookups() > 0)
    }
}
