//! Decides whether a node can hold one more replica.
//!
//! Memory is accounted by placement, not by current use. The kernel reports mapped files as
//! available, and a replica that is still downloading or restarting does not use its share yet.

use std::collections::BTreeMap;

use raftvec_replication::NodeId;

use super::{Observations, Planner};
use crate::catalog::{CATALOG_GROUP_ID, Group};

/// The memory that a replica needs, relative to its size: it also has lookup tables and buffers.
const MEMORY_PERCENT: u64 = 150;
/// The disk also holds the fallback snapshot and its log.
const DISK_PERCENT: u64 = 200;

#[derive(Clone, Copy, Default)]
struct Reservation {
    /// All replicas that are placed on the node.
    total_mib: u64,
    /// Those that are being moved to it.
    incoming_mib: u64,
}

pub(super) struct CapacityTable<'a> {
    observations: &'a Observations,
    reservations: BTreeMap<NodeId, Reservation>,
}

impl<'a> CapacityTable<'a> {
    pub fn new(planner: Planner<'a>) -> Self {
        let mut table = Self {
            observations: planner.observations,
            reservations: BTreeMap::new(),
        };
        for group in planner.state.list_shard_groups() {
            let size_mib = table.get_size_mib(group);
            for &voter in &group.voters {
                table.reservations.entry(voter).or_default().total_mib += size_mib;
            }
            if let Some(target) = group.get_move_target() {
                table.reserve_incoming(group, target);
            }
        }
        table
    }

    pub fn reserve_incoming(&mut self, group: &Group, target: NodeId) {
        let size_mib = self.get_size_mib(group);
        let reservation = self.reservations.entry(target).or_default();
        reservation.total_mib += size_mib;
        reservation.incoming_mib += size_mib;
    }

    /// The catalog, on which every repair depends, and an empty shard always fit.
    pub fn has_capacity(&self, group: &Group, target: NodeId) -> bool {
        let size_mib = self.get_size_mib(group);
        let reserved = self.reservations.get(&target).copied().unwrap_or_default();
        let memory_mib = (reserved.total_mib + size_mib) * MEMORY_PERCENT / 100;
        let disk_mib = (reserved.incoming_mib + size_mib) * DISK_PERCENT / 100;
        group.id == CATALOG_GROUP_ID
            || size_mib == 0
            || self.observations.get_report(target).is_some_and(|report| {
                memory_mib <= report.memory_capacity_mib && disk_mib <= report.free_disk_mib
            })
    }

    fn get_size_mib(&self, group: &Group) -> u64 {
        let voters = group.voters.iter();
        let reports = voters.filter_map(|&voter| self.observations.get_replica(group, voter));
        reports.map(|report| report.size_mib).max().unwrap_or(0)
    }
}
