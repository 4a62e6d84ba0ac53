//! The result of a run.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use raftvec_history::{Verdict, check_history, read_history};
use serde::Serialize;

use crate::{Activity, FaultKind};

/// The faults that were injected, and what they interrupted.
#[derive(Debug, Default, Serialize)]
pub struct Coverage {
    /// All faults.
    pub fault_count: usize,
    /// Faults of each kind.
    pub faults_by_kind: BTreeMap<FaultKind, usize>,
    /// Faults that began while the activity was observed to be in progress.
    pub faults_during: BTreeMap<Activity, usize>,
    /// Faults that began while the collection had two generations.
    pub faults_during_migration: usize,
}

impl Coverage {
    pub(crate) fn count_fault(
        &mut self,
        kind: FaultKind,
        activity: Option<Activity>,
        is_migrating: bool,
    ) {
        self.fault_count += 1;
        *self.faults_by_kind.entry(kind).or_default() += 1;
        if let Some(activity) = activity {
            *self.faults_during.entry(activity).or_default() += 1;
        }
        self.faults_during_migration += usize::from(is_migrating);
    }
}

/// The result of a run.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Whether the history breaks no rule.
    pub valid: bool,
    /// The file with the history.
    pub history_path: PathBuf,
    /// The faults that this process injected.
    #[serde(flatten)]
    pub coverage: Coverage,
    /// The checker's findings.
    #[serde(flatten)]
    pub verdict: Verdict,
}

impl Report {
    /// Checks the history at `history_path`.
    pub fn check_file(history_path: &Path, coverage: Coverage) -> anyhow::Result<Self> {
        let events =
            read_history(history_path).with_context(|| format!("cannot read {history_path:?}"))?;
        let verdict = check_history(&events);
        Ok(Self {
            valid: verdict.is_valid(),
            history_path: history_path.to_owned(),
            coverage,
            verdict,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            coverage, verdict, ..
        } = self;
        let mut write_row =
            |name: &str, value: &dyn fmt::Display| writeln!(formatter, "{name:<32}{value}");
        write_row("faults", &coverage.fault_count)?;
        for (kind, count) in &coverage.faults_by_kind {
            write_row(&format!("  {kind:?}"), count)?;
        }
        for (activity, count) in &coverage.faults_during {
            write_row(&format!("faults during {activity:?}"), count)?;
        }
        write_row(
            "faults during a migration",
            &coverage.faults_during_migration,
        )?;
        for (name, count) in &verdict.statistics.counts {
            write_row(&name.replace('_', " "), count)?;
        }
        if let Some(recall) = verdict.statistics.lowest_recall {
            write_row("lowest recall", &format_args!("{recall:.4}"))?;
        }
        write_row("history", &self.history_path.display())?;
        write_row(
            "violations",
            &verdict.violation_counts.values().sum::<u64>(),
        )?;
        verdict
            .violations
            .iter()
            .try_for_each(|violation| writeln!(formatter, "  {violation}"))
    }
}
