//! What one load generator observed. Times count from the Unix epoch, so that traces can be merged.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_harness::{MigrationProgress, Verdict, Workload};
use serde::{Deserialize, Serialize};

use super::Scale;
use super::histogram::Histogram;
use super::monitor::{Monitor, NodeReturn};
use super::usage::Usage;

pub const TRACE_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Trace {
    pub version: u32,
    pub options: Scale,
    /// Until the rows of all load generators were indexed.
    pub load_duration: Duration,
    pub check: Verdict,
    pub migration: MigrationProgress,
    pub idle: Option<Usage>,
    pub stages: Vec<Stage>,
    pub returns: Vec<NodeReturn>,
    pub seconds: BTreeMap<u64, Second>,
}

impl Trace {
    pub fn write_file(&self, path: &Path) -> Result<()> {
        fs::write(path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write --trace-file={}", path.display()))
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let trace: Self = serde_json::from_slice(&fs::read(path)?)?;
        ensure!(
            trace.version == TRACE_VERSION,
            "version={} is not {TRACE_VERSION}",
            trace.version
        );
        Ok(trace)
    }
}

/// The time at one query rate, before the outages that the load generator causes.
#[derive(Serialize, Deserialize)]
pub struct Stage {
    pub query_rate: u32,
    pub window: Range<Duration>,
    pub usage: Option<Usage>,
}

/// The requests that were scheduled in one second, and the events in it.
#[derive(Default, Serialize, Deserialize)]
pub struct Second {
    pub queries: Histogram,
    /// A query counts for each shard that its tenant has at the end of the run.
    pub shard_queries: BTreeMap<u32, Histogram>,
    pub writes: Histogram,
    /// Snapshot bytes that all nodes received.
    pub transferred_bytes: u64,
    /// Tenants that switched to the second generation.
    pub migrated_tenant_count: u32,
}

/// `migration_times` are on the clock of the monitor's workload.
pub fn collect_seconds(
    monitor: &Monitor,
    read_only_workload: &Workload,
    migration_times: &[Duration],
) -> BTreeMap<u64, Second> {
    let mut seconds = BTreeMap::<u64, Second>::new();
    let get_key = |time: Duration| (monitor.origin + time).as_secs();
    for workload in [&monitor.workload, read_only_workload] {
        let origin = monitor.get_time() - workload.get_time();
        workload.visit_queries(|sample| {
            let second = seconds
                .entry((origin + sample.scheduled_at).as_secs())
                .or_default();
            second.queries.record(&sample);
            for &shard in &*monitor.database.get_tenant_shards(sample.tenant) {
                second
                    .shard_queries
                    .entry(shard)
                    .or_default()
                    .record(&sample);
            }
        });
    }
    monitor.workload.visit_writes(|sample| {
        let second = seconds.entry(get_key(sample.scheduled_at)).or_default();
        second.writes.record(&sample);
    });
    for &time in migration_times {
        seconds
            .entry(get_key(time))
            .or_default()
            .migrated_tenant_count += 1;
    }
    for (&key, &bytes) in &monitor.observations.read().transferred_bytes {
        seconds.entry(key).or_default().transferred_bytes = bytes;
    }
    seconds
}
