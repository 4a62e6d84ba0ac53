//! Checks a whole file, and then stores its rows.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result};
use clap::builder::NonEmptyStringValueParser;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use prost::Message;
use raftvec_api::{BackfillVector, CollectionSpec, Item};
use raftvec_client::{Client, Session};

use crate::row::Row;
use crate::row_checker::RowChecker;
use crate::source::read_chunks;
use crate::{CONCURRENT_REQUEST_COUNT, REQUEST_TIMEOUT};

/// Amortizes the log's fsync, and delays other clients' writes by milliseconds at most.
const BATCH_BYTES: usize = 512 << 10;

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
    /// For .npy: JSON Lines with the id, tenant and payload of each row, in the same order
    #[arg(long, value_name = "FILE")]
    pub metadata: Option<PathBuf>,
    /// For .npy: give the rows consecutive ids from this one
    #[arg(long, value_name = "ID", conflicts_with_all = ["metadata", "backfill"])]
    pub first_id: Option<u64>,
    /// Replace no item, but attach each vector if its item still has the row's "version"
    #[arg(long)]
    pub backfill: bool,
}

/// The result of [`import_rows`].
#[derive(Debug, Default)]
pub struct ImportReport {
    /// Rows in the input.
    pub row_count: u64,
    /// Items that were upserted, or vectors that a backfill attached.
    pub stored_count: u64,
    /// Vectors that a backfill skipped.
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
    let checker = RowChecker::new(&session, spec.multi_tenant, options.backfill);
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
        if !options.backfill {
            remove_replaced_rows(&mut rows);
        }
        let mut writes = stream::iter(split_batches(rows))
            .map(|batch| batch.write(session, options.backfill))
            .buffer_unordered(CONCURRENT_REQUEST_COUNT);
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

/// The items of one request.
#[derive(Default)]
struct Batch {
    tenant: String,
    items: Vec<Item>,
    byte_count: usize,
}

fn split_batches(rows: Vec<Row>) -> Vec<Batch> {
    let mut batches: Vec<Batch> = Vec::new();
    let mut open_batch_indexes = BTreeMap::new();
    for Row { tenant, item, .. } in rows {
        let batch_index = *open_batch_indexes
            .entry(tenant)
            .or_insert_with_key(|tenant| {
                batches.push(Batch {
                    tenant: tenant.clone(),
                    ..Batch::default()
                });
                batches.len() - 1
            });
        let batch = &mut batches[batch_index];
        batch.byte_count += item.encoded_len() + size_of::<Item>();
        batch.items.push(item);
        if batch.byte_count >= BATCH_BYTES {
            open_batch_indexes.remove(&batch.tenant);
        }
    }
    batches
}

impl Batch {
    /// Returns how many items or backfill vectors were sent, and how many of them were stored.
    async fn write(self, session: &Session, is_backfill: bool) -> Result<(u64, u64)> {
        let session = session.with_tenant(self.tenant);
        let (sent_count, response) = if is_backfill {
            let vectors: Vec<_> = self
                .items
                .into_iter()
                .flat_map(list_backfill_vectors)
                .collect();
            (vectors.len(), session.backfill(vectors).await?)
        } else {
            (self.items.len(), session.upsert(self.items).await?)
        };
        Ok((sent_count as u64, response.affected_count))
    }
}

fn list_backfill_vectors(item: Item) -> impl Iterator<Item = BackfillVector> {
    item.vectors.into_iter().map(move |vector| BackfillVector {
        id: item.id.clone(),
        version: item.version,
        vector: Some(vector),
    })
}
