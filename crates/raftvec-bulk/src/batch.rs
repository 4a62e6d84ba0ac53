//! Groups rows into requests, and sends them concurrently.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{Stream, StreamExt, stream};
use prost::Message;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Backfill, BackfillVector, ConditionalUpsert, ErrorCode, Item, Upsert, UpsertMode,
};
use raftvec_client::Session;

use crate::REQUEST_TIMEOUT;
use crate::row::Row;

/// Amortizes the log's fsync, and delays other clients' writes by milliseconds at most.
const BATCH_BYTES: usize = 512 << 10;
/// The size of the requests in progress, if all have the mean size.
const CONCURRENT_BYTES: usize = 8 << 20;
/// A request has one tenant, so alternating tenants give small requests. Many of those must share
/// each fsync.
const MAX_CONCURRENT_BATCH_COUNT: usize = 256;
/// A node returns the buffers of earlier writes and of its indexing within a few seconds.
const MEMORY_FULL_TIMEOUT: Duration = Duration::from_secs(10);
const OVERLOAD_DELAY: Duration = Duration::from_millis(200);

/// The operation that stores rows.
#[derive(Clone, Copy)]
pub(crate) enum WriteMode {
    Upsert,
    Conditional(UpsertMode),
    Backfill { replaces_vectors: bool },
}

/// Writes `rows` in any order. For each request, returns how many items or backfill vectors it
/// held, and how many of them were stored.
pub(crate) fn write_rows(
    session: &Session,
    rows: Vec<Row>,
    mode: WriteMode,
) -> impl Stream<Item = Result<(u64, u64)>> {
    let batches = split_batches(rows);
    let total_bytes: usize = batches.iter().map(|batch| batch.byte_count).sum();
    let concurrent_count = CONCURRENT_BYTES * batches.len() / total_bytes.max(1);
    stream::iter(batches)
        .map(move |batch| batch.write(session, mode))
        .buffer_unordered(concurrent_count.clamp(1, MAX_CONCURRENT_BATCH_COUNT))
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
    let mut open_batch_indexes = HashMap::new();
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
    async fn write(self, session: &Session, mode: WriteMode) -> Result<(u64, u64)> {
        let Self { tenant, items, .. } = self;
        let (sent_count, operation) = match mode {
            WriteMode::Upsert => (items.len(), Operation::Upsert(Upsert { items })),
            WriteMode::Conditional(mode) => (
                items.len(),
                Operation::ConditionalUpsert(ConditionalUpsert {
                    delete_filter: None,
                    items,
                    condition: None,
                    mode: mode.into(),
                    ticket: None,
                }),
            ),
            WriteMode::Backfill { replaces_vectors } => {
                let list_vectors = |item| list_backfill_vectors(item, replaces_vectors);
                let vectors: Vec<_> = items.into_iter().flat_map(list_vectors).collect();
                (vectors.len(), Operation::Backfill(Backfill { vectors }))
            }
        };
        let (session, start) = (session.with_tenant(tenant), Instant::now());
        loop {
            match session.write(operation.clone(), None).await {
                Err(error)
                    if error.code() == ErrorCode::Overloaded
                        && start.elapsed() < REQUEST_TIMEOUT =>
                {
                    tokio::time::sleep(OVERLOAD_DELAY).await;
                }
                Err(error)
                    if error.code() == ErrorCode::MemoryFull
                        && start.elapsed() < MEMORY_FULL_TIMEOUT =>
                {
                    tokio::time::sleep(OVERLOAD_DELAY).await;
                }
                result => return Ok((sent_count as u64, result?.affected_count)),
            }
        }
    }
}

fn list_backfill_vectors(
    item: Item,
    replaces_vectors: bool,
) -> impl Iterator<Item = BackfillVector> {
    item.vectors.into_iter().map(move |vector| BackfillVector {
        id: item.id.clone(),
        version: item.version,
        vector: Some(vector),
        replaces_vectors,
        ..Default::default()
    })
}
