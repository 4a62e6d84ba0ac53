//! Checks a finished run against its record and against brute force.

mod answers;
mod contents;
mod read_only;
mod recall;
mod versions;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use self::contents::ContentCheck;
pub use self::read_only::check_read_only_run;
pub use self::recall::Recall;
use self::versions::VersionIndex;
use crate::record::QueryRecord;
use crate::{Dataset, Recovery, Workload};

const MIN_RECALL: f64 = 0.95;
/// Bounds the rounding error of a score or a vector value after the database has normalized it.
const FLOAT_TOLERANCE: f32 = 2e-5;
const REPORTED_VIOLATION_COUNT: usize = 10;

/// The result of [`check_run`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// Incorrect answers, counts and stored rows.
    pub violation_count: usize,
    /// Descriptions of the first few violations.
    pub first_violations: Vec<String>,
    /// Upserts and deletes of single rows, the bulk load included.
    pub acknowledged_operation_count: usize,
    /// Write requests that were refused or whose outcome is unknown.
    pub failed_write_count: usize,
    /// Answers whose hits were checked.
    pub checked_answer_count: usize,
    /// Answers that only [`check_read_only_run`] checked.
    pub partly_checked_answer_count: usize,
    /// Ids that were looked up on every replica.
    pub checked_row_count: usize,
    /// By tenant size, and for each returning replica.
    pub recall: BTreeMap<String, Recall>,
}

impl Verdict {
    /// Adds the verdict on other tenants of the same run.
    pub fn merge(&mut self, other: &Self) {
        self.violation_count += other.violation_count;
        self.first_violations
            .extend_from_slice(&other.first_violations);
        self.first_violations.truncate(REPORTED_VIOLATION_COUNT);
        self.acknowledged_operation_count += other.acknowledged_operation_count;
        self.failed_write_count += other.failed_write_count;
        self.checked_answer_count += other.checked_answer_count;
        self.partly_checked_answer_count += other.partly_checked_answer_count;
        self.checked_row_count += other.checked_row_count;
        for (group, added) in &other.recall {
            let recall = self.recall.entry(group.clone()).or_default();
            recall.query_count += added.query_count;
            recall.mean +=
                (added.mean - recall.mean) * added.query_count as f64 / recall.query_count as f64;
        }
    }

    /// Describes each condition on correctness or recall that does not hold.
    pub fn list_failed_conditions(&self) -> Vec<String> {
        let mut conditions = Vec::new();
        if let Some(first) = self.first_violations.first() {
            conditions.push(format!(
                "history: {} violations, the first: {first}",
                self.violation_count
            ));
        }
        if self.recall.is_empty() {
            conditions.push("recall: no query was answered".to_owned());
        }
        for (group, Recall { mean, .. }) in &self.recall {
            if *mean < MIN_RECALL {
                conditions.push(format!(
                    "recall: {group} has {mean:.4}, the minimum is {MIN_RECALL}"
                ));
            }
        }
        conditions
    }
}

/// The queries that were scheduled in `window`.
pub struct Period {
    /// The key in [`Verdict::recall`].
    pub name: String,
    /// On the workload's clock.
    pub window: Range<Duration>,
}

/// What all checks work from.
struct Evidence<'a> {
    dataset: &'a Dataset,
    queries: &'a [QueryRecord],
    versions: VersionIndex,
}

/// Checks every recorded answer, the contents of every replica, and recall.
///
/// It occupies all cores, so no load may be running. A later call checks only the later answers.
pub async fn check_run(workload: &Workload, recoveries: &[Recovery]) -> Result<Verdict> {
    check_run_by_period(workload, recoveries, &[]).await
}

/// Like [`check_run`], and also measures the recall of each of `periods`.
pub async fn check_run_by_period(
    workload: &Workload,
    recoveries: &[Recovery],
    periods: &[Period],
) -> Result<Verdict> {
    let mut record = std::mem::take(&mut *workload.record.lock());
    let (dataset, queries, now) = (
        &workload.dataset,
        &record.take_queries(),
        workload.get_time(),
    );
    let first_read_time = queries
        .iter()
        .map(|query| query.interval.start)
        .min()
        .unwrap_or(now);
    let versions = VersionIndex::new(
        &record.writes,
        dataset.corpus.get_tenant_count(),
        first_read_time,
    );
    let evidence = Evidence {
        dataset,
        queries,
        versions,
    };

    let contents = ContentCheck::run(&evidence, workload, now)
        .await
        .context("cannot read the rows back")?;
    let mut violations = answers::find_incorrect_answers(&evidence);
    violations.extend(contents.violations);
    let verdict = Verdict {
        violation_count: violations.len(),
        first_violations: violations
            .into_iter()
            .take(REPORTED_VIOLATION_COUNT)
            .collect(),
        acknowledged_operation_count: record.count_acknowledged_operations(),
        failed_write_count: record
            .writes
            .iter()
            .filter(|write| write.result.is_err())
            .count(),
        checked_answer_count: queries.iter().filter(|query| query.result.is_ok()).count(),
        partly_checked_answer_count: 0,
        checked_row_count: contents.checked_row_count,
        recall: recall::measure_recall(&evidence, recoveries, periods),
    };
    workload.record.lock().writes = record.writes;
    Ok(verdict)
}
