//! Faults around demotions, read replicas and the catalog, which are added to a generated plan.

use raftvec_replication::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::plan::choose_value;
use crate::{CrashKind, Damage, Fault, Plan, ScheduledFault, Storage, Target};

/// Plans from this seed on are variants that give up other faults for a directed sequence, or that
/// run at cluster version 1. The plans of lower seeds keep every generated fault.
pub const FIRST_VARIANT_SEED: u64 = 1_000_000;

/// Adds changes of the read replicas and outages of the catalog, and applies the seed's variant.
pub(crate) fn add_outages(plan: &mut Plan, rng: &mut StdRng) {
    let is_variant = plan.seed >= FIRST_VARIANT_SEED && !plan.has_later_incidents;
    if is_variant && plan.seed.is_multiple_of(2) {
        plan.cluster_version = 1;
        plan.has_node_loss = false;
        return;
    }
    for fault in [Fault::ChangeReadReplicas, Fault::StopCatalog] {
        for _ in 0..choose_value(rng, &[0, 1, 4]) {
            plan.faults.push(ScheduledFault {
                time_ms: rng.random_range(0..plan.fault_phase_ms),
                duration_ms: rng.random_range(0..3000),
                target: Target::Node(1),
                fault,
            });
        }
    }
    if is_variant && plan.voter_count >= 3 {
        // Without most other faults, the group commits during each step.
        let kept_percent = choose_value(rng, &[0, 10, 100]);
        plan.faults.retain(|_| rng.random_ratio(kept_percent, 100));
        let faults = list_old_disk_faults(plan.voter_count, rng);
        plan.faults.extend(faults);
    }
    plan.faults.sort_by_key(|fault| fault.time_ms);
}

/// Two minorities are down in turn, so the first one's voter may be demoted and then stand in for
/// the second. Then the first stops again, the second returns, and another voter's disk is restored
/// from a copy that was taken at any time.
fn list_old_disk_faults(voter_count: usize, rng: &mut StdRng) -> Vec<ScheduledFault> {
    let mut voters = Vec::from_iter(1..=voter_count as NodeId);
    voters.shuffle(rng);
    let mut minorities = voters[1..].chunks((voter_count - 1) / 2);
    let (first, second) = (minorities.next().unwrap(), minorities.next().unwrap());
    let first_stop_ms = rng.random_range(200..1000);
    let first_return_ms = first_stop_ms + rng.random_range(0..4000);
    let second_stop_ms = first_return_ms + rng.random_range(0..400) - 200;
    let restore_ms = first_return_ms + rng.random_range(200..4000);
    let outages = [
        (first, first_stop_ms..first_return_ms),
        (second, second_stop_ms..restore_ms),
        (first, restore_ms..restore_ms + 4000),
    ];
    let schedule = |node_id, time_ms, duration_ms, fault| ScheduledFault {
        time_ms,
        duration_ms,
        target: Target::Node(node_id),
        fault,
    };
    let rollback = Fault::DamageDisk(Damage::RollBack(&[Storage::Log, Storage::Snapshots]));
    let backup_ms = rng.random_range(0..restore_ms);
    let mut faults = vec![schedule(voters[0], backup_ms, 0, Fault::BackUpDisk)];
    for (node_ids, range) in outages {
        let kinds = [CrashKind::Kill, CrashKind::Kill, CrashKind::PowerLoss];
        let crash = Fault::Crash(choose_value(rng, &kinds));
        let duration_ms = range.end - range.start;
        faults.extend(
            node_ids
                .iter()
                .map(|&id| schedule(id, range.start, duration_ms, crash)),
        );
    }
    faults.push(schedule(voters[0], restore_ms, 0, rollback));
    faults
}
