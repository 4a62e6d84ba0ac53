//! Decides whether a node can hold one more replica.
//!
//! Memory is accounted by placement, not by current use. The kernel reports mapped files as
//! available, and a replica that is still downloading or restarting does not use its share yet.

use std::collections::BTreeMap;

use raftvec_replication::NodeId;

use super::{Observations, Planner};
use crate::catalog::{CATALOG_GROUP_ID, Group};

/// The memory that a replica needs, relative to the bytes that it keeps there: it also has lookup
/// tables and buffers.
const MEMORY_PERCENT: u64 = 125;
/// The same relative to its size, for a replica that has not reported those bytes.
const UNMEASURED_MEMORY_PERCENT: u64 = 150;
/// The disk also holds the fallback snapshot and its log.
const DISK_PERCENT: u64 = 200;
/// An optional replica leaves the rest of the memory for growth.
const OPTIONAL_MEMORY_PERCENT: u64 = 85;

/// It also leaves room for the backfills, up to each replica's memory divided by this. A whole backfill
/// takes hours, and reserving it would cost the busiest shards their read replicas meanwhile.
const BACKFILL_DIVISOR: u64 = 8;

/// Why a node would receive a replica.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// It may take the memory of read replicas, which are then removed.
    Repair,
    /// It only balances load.
    Optional,
}

#[derive(Clone, Copy, Default)]
struct Reservation {
    voter_memory_mib: u64,
    read_replica_memory_mib: u64,
    /// For the growth of both kinds of replica.
    backfill_mib: u64,
    /// The size of the replicas that are being copied to the node.
    incoming_mib: u64,
}

impl Observations {
    /// Returns the bytes at which the median node refuses writes, unless no node has reported them.
    pub fn find_median_memory_capacity(&self) -> Option<u64> {
        let reports = self
            .nodes
            .keys()
            .filter_map(|&node_id| self.get_report(node_id));
        let mut capacities_mib = Vec::from_iter(reports.map(|report| report.memory_capacity_mib));
        capacities_mib.sort_unstable();
        let median_mib = capacities_mib.get(capacities_mib.len().checked_sub(1)? / 2)?;
        Some(median_mib.saturating_mul(1 << 20))
    }
}

pub(super) struct CapacityTable<'a> {
    observations: &'a Observations,
    reservations: BTreeMap<NodeId, Reservation>,
}

impl<'a> CapacityTable<'a> {
    pub fn new(planner: Planner<'a>) -> Self {
        let observations = planner.observations;
        let mut table = Self {
            observations,
            reservations: BTreeMap::new(),
        };
        for group in planner.state.list_shard_groups() {
            let size_mib = observations.get_size_mib(group);
            let backfill_mib = table.estimate_backfill_mib(group);
            for node_id in group.list_members() {
                let memory_mib = table.estimate_memory_mib(group, node_id);
                let reservation = table.reservations.entry(node_id).or_default();
                reservation.backfill_mib += backfill_mib;
                if group.list_possible_voters().any(|voter| voter == node_id) {
                    reservation.voter_memory_mib += memory_mib;
                } else {
                    reservation.read_replica_memory_mib += memory_mib;
                }
                if !group.voters.contains(&node_id) && !observations.is_serving(group, node_id) {
                    reservation.incoming_mib += size_mib;
                }
            }
        }
        table
    }

    pub fn reserve_voter(&mut self, group: &Group, target: NodeId) {
        if group.has_member(target) {
            self.release_read_replica(group, target);
        }
        let memory_mib = self.estimate_memory_mib(group, target);
        self.reserve_copy(group, target).voter_memory_mib += memory_mib;
    }

    pub fn reserve_read_replica(&mut self, group: &Group, target: NodeId) {
        let memory_mib = self.estimate_memory_mib(group, target);
        self.reserve_copy(group, target).read_replica_memory_mib += memory_mib;
    }

    pub fn release_read_replica(&mut self, group: &Group, node_id: NodeId) {
        let (memory_mib, backfill_mib) = (
            self.estimate_memory_mib(group, node_id),
            self.estimate_backfill_mib(group),
        );
        let reserved = self.reservations.entry(node_id).or_default();
        reserved.read_replica_memory_mib =
            reserved.read_replica_memory_mib.saturating_sub(memory_mib);
        reserved.backfill_mib = reserved.backfill_mib.saturating_sub(backfill_mib);
    }

    fn reserve_copy(&mut self, group: &Group, target: NodeId) -> &mut Reservation {
        let backfill_mib = self.estimate_backfill_mib(group);
        let reservation = self.reservations.entry(target).or_default();
        reservation.incoming_mib += self.observations.get_size_mib(group);
        reservation.backfill_mib += backfill_mib;
        reservation
    }

    /// The catalog, on which every repair depends, and an empty shard always fit.
    pub fn has_capacity(&self, group: &Group, target: NodeId, purpose: Purpose) -> bool {
        let size_mib = self.observations.get_size_mib(group);
        let reserved = self.reservations.get(&target).copied().unwrap_or_default();
        let mut memory_mib = reserved.voter_memory_mib + self.estimate_memory_mib(group, target);
        if purpose != Purpose::Repair {
            if self.observations.was_low_on_memory_recently(target) {
                return false;
            }
            memory_mib += reserved.read_replica_memory_mib
                + reserved.backfill_mib
                + self.estimate_backfill_mib(group);
            memory_mib = memory_mib * 100 / OPTIONAL_MEMORY_PERCENT;
        }
        let disk_mib = (reserved.incoming_mib + size_mib) * DISK_PERCENT / 100;
        group.id == CATALOG_GROUP_ID
            || size_mib == 0
            || self.observations.get_report(target).is_some_and(|report| {
                memory_mib <= report.memory_capacity_mib
                    && (disk_mib <= report.free_disk_mib || group.has_member(target))
            })
    }

    /// Returns whether the node's replicas, with those that it is receiving, exceed its memory.
    pub fn is_overcommitted(&self, node_id: NodeId) -> bool {
        let reserved = self.reservations.get(&node_id).copied().unwrap_or_default();
        self.observations.get_report(node_id).is_some_and(|report| {
            reserved.voter_memory_mib + reserved.read_replica_memory_mib
                > report.memory_capacity_mib
        })
    }

    fn estimate_backfill_mib(&self, group: &Group) -> u64 {
        let replicas = self.observations.list_voter_extensions(group);
        let backfill_mib = replicas.map(|replica| replica.backfill_mib).max();
        (backfill_mib.unwrap_or(0)).min(self.estimate_replica_mib(group, false) / BACKFILL_DIVISOR)
    }

    fn estimate_memory_mib(&self, group: &Group, node_id: NodeId) -> u64 {
        let report = self.observations.get_report(node_id);
        let keeps_payloads_on_disk =
            report.is_some_and(|report| report.extension.keeps_payloads_on_disk);
        self.estimate_replica_mib(group, keeps_payloads_on_disk)
    }

    /// Vectors and payloads that can stay on disk do not count. Without a measurement, all bytes do.
    fn estimate_replica_mib(&self, group: &Group, keeps_payloads_on_disk: bool) -> u64 {
        let get_resident_mib = |&voter: &NodeId| {
            let replica = self
                .observations
                .get_report(voter)?
                .extension
                .replicas
                .get(&group.id)?;
            let omitted_mib = u64::from(keeps_payloads_on_disk) * replica.evictable_payload_mib;
            (self.observations.is_serving(group, voter))
                .then_some(replica.resident_mib?.saturating_sub(omitted_mib))
        };
        let resident_mib = group.voters.iter().filter_map(get_resident_mib).max();
        match resident_mib {
            Some(resident_mib) => resident_mib * MEMORY_PERCENT / 100,
            None => self.observations.get_size_mib(group) * UNMEASURED_MEMORY_PERCENT / 100,
        }
    }
}
