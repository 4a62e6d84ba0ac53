//! Derives each node's conditions from all active faults, so that faults can overlap freely.

use super::proxy::LinkFault;
use crate::{Fault, FaultKind};

/// The longest exceeds the election timeout.
const SYNC_DELAYS_MS: [u32; 3] = [20, 150, 1_200];
/// A node refuses growth from half of these.
const MEMORY_LIMITS_MIB: [u32; 3] = [128, 128, 160];

#[derive(Default)]
pub struct NodeConditions {
    pub is_stopped: bool,
    pub is_paused: bool,
    pub is_disk_full: bool,
    pub sync_delay_ms: u32,
    pub memory_limit_mib: Option<u32>,
}

pub fn derive_node_conditions(faults: &[Fault], node_index: usize) -> NodeConditions {
    use FaultKind::*;
    let mut conditions = NodeConditions::default();
    for fault in faults {
        match (fault.kind, fault.node_index == node_index) {
            (Kill | Terminate | Reboot | EmptyDisk | OldDisk | CorruptAtRest, true)
            | (KillMajority, false)
            | (KillAll | RebootAll, _) => conditions.is_stopped = true,
            (Pause, true) => conditions.is_paused = true,
            (FullDisk, true) => conditions.is_disk_full = true,
            (LowMemory, true) | (LowMemoryAll, _) => {
                conditions.memory_limit_mib =
                    Some(MEMORY_LIMITS_MIB[fault.seed as usize % MEMORY_LIMITS_MIB.len()])
            }
            (SlowDisk, true) => {
                conditions.sync_delay_ms =
                    SYNC_DELAYS_MS[fault.seed as usize % SYNC_DELAYS_MS.len()]
            }
            _ => {}
        }
    }
    conditions
}

/// Returns what `fault` does to the connections that node `caller` opens to node `callee`.
pub fn derive_link_faults(fault: &Fault, caller: usize, callee: usize) -> &'static [LinkFault] {
    use LinkFault::{HoldRequests, HoldResponses, Reset};
    const HOLD_ALL: &[LinkFault] = &[HoldRequests, HoldResponses];
    let (is_outbound, is_inbound) = (caller == fault.node_index, callee == fault.node_index);
    let is_in_pair = |index| index == fault.node_index || index == fault.peer_index;
    match fault.kind {
        _ if caller == callee => &[],
        FaultKind::Isolate if is_outbound || is_inbound => HOLD_ALL,
        FaultKind::CutLink if is_in_pair(caller) && is_in_pair(callee) => HOLD_ALL,
        FaultKind::Split if is_in_pair(caller) != is_in_pair(callee) => HOLD_ALL,
        FaultKind::BlockInbound if is_inbound => HOLD_ALL,
        FaultKind::BlockOutbound if is_outbound => HOLD_ALL,
        FaultKind::BlockReceiving if is_inbound => &[HoldRequests],
        FaultKind::BlockReceiving if is_outbound => &[HoldResponses],
        FaultKind::ResetConnections if is_outbound || is_inbound => &[Reset],
        FaultKind::PartitionAll => HOLD_ALL,
        _ => &[],
    }
}
