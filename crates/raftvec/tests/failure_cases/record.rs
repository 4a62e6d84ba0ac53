//! The acknowledged writes of one tenant, for scenarios that choose their own ids.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use anyhow::Result;
use raftvec_api::{BackfillVector, Item, Projection, Query, Scroll, Vector};
use raftvec_client::Session;
use raftvec_harness::{Dataset, NEIGHBOR_COUNT, wait_until};
use raftvec_synthetic::{Passage, compute_score, find_neighbors};

use crate::fixture::{DIMENSION, Fixture, TIMEOUT};

pub const MIN_RECALL: f64 = 0.95;
const BATCH_SIZE: usize = 1_000;
const SCORE_TOLERANCE: f32 = 1e-4;

static DATASET: LazyLock<Dataset> =
    LazyLock::new(|| Dataset::new(1, 100_000, 1, DIMENSION, 2).unwrap());

/// Generation 0 is `v1`, and generation 1 is the unrelated `v2`.
pub fn generate_vector(generation_index: usize, id: u64, revision: u32) -> Vec<f32> {
    let latent = DATASET.corpus.generate_passage(Passage {
        tenant: 0,
        id,
        revision,
    });
    DATASET.generations[generation_index].model.embed(&latent)
}

pub fn generate_query(query_index: u64) -> Vec<f32> {
    DATASET.generations[0]
        .model
        .embed(&DATASET.corpus.generate_query(query_index).1)
}

pub fn build_query(vector: &[f32]) -> Query {
    Query {
        vector: Some(Vector::new("v1", vector)),
        k: NEIGHBOR_COUNT as u32,
        ..Default::default()
    }
}

pub fn build_item(id: u64, vector: &[f32]) -> Item {
    Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("v1", vector)],
        payload: format!(r#"{{"number":{id}}}"#).into(),
        version: 0,
        sparse_vectors: Vec::new(),
    }
}

/// Builds vectors of `v2` that depend on each item's version.
pub fn build_backfill(items: &[Item]) -> Vec<BackfillVector> {
    let build_vector = |item: &Item| BackfillVector {
        id: item.id.clone(),
        version: item.version,
        vector: Some(Vector::new(
            "v2",
            &generate_vector(1, get_id(item), item.version as u32),
        )),
        ..Default::default()
    };
    items.iter().map(build_vector).collect()
}

pub fn get_id(item: &Item) -> u64 {
    item.id.as_ref().unwrap().as_number().unwrap()
}

/// Repeats a request that may be refused, such as a read that is restricted to one node.
pub async fn retry_request<T, F: Future<Output = raftvec_api::Result<T>>>(
    request: impl Fn() -> F,
) -> Result<T> {
    wait_until(TIMEOUT, || async { Ok(request().await?) }).await
}

pub struct Record {
    pub session: Session,
    /// The `v1` vector of each live item.
    pub vectors: BTreeMap<u64, Vec<f32>>,
}

impl Record {
    pub fn new(session: Session) -> Self {
        Self {
            session,
            vectors: BTreeMap::new(),
        }
    }

    pub async fn upsert_items(
        &mut self,
        ids: impl IntoIterator<Item = u64>,
        revision: u32,
    ) -> Result<()> {
        self.upsert_vectors(
            ids.into_iter()
                .map(|id| (id, generate_vector(0, id, revision))),
        )
        .await
    }

    pub async fn upsert_vectors(
        &mut self,
        rows: impl Iterator<Item = (u64, Vec<f32>)>,
    ) -> Result<()> {
        let mut rows = rows.peekable();
        while rows.peek().is_some() {
            let batch = Vec::from_iter(rows.by_ref().take(BATCH_SIZE));
            self.session
                .upsert(
                    batch
                        .iter()
                        .map(|(id, vector)| build_item(*id, vector))
                        .collect(),
                )
                .await?;
            self.vectors.extend(batch);
        }
        Ok(())
    }

    pub async fn delete_items(&mut self, ids: impl IntoIterator<Item = u64>) -> Result<()> {
        for batch in Vec::from_iter(ids).chunks(BATCH_SIZE) {
            let response = self
                .session
                .delete(batch.iter().map(|&id| id.into()).collect())
                .await?;
            let expected_count = batch
                .iter()
                .filter_map(|id| self.vectors.remove(id))
                .count();
            assert_eq!(response.affected_count, expected_count as u64);
        }
        Ok(())
    }

    pub fn find_neighbors(&self, query: &[f32], k: usize) -> Vec<raftvec_synthetic::Neighbor> {
        find_neighbors(
            query,
            k,
            self.vectors.iter().map(|(&id, vector)| (id, vector)),
        )
    }

    /// Sends `queries` to the nodes in turn. Asserts that each has 10 distinct hits with the scores
    /// of the recorded vectors, and that the mean recall, which it returns, is sufficient.
    pub async fn check_recall(
        &self,
        fixture: &Fixture,
        queries: impl IntoIterator<Item = Vec<f32>>,
    ) -> Result<f64> {
        let (mut found_count, mut expected_count) = (0, 0);
        for (query, &node_id) in queries.into_iter().zip(fixture.node_ids.iter().cycle()) {
            let session = self.session.with_read_node(node_id);
            let minimum_score = self
                .find_neighbors(&query, NEIGHBOR_COUNT)
                .last()
                .unwrap()
                .score;
            let mut ids = BTreeSet::new();
            for hit in retry_request(|| session.query(build_query(&query)))
                .await?
                .hits
            {
                let id = get_id(&hit.item.unwrap());
                assert!(
                    self.vectors.contains_key(&id) && ids.insert(id),
                    "id={id} is deleted or repeated"
                );
                let expected_score = compute_score(&query, &self.vectors[&id]);
                assert!(
                    (hit.score - expected_score).abs() < SCORE_TOLERANCE,
                    "id={id} has score={}, expected {expected_score}",
                    hit.score
                );
                found_count += usize::from(expected_score >= minimum_score);
            }
            assert_eq!(ids.len(), NEIGHBOR_COUNT);
            expected_count += NEIGHBOR_COUNT;
        }
        let recall = found_count as f64 / expected_count as f64;
        assert!(recall >= MIN_RECALL, "recall={recall}");
        Ok(recall)
    }

    /// Asserts that every node holds exactly the recorded items, and no outdated `v2` vector.
    pub async fn check_replicas(&self, fixture: &Fixture) -> Result<()> {
        for &node_id in &fixture.node_ids {
            let session = self.session.with_read_node(node_id);
            let mut expected_ids = self.vectors.keys().copied();
            let mut scroll = Scroll {
                limit: BATCH_SIZE as u32,
                projection: Some(Projection::new(false, true)),
                ..Default::default()
            };
            loop {
                let page = retry_request(|| session.scroll(scroll.clone())).await?;
                for item in &page.items {
                    assert_eq!(Some(get_id(item)), expected_ids.next(), "node_id={node_id}");
                    self.assert_vectors_match(item);
                }
                scroll.start_id = page.next_id;
                if scroll.start_id.is_none() {
                    break;
                }
            }
            assert_eq!(expected_ids.next(), None, "node_id={node_id} lacks an item");
        }
        Ok(())
    }

    fn assert_vectors_match(&self, item: &Item) {
        let id = get_id(item);
        let assert_match = |actual: &Vector, expected: &[f32]| {
            let score = compute_score(&actual.to_floats(), expected);
            assert!(
                (score - 1.0).abs() < SCORE_TOLERANCE,
                "id={id} has another vector in {}",
                actual.generation
            );
        };
        assert_match(item.find_vector("v1").unwrap(), &self.vectors[&id]);
        if let Some(vector) = item.find_vector("v2") {
            assert_match(vector, &generate_vector(1, id, item.version as u32));
        }
    }
}
