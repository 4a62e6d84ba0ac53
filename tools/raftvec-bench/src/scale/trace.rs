//! What one load generator observed. Times count from the Unix epoch, so that traces can be merged.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_harness::Verdict;
use serde::{Deserialize, Serialize};

use super::Scale;
use super::timeline::Timeline;
use super::usage::Usage;

pub const TRACE_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
pub struct Trace {
    pub version: u32,
    pub options: Scale,
    /// Until the rows of all load generators were indexed.
    pub load_duration: Duration,
    pub check: Verdict,
    pub idle: Option<Usage>,
    pub stages: Vec<Stage>,
    pub timeline: Timeline,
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

    /// Adds up `traces`, which must have each load generator of one run once.
    pub fn merge(mut traces: Vec<Self>) -> Result<Self> {
        traces.sort_by_key(|trace| trace.options.generator_index);
        for (index, Self { options, .. }) in traces.iter().enumerate() {
            let actual = (
                options.deployment.seed,
                options.generator_index,
                options.generator_count,
            );
            let expected = (traces[0].options.deployment.seed, index, traces.len());
            ensure!(
                actual == expected,
                "a trace has (seed, generator_index, generator_count)={actual:?}, expected {expected:?}"
            );
        }
        let total = traces.into_iter().reduce(|mut total, trace| {
            total.check.merge(&trace.check);
            total.timeline.merge(&trace.timeline);
            total
        });
        total.context("no trace is given")
    }
}

/// The time at one query rate, before the outages that the load generator causes.
#[derive(Serialize, Deserialize)]
pub struct Stage {
    pub query_rate: u32,
    pub window: Range<Duration>,
    pub usage: Option<Usage>,
}
