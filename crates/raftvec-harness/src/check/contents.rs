//! Reads rows back from each replica, after all writes have ended.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;

use super::versions::Version;
use super::{Evidence, FLOAT_TOLERANCE};
use crate::write_stream::INITIAL_REVISION;
use crate::{Database, Row, Workload};

/// About this many rows that only the bulk load wrote are read, besides all others.
const INITIAL_ROW_SAMPLE_SIZE: u64 = 200_000;
/// At the greatest dimension, two generations of this many rows fit in one response.
const READ_BATCH_SIZE: usize = 1_000;
const TENANT_CONCURRENCY: usize = 8;

/// Compares each replica's row counts and rows with the record.
pub struct ContentCheck<'a> {
    evidence: &'a Evidence<'a>,
    workload: &'a Workload,
    database: &'a dyn Database,
    interval: Range<Duration>,
    /// Ids that were looked up on every replica.
    pub checked_row_count: usize,
    pub violations: Vec<String>,
}

impl<'a> ContentCheck<'a> {
    /// `time` is after the end of the last write.
    pub async fn run(
        evidence: &'a Evidence<'a>,
        workload: &'a Workload,
        time: Duration,
    ) -> Result<Self> {
        let create_check = move || Self {
            evidence,
            workload,
            database: workload.database.as_ref(),
            interval: time..time,
            checked_row_count: 0,
            violations: Vec::new(),
        };
        let corpus = &evidence.dataset.corpus;
        let tenants =
            (0..corpus.get_tenant_count()).filter(|&tenant| corpus.get_row_count(tenant) > 0);
        let mut checks = stream::iter(tenants)
            .map(|tenant| create_check().check_tenant(tenant))
            .buffer_unordered(TENANT_CONCURRENCY);
        let mut total = create_check();
        while let Some(check) = checks.try_next().await? {
            total.checked_row_count += check.checked_row_count;
            total.violations.extend(check.violations);
        }
        Ok(total)
    }

    async fn check_tenant(mut self, tenant: u32) -> Result<Self> {
        let row_count = self.evidence.dataset.corpus.get_total_row_count();
        let stride = row_count.div_ceil(INITIAL_ROW_SAMPLE_SIZE);
        let is_selected = |version: &Version| {
            version.revision != Some(INITIAL_REVISION) || version.id.is_multiple_of(stride)
        };
        let versions = self.evidence.versions.get_tenant_versions(tenant);
        let mut rows: Vec<_> = versions
            .chunk_by(|left, right| left.id == right.id)
            .collect();
        self.check_row_count(tenant, &rows).await?;
        rows.retain(|versions| versions.iter().any(is_selected));
        for batch in rows.chunks(READ_BATCH_SIZE) {
            self.check_rows(tenant, batch).await?;
        }
        Ok(self)
    }

    fn list_possible<'v>(&self, versions: &'v [Version]) -> impl Iterator<Item = &'v Version> {
        versions
            .iter()
            .filter(|version| version.is_possible(&self.interval))
    }

    /// Each element of `rows` holds the versions of one id.
    async fn check_row_count(&mut self, tenant: u32, rows: &[&[Version]]) -> Result<()> {
        let is_live = |version: &Version| version.revision.is_some();
        let minimum = rows
            .iter()
            .filter(|row| self.list_possible(row).all(is_live))
            .count();
        let maximum = rows
            .iter()
            .filter(|row| self.list_possible(row).any(is_live))
            .count();
        let replica_indexes = 0..self.database.get_replica_count();
        let row_counts =
            try_join_all(replica_indexes.map(|index| self.database.count_rows(index, tenant)))
                .await?;
        for (replica_index, row_count) in row_counts.into_iter().enumerate() {
            if !(minimum as u64..=maximum as u64).contains(&row_count) {
                self.violations.push(format!(
                    "replica {replica_index} counts {row_count} rows of tenant={tenant}, expected {minimum} to {maximum}"
                ));
            }
        }
        Ok(())
    }

    async fn check_rows(&mut self, tenant: u32, rows: &[&[Version]]) -> Result<()> {
        let ids: Vec<u64> = rows.iter().map(|versions| versions[0].id).collect();
        let replica_indexes = 0..self.database.get_replica_count();
        let responses =
            try_join_all(replica_indexes.map(|index| self.database.get_rows(index, tenant, &ids)))
                .await?;
        for (replica_index, response) in responses.iter().enumerate() {
            let stored_rows: HashMap<_, _> = response.iter().map(|row| (row.id, row)).collect();
            let violations = rows.par_iter().zip(&ids).filter_map(|(versions, id)| {
                let problem = self.find_mismatch(tenant, versions, stored_rows.get(id).copied())?;
                Some(format!(
                    "replica {replica_index} {problem} tenant={tenant} id={id}"
                ))
            });
            let violations: Vec<_> = violations.collect();
            self.violations.extend(violations);
        }
        self.checked_row_count += ids.len();
        Ok(())
    }

    fn find_mismatch(
        &self,
        tenant: u32,
        versions: &[Version],
        stored: Option<&Row>,
    ) -> Option<&'static str> {
        let mut passages = self
            .list_possible(versions)
            .map(|version| version.get_passage(tenant));
        let Some(stored) = stored else {
            return passages
                .all(|passage| passage.is_some())
                .then_some("has lost");
        };
        let mut expected_rows = passages.flatten().map(|passage| {
            let mut expected = self.evidence.dataset.generate_row(passage);
            if passage.revision == INITIAL_REVISION && !self.workload.has_all_generations(tenant) {
                expected.vectors.truncate(stored.vectors.len().max(1));
            }
            expected
        });
        let is_current = expected_rows.any(|expected| {
            stored.payload == expected.payload && has_equal_vectors(stored, &expected)
        });
        (!is_current).then_some("holds a deleted, stale or damaged version of")
    }
}

fn has_equal_vectors(left: &Row, right: &Row) -> bool {
    let (left, right) = (left.vectors.concat(), right.vectors.concat());
    left.len() == right.len()
        && left
            .iter()
            .zip(right)
            .all(|(left, right)| (left - right).abs() <= FLOAT_TOLERANCE)
}
