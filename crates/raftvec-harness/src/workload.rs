//! Sends requests to the database and records them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::{Mutex, MutexGuard, RwLock};
use raftvec_synthetic::Passage;

use crate::dataset::QuerySource;
use crate::record::{QueryRecord, Record, WriteRecord};
use crate::write_stream::{INITIAL_REVISION, WriteStream};
use crate::{
    Database, Dataset, QueryMix, QueryParameters, QueryRequest, ReplicaState, WriteBatch,
    wait_until,
};

const BULK_BATCH_BYTES: usize = 512 << 10;
const BULK_CONCURRENCY: usize = 8;
const BULK_RETRY_TIMEOUT: Duration = Duration::from_mins(2);
const INDEXING_TIMEOUT: Duration = Duration::from_hours(2);

/// A query that has yet to be sent.
#[derive(Clone, Copy, Debug)]
pub struct QueryPlan {
    pub(crate) source: QuerySource,
    pub(crate) generation_index: usize,
    pub(crate) parameters: QueryParameters,
    pub(crate) uses_token: bool,
    pub(crate) replica_index: Option<usize>,
    /// `None` for a probe, whose answer is checked but whose latency does not count.
    pub(crate) scheduled_at: Option<Duration>,
}

/// The only client of a collection. Its record therefore determines which answers are correct.
pub struct Workload {
    /// The source of all vectors.
    pub dataset: Dataset,
    /// The system under test.
    pub database: Box<dyn Database>,
    pub(crate) record: Mutex<Record>,
    created_at: Instant,
    /// `None` in a read-only workload.
    write_stream: Option<Mutex<WriteStream>>,
    next_query_index: AtomicU64,
    query_mix: RwLock<QueryMix>,
    migrated_tenants: Vec<AtomicBool>,
    /// A passage that the last acknowledged write replaced or deleted.
    last_superseded: Mutex<Option<Passage>>,
}

impl Workload {
    /// Creates a workload on an empty collection.
    pub fn new(dataset: Dataset, database: Box<dyn Database>) -> Arc<Self> {
        Arc::new(Self {
            write_stream: Some(Mutex::new(WriteStream::new(dataset.seed, &dataset.corpus))),
            ..Self::new_read_only(dataset, database, 0)
        })
    }

    /// Creates a workload that only sends the dataset's queries, from `first_query_index` on.
    pub fn new_read_only(
        dataset: Dataset,
        database: Box<dyn Database>,
        first_query_index: u64,
    ) -> Self {
        Self {
            write_stream: None,
            migrated_tenants: (0..dataset.corpus.get_tenant_count())
                .map(|_| false.into())
                .collect(),
            dataset,
            database,
            record: Mutex::default(),
            created_at: Instant::now(),
            next_query_index: AtomicU64::new(first_query_index),
            query_mix: RwLock::default(),
            last_superseded: Mutex::default(),
        }
    }

    fn lock_write_stream(&self) -> MutexGuard<'_, WriteStream> {
        let stream = self.write_stream.as_ref();
        stream.expect("the workload is not read-only").lock()
    }

    /// Returns the time on the clock of the record.
    pub fn get_time(&self) -> Duration {
        self.created_at.elapsed()
    }

    /// Prints a line of progress to standard error.
    pub fn log_step(&self, description: &str) {
        eprintln!("[{:7.1} s] {description}", self.get_time().as_secs_f64());
    }

    pub(crate) fn mark_tenant_migrated(&self, tenant: u32) {
        self.migrated_tenants[tenant as usize].store(true, Ordering::Release);
    }

    /// Returns whether every live row of `tenant` must have a vector of each generation.
    pub(crate) fn has_all_generations(&self, tenant: u32) -> bool {
        !self.dataset.is_migrating || self.migrated_tenants[tenant as usize].load(Ordering::Acquire)
    }

    /// Upserts the initial rows, and calls `report_progress` with the size of each batch.
    pub async fn load_rows(self: &Arc<Self>, report_progress: impl Fn(u64)) -> Result<()> {
        self.send_batches(self.list_bulk_batches(), BULK_CONCURRENCY, report_progress)
            .await
            .context("the bulk load failed")
    }

    /// Gives every live row a new vector, in random order, and returns their number.
    pub async fn replace_all_rows(self: &Arc<Self>) -> Result<usize> {
        let batches = self.plan_replacements(1.0);
        let row_count = batches.iter().map(WriteBatch::get_operation_count).sum();
        self.send_batches(batches.into_iter(), BULK_CONCURRENCY, |_| {})
            .await
            .context("cannot replace the rows")?;
        Ok(row_count)
    }

    /// Returns upserts that give `fraction` of each tenant's live rows a new vector.
    pub fn plan_replacements(&self, fraction: f64) -> Vec<WriteBatch> {
        let batch_size = BULK_BATCH_BYTES / self.dataset.get_row_bytes();
        self.lock_write_stream()
            .generate_replacements(batch_size, fraction)
    }

    /// Records the initial rows as written, for a database that has restored them from a copy.
    pub fn record_restored_rows(&self) {
        let now = self.get_time();
        let writes = self.list_bulk_batches().map(|batch| WriteRecord {
            batch,
            scheduled_at: now,
            interval: now..now,
            result: Ok(()),
        });
        self.record.lock().writes.extend(writes);
    }

    /// Sends `batches`, `concurrency` at a time, and repeats each until it is acknowledged.
    pub async fn send_batches(
        self: &Arc<Self>,
        batches: impl Iterator<Item = WriteBatch>,
        concurrency: usize,
        report_progress: impl Fn(u64),
    ) -> Result<()> {
        let mut results = stream::iter(batches)
            .map(|batch| {
                let workload = self.clone();
                tokio::spawn(async move {
                    let send_batch = || workload.send_write(batch.clone(), workload.get_time());
                    wait_until(BULK_RETRY_TIMEOUT, send_batch)
                        .await
                        .map(|()| batch.ids.len() as u64)
                })
            })
            .buffer_unordered(concurrency);
        while let Some(result) = results.next().await {
            report_progress(result??);
        }
        Ok(())
    }

    /// Returns the upserts of the initial rows.
    pub fn list_bulk_batches(&self) -> impl Iterator<Item = WriteBatch> {
        let corpus = &self.dataset.corpus;
        let batch_size = BULK_BATCH_BYTES / self.dataset.get_row_bytes();
        (0..corpus.get_tenant_count()).flat_map(move |tenant| {
            let row_count = corpus.get_row_count(tenant);
            (0..row_count)
                .step_by(batch_size)
                .map(move |first_id| WriteBatch {
                    tenant,
                    ids: (first_id..row_count).take(batch_size).collect(),
                    revision: Some(INITIAL_REVISION),
                    superseded: None,
                })
        })
    }

    /// Waits until all replicas but `stopped_index` have the same row count and have indexed every
    /// vector. No write may be in flight.
    pub async fn wait_until_indexed(&self, stopped_index: Option<usize>) -> Result<()> {
        wait_until(INDEXING_TIMEOUT, || async {
            // A replica that does not answer ends the wait at once, with the inner error.
            let states = self.list_replica_states(stopped_index).await;
            if let Ok(states) = &states {
                let is_indexed = |state: &ReplicaState| {
                    state.waiting_for.is_none()
                        && state.unindexed_count == 0
                        && state.row_count == states[0].row_count
                };
                ensure!(
                    states.iter().all(is_indexed),
                    "the replicas are indexing: {states:?}"
                );
            }
            Ok(states.map(drop))
        })
        .await?
    }

    /// Returns the index of a replica that is not the leader.
    pub async fn find_follower(&self) -> Result<usize> {
        let states = self.list_replica_states(None).await?;
        states
            .iter()
            .rposition(|state| !state.is_leader)
            .context("the shard has no follower")
    }

    /// Returns the index of the leader.
    pub async fn find_leader(&self) -> Result<usize> {
        let states = self.list_replica_states(None).await?;
        states
            .iter()
            .position(|state| state.is_leader)
            .context("the shard has no leader")
    }

    async fn list_replica_states(&self, stopped_index: Option<usize>) -> Result<Vec<ReplicaState>> {
        let indexes =
            (0..self.database.get_replica_count()).filter(|&index| Some(index) != stopped_index);
        try_join_all(indexes.map(|index| self.database.get_replica_state(index))).await
    }

    /// Returns the next batch of the mix of 80% upserts and 20% deletes.
    pub fn plan_mixed_write(&self) -> WriteBatch {
        self.lock_write_stream()
            .generate_mixed_batch(&self.dataset.corpus)
    }

    /// Returns an upsert of one row.
    pub fn plan_single_upsert(&self) -> WriteBatch {
        self.lock_write_stream()
            .generate_single_upsert(&self.dataset.corpus)
    }

    /// Changes the distribution of the queries that are planned from now on.
    pub fn set_query_mix(&self, mix: QueryMix) {
        *self.query_mix.write() = mix;
    }

    /// Returns a query with a vector that no earlier query had.
    pub fn plan_query(&self, scheduled_at: Duration) -> QueryPlan {
        self.build_query_plan(QuerySource::Sample, Some(scheduled_at))
    }

    /// Like [`Self::plan_query`], for `tenant`.
    pub(crate) fn plan_tenant_query(&self, tenant: u32, scheduled_at: Duration) -> QueryPlan {
        // No row has such an id, so the passage is a new sample from the tenant's topics.
        let select_source = |index| {
            QuerySource::Passage(Passage {
                tenant,
                id: u64::MAX - index,
                revision: 0,
            })
        };
        self.build_query_plan(select_source, Some(scheduled_at))
    }

    /// Returns a query for the passage that was superseded last. An ordinary query rarely has a
    /// recently written row among its hits, whereas a stale replica returns this one first.
    pub(crate) fn plan_staleness_probe(&self) -> QueryPlan {
        let source = self.last_superseded.lock().map(QuerySource::Passage);
        self.build_query_plan(|index| source.unwrap_or(QuerySource::Sample(index)), None)
    }

    fn build_query_plan(
        &self,
        select_source: impl FnOnce(u64) -> QuerySource,
        scheduled_at: Option<Duration>,
    ) -> QueryPlan {
        let index = self.next_query_index.fetch_add(1, Ordering::Relaxed);
        let source = select_source(index);
        let generation_index = if self.dataset.is_migrating {
            self.has_all_generations(self.dataset.get_query_tenant(source))
                .into()
        } else {
            index as usize % self.dataset.generations.len()
        };
        let mix = *self.query_mix.read();
        QueryPlan {
            source,
            generation_index,
            parameters: mix.select_parameters(index, self.dataset.has_payloads),
            uses_token: mix.uses_token(index),
            replica_index: None,
            scheduled_at,
        }
    }

    /// Sends and records a write.
    pub async fn send_write(&self, batch: WriteBatch, scheduled_at: Duration) -> Result<()> {
        let (tenant, sent_at) = (batch.tenant, self.get_time());
        let result = match batch.revision {
            Some(revision) => {
                let passages = batch.ids.iter().map(|&id| Passage {
                    tenant,
                    id,
                    revision,
                });
                let mut rows: Vec<_> = passages
                    .map(|passage| self.dataset.generate_row(passage))
                    .collect();
                if self.dataset.is_migrating && revision == INITIAL_REVISION {
                    rows.iter_mut().for_each(|row| row.vectors.truncate(1));
                }
                self.database.upsert_rows(tenant, rows).await
            }
            None => self.database.delete_rows(tenant, &batch.ids).await,
        };
        let interval = sent_at..self.get_time();
        if result.is_ok() {
            *self.last_superseded.lock() = batch.superseded;
        }
        let outcome = result.clone().map_err(|error| anyhow!(error.message));
        self.record.lock().writes.push(WriteRecord {
            batch,
            scheduled_at,
            interval,
            result,
        });
        outcome
    }

    /// Sends and records a query.
    pub async fn send_query(&self, plan: QueryPlan) -> Result<()> {
        self.send_query_in_session(plan, self.database.as_ref(), self.get_time())
            .await
    }

    /// Like [`Self::send_query`]. The token of `session` must cover the writes acknowledged before
    /// `token_time`.
    pub async fn send_query_in_session(
        &self,
        plan: QueryPlan,
        session: &dyn Database,
        token_time: Duration,
    ) -> Result<()> {
        let (tenant, vector) = self.dataset.embed_query(plan.source, plan.generation_index);
        let request = QueryRequest {
            tenant,
            generation_index: plan.generation_index,
            vector,
            parameters: plan.parameters,
            uses_token: plan.uses_token,
            replica_index: plan.replica_index,
        };
        let result = session.find_neighbors(request).await;
        let interval = token_time..self.get_time();
        let (result, outcome) = match result {
            Ok(mut answer) => {
                answer.hits.shrink_to_fit();
                (Ok(answer), Ok(()))
            }
            Err(error) => (Err(format!("{error:#}")), Err(error)),
        };
        self.record.lock().push_query(QueryRecord {
            plan,
            tenant,
            interval,
            result,
        });
        outcome
    }
}
