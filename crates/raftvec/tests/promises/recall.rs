//! Recall against brute force, with two embedding models of the same dimension.

use std::collections::BTreeMap;

use anyhow::ensure;
use raftvec_api::*;
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, wait_until};
use raftvec_synthetic::{Corpus, Model, Passage, find_neighbors};

use crate::fixture::*;

const GENERATIONS: [&str; 2] = ["v1", "v2"];
const DIMENSION: usize = 128;
const K: usize = 10;
const QUERY_COUNT: u64 = 100;
const WARMUP_QUERY_COUNT: u64 = 1_000;

struct Dataset {
    corpus: Corpus,
    models: [Model; 2],
    /// The live vectors of each generation, by id.
    vectors: [BTreeMap<u64, Vec<f32>>; 2],
}

impl Dataset {
    async fn load_into_new_cluster(item_count: u64) -> (Fixture, Self) {
        let generations = GENERATIONS.map(|name| GenerationSpec {
            name: name.into(),
            dimension: DIMENSION as u32,
            metric: Metric::Cosine.into(),
            ..Default::default()
        });
        let options = ClusterOptions {
            arguments: vec!["--graph-threshold=20000".into()],
            ..ClusterOptions::new(env!("CARGO_BIN_EXE_raftvec"), 3)
        };
        let fixture = Fixture::start_with(
            options,
            CollectionSpec {
                generations: generations.into(),
                ..build_spec(1)
            },
        )
        .await;
        let mut dataset = Self {
            corpus: Corpus::new(1, item_count, 1),
            models: [2, 3].map(|seed| Model::new(seed, DIMENSION)),
            vectors: Default::default(),
        };
        dataset
            .upsert_passages(&fixture.session, 0..item_count, 0)
            .await;
        (fixture, dataset)
    }

    async fn upsert_passages(
        &mut self,
        session: &Session,
        ids: impl Iterator<Item = u64>,
        revision: u32,
    ) {
        let items = Vec::from_iter(ids.map(|id| {
            let latent = self.corpus.generate_passage(Passage {
                tenant: 0,
                id,
                revision,
            });
            let vectors = (0..2).map(|generation| {
                let values = self.models[generation].embed(&latent);
                let vector = Vector::new(GENERATIONS[generation], &values);
                self.vectors[generation].insert(id, values);
                vector
            });
            Item {
                id: Some(id.into()),
                vectors: vectors.collect(),
                ..Default::default()
            }
        }));
        for batch in items.chunks(1_000) {
            session.upsert(batch.to_vec()).await.unwrap();
        }
    }

    fn build_query(&self, query_index: u64, generation: usize, model: usize) -> Query {
        let (_, latent) = self.corpus.generate_query(query_index);
        let values = self.models[model].embed(&latent);
        Query {
            vector: Some(Vector::new(GENERATIONS[generation], &values)),
            k: K as u32,
            ..Default::default()
        }
    }

    /// Searches `generation` with queries embedded by `model`. The expected neighbors are always
    /// those of the generation's own model.
    async fn measure_recall(&self, session: &Session, generation: usize, model: usize) -> f64 {
        let mut found_count = 0;
        for query_index in 0..QUERY_COUNT {
            let (_, latent) = self.corpus.generate_query(query_index);
            let live_vectors = &self.vectors[generation];
            let expected = find_neighbors(
                &self.models[generation].embed(&latent),
                K,
                live_vectors.iter().map(|(id, values)| (*id, values)),
            );
            let query = self.build_query(query_index, generation, model);
            let ids = retry_until_ok(|| query_ids(session, query.clone())).await;
            assert!(
                ids.len() == K && ids.iter().all(|id| live_vectors.contains_key(id)),
                "{ids:?}"
            );
            found_count += expected
                .iter()
                .filter(|neighbor| ids.contains(&neighbor.id))
                .count();
        }
        found_count as f64 / (QUERY_COUNT as usize * K) as f64
    }

    async fn assert_recall(&self, session: &Session) {
        for generation in 0..2 {
            // The first queries of each audit class scan, so they would not test the graph.
            for query_index in QUERY_COUNT..QUERY_COUNT + WARMUP_QUERY_COUNT {
                let query = self.build_query(query_index, generation, generation);
                retry_until_ok(|| query_ids(session, query.clone())).await;
            }
            let recall = self.measure_recall(session, generation, generation).await;
            assert!(
                recall >= 0.95,
                "generation index {generation} has recall {recall}"
            );
        }
    }

    async fn assert_wrong_model_fails(&self, session: &Session) {
        for (generation, model) in [(0, 1), (1, 0)] {
            let recall = self.measure_recall(session, generation, model).await;
            assert!(
                recall < 0.05,
                "model {model} has recall {recall} in generation index {generation}"
            );
        }
    }
}

/// At this size, cells answer every query. The next test repeats the checks on calibrated graphs.
#[tokio::test]
async fn wrong_model_gives_near_zero_recall_and_each_generation_is_unaffected_by_the_other() {
    let (fixture, dataset) = Dataset::load_into_new_cluster(5_000).await;
    dataset.assert_recall(&fixture.session).await;
    dataset.assert_wrong_model_fails(&fixture.session).await;
}

#[tokio::test]
async fn recovered_replicas_load_the_graph_and_keep_recall() {
    const ITEM_COUNT: u64 = 30_000;
    const REPLACED_COUNT: u64 = 1_000;
    let (mut fixture, mut dataset) = Dataset::load_into_new_cluster(ITEM_COUNT).await;
    for node_index in 0..3 {
        let check_linked = || async {
            let status = fixture.get_replica_status(node_index).await;
            ensure!(
                status.item_count == ITEM_COUNT
                    && status.unlinked_count == 0
                    && status.measured_recall.is_some(),
                "{status:?}"
            );
            Ok(())
        };
        wait_until(5 * TIMEOUT, check_linked).await.unwrap();
    }
    dataset.assert_recall(&fixture.session).await;
    dataset.assert_wrong_model_fails(&fixture.session).await;
    fixture.trim_logs().await;
    dataset
        .upsert_passages(&fixture.session, 0..REPLACED_COUNT, 1)
        .await;
    fixture
        .session
        .delete(build_ids((0..ITEM_COUNT).step_by(10)))
        .await
        .unwrap();
    dataset
        .vectors
        .iter_mut()
        .for_each(|vectors| vectors.retain(|id, _| id % 10 != 0));

    for (node_index, loses_disk) in [(0, false), (1, true)] {
        fixture.cluster.nodes[node_index].kill().unwrap();
        if loses_disk {
            fixture.cluster.nodes[node_index].wipe_disk().unwrap();
        }
        fixture.start_stopped_nodes().await;
        let status = fixture.get_replica_status(node_index).await;
        assert!(
            status.unlinked_count <= 2 * REPLACED_COUNT,
            "the graph is being rebuilt: {status:?}"
        );
        dataset
            .assert_recall(
                &fixture
                    .session
                    .with_read_node(fixture.get_node_id(node_index).await),
            )
            .await;
    }
}
