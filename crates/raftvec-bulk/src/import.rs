//! Checks a whole file, and then stores its rows.

use std::collections::HashSet;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result};
use clap::builder::NonEmptyStringValueParser;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use raftvec_api::{CollectionSpec, UpsertMode};
use raftvec_client::{Client, Session};

use crate::REQUEST_TIMEOUT;
use crate::batch::{WriteMode, write_rows};
use crate::row::Row;
use crate::row_checker::RowChecker;
use crate::source::read_chunks;

/// What [`import_rows`] reads.
#[derive(Clone, Debug, clap::Args)]
pub struct ImportOptions {
    /// A .npy file with one vector in each row, or JSON Lines such as
    /// {"id": 7, "tenant": "acme", "vector": {"v1": [0.6, 0.8]}, "payload": {"text": "..."}}
    pub file: PathBuf,
    /// Tenant of all rows
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    pub tenant: Option<String>,
    /// Generation of all vectors
    #[arg(long)]
    pub generation: Option<String>,
    /// Model of all vectors; the import is refused unless their generation has recorded it
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    pub model: Option<String>,
    /// For .npy: JSON Lines with the id, tenant and payload of each row, in the same order
    #[arg(long, value_name = "FILE")]
    pub metadata: Option<PathBuf>,
    /// For .npy: give the rows consecutive ids from this one
    #[arg(long, value_name = "ID", conflicts_with_all = ["metadata", "backfill"])]
    pub first_id: Option<u64>,
    /// Replace no item, but attach each vector if its item still has the row's "version"
    #[arg(long)]
    pub backfill: bool,
    /// With --backfill: also replace an item's different vectors, if its row has all of its generations
    #[arg(long, requires = "backfill")]
    pub replace: bool,
    /// Replace no item, but skip the rows whose ids exist. If an id repeats, its first row wins
    #[arg(long, conflicts_with = "backfill")]
    pub insert_only: bool,
}

impl ImportOptions {
    fn get_write_mode(&self) -> WriteMode {
        if self.backfill {
            WriteMode::Backfill {
                replaces_vectors: self.replace,
            }
        } else if self.insert_only {
            WriteMode::Conditional(UpsertMode::InsertOnly)
        } else {
            WriteMode::Upsert
        }
    }
}

/// The result of [`import_rows`].
#[derive(Debug, Default)]
pub struct ImportReport {
    /// Rows in the input.
    pub row_count: u64,
    /// Items that were upserted, or vectors that a backfill attached.
    pub stored_count: u64,
    /// Vectors that a backfill skipped, or items that existed for `insert_only`.
    pub skipped_count: u64,
}

/// Stores the rows of a file in the collection `spec`. `progress` counts bytes.
///
/// Nothing is stored unless every row is valid. If an id repeats, its last row wins.
pub async fn import_rows(
    client: &Client,
    spec: &CollectionSpec,
    options: &ImportOptions,
    progress: &ProgressBar,
) -> Result<ImportReport> {
    let session = client
        .open_session(&spec.name)
        .with_timeout(REQUEST_TIMEOUT);
    let checker = RowChecker::new(&session, spec, options.backfill);
    check_input(checker, options, progress)
        .await
        .with_context(|| format!("nothing was imported from {:?}", options.file))?;
    let mut report = ImportReport::default();
    let result = store_input(&session, options, progress, &mut report).await;
    result.with_context(|| {
        format!(
            "the import stopped after at least {} rows; it is safe to repeat",
            report.row_count
        )
    })?;
    Ok(report)
}

async fn check_input(
    mut checker: RowChecker<'_>,
    options: &ImportOptions,
    progress: &ProgressBar,
) -> Result<()> {
    progress.set_message("checking");
    let mut chunks = pin!(read_chunks(options, progress)?);
    while let Some(rows) = chunks.try_next().await? {
        checker.check_rows(&rows).await?;
    }
    Ok(())
}

/// A chunk starts after the previous one is acknowledged, so that a later row replaces an earlier.
async fn store_input(
    session: &Session,
    options: &ImportOptions,
    progress: &ProgressBar,
    report: &mut ImportReport,
) -> Result<()> {
    progress.set_message("storing");
    let mut chunks = pin!(read_chunks(options, progress)?);
    while let Some(mut rows) = chunks.try_next().await? {
        let row_count = rows.len() as u64;
        if options.insert_only {
            rows.reverse();
        }
        if !options.backfill {
            remove_replaced_rows(&mut rows);
        }
        let mut writes = pin!(write_rows(session, rows, options.get_write_mode()));
        while let Some((sent_count, stored_count)) = writes.try_next().await? {
            report.stored_count += stored_count;
            report.skipped_count += sent_count.saturating_sub(stored_count);
        }
        report.row_count += row_count;
    }
    Ok(())
}

/// Keeps the last row of each key, because the batches of a chunk apply in any order.
fn remove_replaced_rows(rows: &mut Vec<Row>) {
    let mut keys = HashSet::with_capacity(rows.len());
    let is_last_row = |row| keys.insert(row);
    let reversed_keys = rows.iter().rev().map(|row| (&row.tenant, &row.item.id));
    let mut reversed_flags: Vec<bool> = reversed_keys.map(is_last_row).collect();
    rows.retain(|_| reversed_flags.pop() == Some(true));
}
