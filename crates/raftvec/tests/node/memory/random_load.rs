//! Full nodes under `RLIMIT_DATA` get bursts of expensive operations in random order, and restart between them.
//!
//! `RAFTVEC_TEST_SEED` selects another order.

use std::collections::BTreeSet;

use futures::StreamExt;
use raftvec_api::{
    Facet, IdList, ItemId, ItemVectors, KeyList, Order, OrderedScroll, Projection, Scroll,
    UpdateVectors, WriteResponse,
};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::resource_limit::set_initial_data_limit;
use super::sparse_vectors::{build_item, build_vector, create_sparse_collection};
use super::*;

/// Their payloads exceed the nodes' limit.
const MAX_ITEM_COUNT: usize = 30_000;
const SPARSE_ITEM_COUNT: u64 = 300;
const ROUND_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Burst {
    Deletes,
    DeleteByFilter,
    Replacements,
    PayloadEdits,
    SparseItemEdits,
    SparseVectorUpdates,
    Reads,
}

struct Workload {
    session: Session,
    sparse_session: Session,
    random: StdRng,
    /// The items of `session`.
    ids: BTreeSet<u64>,
    next_id: u64,
}

/// Returns false for a refusal for lack of resources, which has no effect.
fn is_accepted<T>(result: Result<T, Error>) -> Result<bool> {
    match result {
        Err(error) if matches!(error.code(), ErrorCode::MemoryFull | ErrorCode::Overloaded) => {
            Ok(false)
        }
        result => Ok(result.map(|_| true)?),
    }
}

fn select_ids(ids: impl IntoIterator<Item = u64>) -> Selection {
    let ids = ids.into_iter().map(ItemId::from).collect();
    Selection::Ids(IdList { ids })
}

fn set_fields(key: &str, fields: Value) -> Change {
    Change::Set(SetPayload {
        payload: fields.to_string().into(),
        key: key.into(),
    })
}

impl Workload {
    /// Payloads on disk leave memory only after a save, so a refusal ends nothing with them.
    async fn fill_nodes(&mut self, has_payloads_on_disk: bool) -> Result<()> {
        while self.ids.len() < MAX_ITEM_COUNT {
            let upsert = || upsert_batch(&self.session, self.next_id);
            if has_payloads_on_disk {
                wait_until(TIMEOUT, || async { Ok(upsert().await?) }).await?;
            } else if !is_accepted(upsert().await)? {
                break;
            }
            self.ids
                .extend(self.next_id..self.next_id + BATCH_ITEM_COUNT);
            self.next_id += BATCH_ITEM_COUNT;
        }
        Ok(())
    }

    fn draw_ids(&mut self, count: usize) -> Vec<u64> {
        let mut ids = self.ids.iter().copied().sample(&mut self.random, count);
        ids.shuffle(&mut self.random);
        ids
    }

    async fn run_burst(&mut self, burst: Burst) -> Result<()> {
        match burst {
            Burst::Deletes => {
                let ids = self.draw_ids(self.ids.len() / 2);
                let session = &self.session;
                let deletes = ids.chunks(ids.len() / 100 + 1).map(|ids| async move {
                    let delete = || session.delete(ids.iter().map(|&id| id.into()).collect());
                    wait_until(TIMEOUT, || async { Ok(delete().await?) }).await
                });
                let results = futures::stream::iter(deletes).buffer_unordered(32);
                let results: Vec<Result<WriteResponse>> = results.collect().await;
                results
                    .into_iter()
                    .try_for_each(|result| result.map(drop))?;
                ids.iter().for_each(|id| _ = self.ids.remove(id));
            }
            Burst::DeleteByFilter => {
                let group = self.random.random_range(0..8);
                let filter = Filter::match_any("group", [group as i64]);
                if is_accepted(self.session.delete_by_filter(filter).await)? {
                    self.ids.retain(|id| id % 8 != group);
                }
            }
            Burst::Replacements => {
                for id in self.draw_ids(30) {
                    let first_id = id - id % BATCH_ITEM_COUNT;
                    if is_accepted(upsert_batch(&self.session, first_id).await)? {
                        self.ids.extend(first_id..first_id + BATCH_ITEM_COUNT);
                    }
                }
            }
            Burst::PayloadEdits => {
                let keys = vec!["list".into(), "list[].x".into()];
                for (count, change) in [
                    (2_000, set_fields("", json!({"is_edited": true}))),
                    (
                        20,
                        set_fields("", json!({"list": vec![json!({}); 100_000]})),
                    ),
                    (2_000, set_fields("list[]", json!({"x": 1}))),
                    (2_000, Change::DeleteKeys(KeyList { keys })),
                ] {
                    let selection = select_ids(self.draw_ids(count));
                    is_accepted(self.session.edit_payload(selection, change).await)?;
                }
            }
            Burst::SparseItemEdits => {
                for rare_id in 40..SPARSE_ITEM_COUNT {
                    let selection = select_ids((0..40).chain([rare_id]));
                    let change = set_fields("", json!({"last_id": rare_id}));
                    is_accepted(self.sparse_session.edit_payload(selection, change).await)?;
                }
            }
            Burst::SparseVectorUpdates => {
                let items = (0..SPARSE_ITEM_COUNT).map(|id| ItemVectors {
                    id: Some(id.into()),
                    sparse_vectors: vec![build_vector(self.random.random_range(0..1_000))],
                    ..ItemVectors::default()
                });
                let update = UpdateVectors {
                    items: items.collect(),
                    ..UpdateVectors::default()
                };
                is_accepted(self.sparse_session.update_vectors(update).await)?;
            }
            Burst::Reads => self.run_reads().await?,
        }
        Ok(())
    }

    async fn run_reads(&self) -> Result<()> {
        let projection = Some(Projection::new(true, true));
        let results = tokio::join!(
            self.session.query(Query {
                vector: Some(Vector::new("", &[1.0, 0.0])),
                k: 1_000,
                projection: projection.clone(),
                ..Query::default()
            }),
            self.session.scroll(Scroll {
                limit: 100_000,
                projection,
                ..Scroll::default()
            }),
            self.session.scroll_in_order(OrderedScroll {
                order: Some(Order {
                    key: "group".into(),
                    ..Order::default()
                }),
                limit: 20_000,
                ..OrderedScroll::default()
            }),
            self.session.count_values(Facet {
                key: "group".into(),
                limit: 10,
                ..Facet::default()
            }),
        );
        is_accepted(results.0)?;
        is_accepted(results.1)?;
        is_accepted(results.2)?;
        is_accepted(results.3).map(drop)
    }

    async fn check_items(&self) -> Result<()> {
        assert_eq!(self.sparse_session.count(None).await?, SPARSE_ITEM_COUNT);
        let count = self.session.count(Some(Filter::match_any("group", 0..8)));
        assert_eq!(count.await?, self.ids.len() as u64);
        Ok(())
    }
}

fn check_processes(cluster: &mut LocalCluster) -> Result<()> {
    for node in &mut cluster.nodes {
        let status = node.try_wait()?;
        ensure!(
            status.is_none(),
            "node {} exited with {status:?}",
            node.name
        );
    }
    Ok(())
}

async fn restart_nodes(cluster: &mut LocalCluster) -> Result<()> {
    check_processes(cluster)?;
    cluster.nodes.iter_mut().try_for_each(LocalNode::kill)?;
    cluster.start_nodes()?;
    cluster.wait_until_ready().await
}

async fn run_rounds(
    cluster: &mut LocalCluster,
    workload: &mut Workload,
    has_payloads_on_disk: bool,
) -> Result<()> {
    use Burst::*;
    for _ in 0..ROUND_COUNT {
        let mut bursts = [
            Deletes,
            DeleteByFilter,
            Replacements,
            PayloadEdits,
            SparseItemEdits,
            SparseVectorUpdates,
            Reads,
        ];
        bursts.shuffle(&mut workload.random);
        workload.fill_nodes(has_payloads_on_disk).await?;
        for burst in bursts {
            println!("{burst:?} with item_count={}", workload.ids.len());
            workload.run_burst(burst).await?;
            // These entries take the most memory for their size.
            if matches!(burst, Deletes | SparseItemEdits) || workload.random.random_ratio(1, 4) {
                restart_nodes(cluster).await?;
                workload.check_items().await?;
            }
        }
    }
    workload.check_items().await?;
    check_processes(cluster)
}

async fn run_random_load(node_count: usize, has_payloads_on_disk: bool) -> Result<()> {
    let seed = std::env::var("RAFTVEC_TEST_SEED").map_or(Ok(1), |seed| seed.parse())?;
    let mut arguments = vec!["--recovery-budget-ms=60000".to_owned()];
    arguments.extend(has_payloads_on_disk.then(|| "--payloads-on-disk".into()));
    let (mut cluster, session) = start_nodes(node_count, &arguments).await?;
    let sparse_session = create_sparse_collection(&cluster, "sparse").await?;
    let items = (0..SPARSE_ITEM_COUNT).map(build_item);
    sparse_session.upsert(items.collect()).await?;
    cluster
        .nodes
        .iter_mut()
        .try_for_each(set_initial_data_limit)?;
    restart_nodes(&mut cluster).await?;
    let mut workload = Workload {
        session,
        sparse_session,
        random: StdRng::seed_from_u64(seed),
        ids: BTreeSet::new(),
        next_id: 0,
    };
    let result = run_rounds(&mut cluster, &mut workload, has_payloads_on_disk).await;
    result.with_context(|| format!("seed={seed}\n{}", cluster.format_log_tails()))
}

#[tokio::test(flavor = "multi_thread")]
async fn full_nodes_survive_random_bursts_and_restarts() -> Result<()> {
    run_random_load(3, false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_payloads_on_disk_survives_random_bursts_and_restarts() -> Result<()> {
    run_random_load(1, true).await
}
