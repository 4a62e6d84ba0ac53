//! A crash at every storage operation of append, snapshot, trim and install.

use raftvec_simulation::{
    CrashKind, Damage, Fault, Plan, Report, ScheduledFault, Storage, Target, run_plan,
};

const SNAPSHOT_INTERVAL_MS: u64 = 60;
/// By this time the group has been created and takes writes.
const START_TIME_MS: u64 = 500;

/// A scripted run, and the node and time from which its storage operations are crash points.
pub struct Sweep {
    plan: Plan,
    target: Target,
    start_time_ms: u64,
}

fn schedule_fault(time_ms: u64, target: Target, fault: Fault) -> ScheduledFault {
    ScheduledFault {
        time_ms,
        duration_ms: 0,
        target,
        fault,
    }
}

/// Returns a plan in which all voters save four snapshots under writes, and so trim their logs.
fn create_snapshot_plan(voter_count: usize) -> Plan {
    let get_time_ms = |count| START_TIME_MS + count * SNAPSHOT_INTERVAL_MS;
    let faults = (0..4)
        .map(|count| schedule_fault(get_time_ms(count), Target::All, Fault::SaveSnapshot))
        .collect();
    Plan {
        seed: 1,
        blocking_delay_ms: 2,
        request_probability: 0.3,
        voter_count,
        node_count: voter_count,
        fault_phase_ms: get_time_ms(4),
        cluster_version: raftvec_replication::MAX_CLUSTER_VERSION,
        has_node_loss: false,
        has_incident: false,
        has_later_incidents: false,
        faults,
    }
}

impl Sweep {
    /// With one voter, no peer can hide a local loss by repairing it.
    pub fn create_for_snapshots(voter_count: usize) -> Self {
        Self {
            plan: create_snapshot_plan(voter_count),
            target: Target::Node(1),
            start_time_ms: START_TIME_MS,
        }
    }

    fn create_for_install() -> Self {
        let mut plan = create_snapshot_plan(3);
        let (target, start_time_ms) = (Target::Node(3), plan.fault_phase_ms + 500);
        let wipe = Fault::DamageDisk(Damage::Wipe(&[Storage::Log, Storage::Snapshots]));
        plan.faults
            .push(schedule_fault(start_time_ms, target, wipe));
        plan.fault_phase_ms = start_time_ms;
        Self {
            plan,
            target,
            start_time_ms,
        }
    }

    /// Runs the plan once per operation of `storage`, with a crash at that operation.
    pub fn iter_reports(&self, kind: CrashKind, storage: Storage) -> impl Iterator<Item = Report> {
        let reports = (0..).map(move |operation_count| {
            let mut plan = self.plan.clone();
            let crash = Fault::CrashAfterOperations(kind, storage, operation_count);
            plan.faults
                .push(schedule_fault(self.start_time_ms, self.target, crash));
            plan.faults.sort_by_key(|fault| fault.time_ms);
            run_plan(&plan)
        });
        reports.take_while(|report| {
            report.violation.is_some()
                || report
                    .event_counts
                    .contains_key("crashes_at_storage_operation")
        })
    }

    fn assert_every_crash_is_survived(&self, expected_event: &str) {
        assert_ne!(
            run_plan(&self.plan).event_counts[expected_event],
            0,
            "{expected_event}"
        );
        for storage in [Storage::Log, Storage::Snapshots] {
            for kind in [
                CrashKind::Kill,
                CrashKind::PowerLoss,
                CrashKind::TornPowerLoss,
            ] {
                let mut operation_count = 0;
                for report in self.iter_reports(kind, storage) {
                    assert_eq!(
                        report.violation, None,
                        "{kind:?} after {operation_count} operations of {storage:?}"
                    );
                    operation_count += 1;
                }
                println!("{storage:?} {kind:?}: operation_count={operation_count}");
                assert_ne!(operation_count, 0);
            }
        }
    }
}

#[test]
fn single_voter_survives_every_crash_during_append_snapshot_and_trim() {
    Sweep::create_for_snapshots(1).assert_every_crash_is_survived("replicas_with_trimmed_log");
}

#[test]
fn group_survives_every_crash_during_append_snapshot_and_trim() {
    Sweep::create_for_snapshots(3).assert_every_crash_is_survived("replicas_with_trimmed_log");
}

#[test]
fn group_survives_every_crash_during_transfer_and_install() {
    Sweep::create_for_install().assert_every_crash_is_survived("snapshots_installed");
}
