//! Compares a shard with a reference model under seeded random operations, and with a second
//! replica that batches the log differently and restarts at random points.

mod item_writes;
mod payloads;
mod reference;
mod workload;

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use reference::{Model, ModelTenant};
use workload::{TENANT_NAMES, draw_filter, draw_id, draw_write};

use crate::support::*;

const SEED_COUNT: u64 = 40;
const STEP_COUNT: usize = 400;
/// How many of its latest writes the client may retry.
const RETRY_WINDOW: usize = 10;

/// A replica that has applied random writes, each checked against the model.
pub struct CheckedReplica {
    pub replica: Replica,
    model: Model,
    random: Random,
    /// The command and result of each write, by sequence number.
    history: Vec<(Bytes, Result<WriteResponse>)>,
    /// A write that was planned before the writes since then.
    planned_write: Option<(&'static str, Write, WritePlan)>,
    has_unfinished_replacement: bool,
}

impl CheckedReplica {
    pub fn new(seed: u64, segment_bytes: usize) -> Self {
        Self {
            replica: Replica::from_config(ShardConfig {
                segment_bytes,
                ..create_config(&["g0"])
            }),
            model: Model::new(&TENANT_NAMES, "g0"),
            random: Random::seed_from_u64(seed),
            history: Vec::new(),
            planned_write: None,
            has_unfinished_replacement: false,
        }
    }

    pub fn apply_random_write(&mut self) {
        let lowest_sequence = self.history.len().saturating_sub(RETRY_WINDOW);
        if self.random.random_bool(0.1)
            && let Some((command, expected)) =
                self.history[lowest_sequence..].choose(&mut self.random)
        {
            let result =
                (self.replica.apply_command(command.clone())).map(|response| WriteResponse {
                    is_duplicate: false,
                    ..response
                });
            assert_eq!(&result, expected);
            return;
        }
        let write_id = WriteId {
            client_id: vec![7; 16].into(),
            sequence: self.history.len() as u64,
            lowest_outstanding_sequence: lowest_sequence as u64,
            ..WriteId::default()
        };
        if self.random.random_bool(0.2)
            && let Some(write) = self.planned_write.take()
        {
            return self.apply_planned_write(write, write_id);
        }
        let (tenant, operation) = draw_write(&mut self.random, &self.model);
        if self.planned_write.is_none() && self.replica.shard.needs_plan(&operation) {
            let request = self
                .replica
                .select_tenant(tenant)
                .create_request(operation.clone(), None);
            self.planned_write = Some((tenant, operation, self.replica.plan_write(&request, None)));
            return self.apply_random_write();
        }
        let expected = self.model.apply_write(
            tenant,
            &operation,
            self.replica.shard.get_applied_index() + 1,
        );
        let result = self
            .replica
            .select_tenant(tenant)
            .try_write_with_id(operation.clone(), Some(write_id));
        let outcome = result
            .as_ref()
            .map(|response| response.affected_count)
            .map_err(Error::code);
        assert_eq!(outcome, expected, "{operation:?}");
        self.history
            .push((self.replica.log.last().unwrap().1.clone().unwrap(), result));
    }

    /// Acts as a leader does, but also makes some small writes bulk writes.
    fn apply_planned_write(
        &mut self,
        (tenant, operation, mut plan): (&str, Write, WritePlan),
        write_id: WriteId,
    ) {
        let request = self
            .replica
            .select_tenant(tenant)
            .create_request(operation.clone(), Some(write_id));
        let is_bulk = self.random.random_bool(0.5)
            && (operation.is_replacement()
                || matches!(
                    operation,
                    Write::DeleteByFilter(_) | Write::DeleteTenant(_) | Write::EditPayload(_)
                ));
        plan.is_bulk = is_bulk && plan.item_count > 0;
        let mut result = self.replica.apply_plan(&request, &plan);
        if result.as_ref().is_err_and(|error| error.is_deferred) {
            plan = self.replica.plan_write(&request, Some(&plan));
            plan.is_bulk = is_bulk && plan.item_count > 0;
            result = self.replica.apply_plan(&request, &plan);
        }
        let (log_index, command) = self.replica.log.last().unwrap().clone();
        if self.replica.shard.has_bulk_write(tenant) {
            self.has_unfinished_replacement = operation.is_replacement();
            self.check_reads(&self.replica.shard.clone());
            while self.replica.continue_bulk_write(tenant) {}
            self.has_unfinished_replacement = false;
            result.as_mut().unwrap().token = Some(self.replica.shard.create_token());
        }
        let outcome = result.as_ref().map(|response| response.affected_count);
        let expected = self.model.apply_write(tenant, &operation, log_index);
        assert_eq!(outcome.map_err(Error::code), expected, "{operation:?}");
        self.history.push((command.unwrap(), result));
    }

    /// Checks every kind of read on `shard`, which must have applied the whole log.
    pub fn check_reads(&mut self, shard: &std::sync::Arc<Shard>) {
        let create_reader = |name| Reader {
            shard: shard.clone(),
            target: create_target(name, 0),
        };
        for name in TENANT_NAMES {
            let (reader, tenant, random) = (
                create_reader(name),
                &self.model.tenants[name],
                &mut self.random,
            );
            let filter = random
                .random_bool(0.5)
                .then(|| draw_filter(random, &self.model));
            let matches = tenant.list_matches(filter.as_ref());
            assert_eq!(
                reader
                    .scroll_pages(filter.clone(), random.random_range(1..60))
                    .concat(),
                matches
            );
            assert_eq!(reader.count_items(filter.clone()), Ok(matches.len() as u64));
            let ids: Vec<_> = (0..20).map(|_| draw_id(random)).collect();
            let expected_items = ids
                .iter()
                .filter_map(|id| tenant.items.get(id).cloned())
                .collect();
            assert_eq!(reader.get_items(ids), Ok(expected_items));
            for generation in &self.model.generations {
                let query = Query {
                    vector: Some(create_vector(generation, random.random())),
                    k: random.random_range(1..40),
                    filter: filter.clone(),
                    projection: FULL_PROJECTION,
                    exact: random.random_bool(0.5),
                    effective_k: [None, Some(0), Some(2), Some(u32::MAX)]
                        [random.random_range(0..4)],
                    search_after: None,
                    ..Default::default()
                };
                check_query(&reader, tenant, query);
            }
            check_description(
                &reader,
                &self.model,
                &[tenant],
                self.has_unfinished_replacement,
            );
        }
        check_description(
            &create_reader(""),
            &self.model,
            &Vec::from_iter(self.model.tenants.values()),
            self.has_unfinished_replacement,
        );
    }
}

fn check_query(reader: &Reader, tenant: &ModelTenant, query: Query) {
    let vector = query.vector.clone().unwrap();
    let missing_count = tenant.count_missing(&vector.generation);
    let result = reader.query_hits(query.clone());
    if missing_count > 0 {
        let error = result.unwrap_err();
        return assert_eq!(
            (error.code(), error.missing_count),
            (ErrorCode::GenerationIncomplete, missing_count)
        );
    }
    let compute_distance = |item: &Item| {
        let pairs = item
            .find_vector(&vector.generation)
            .unwrap()
            .iter_floats()
            .zip(vector.iter_floats());
        pairs
            .map(|(left, right)| (left - right).powi(2))
            .sum::<f32>()
            .sqrt()
    };
    let matches = tenant.list_matches(query.filter.as_ref());
    let mut expected_scores: Vec<_> = matches.iter().map(compute_distance).collect();
    expected_scores.sort_by(f32::total_cmp);
    expected_scores.truncate(query.k as usize);

    let hits = result.unwrap();
    assert_eq!(hits.len(), expected_scores.len());
    let mut ids = BTreeSet::new();
    for (hit, expected_score) in hits.into_iter().zip(expected_scores) {
        let item = hit.item.unwrap();
        assert!(matches.contains(&item), "{item:?} is not a live match");
        assert!((hit.score - compute_distance(&item)).abs() < 1e-5);
        assert!((hit.score - expected_score).abs() < 1e-5, "{query:?}");
        assert!(ids.insert(item.id));
    }
}

fn check_description(
    reader: &Reader,
    model: &Model,
    tenants: &[&ModelTenant],
    has_unfinished_replacement: bool,
) {
    // The rows of a full cell count as unlinked until maintenance has moved them.
    while reader.shard.get_unlinked_count() > 0 && reader.shard.run_index_maintenance() {}
    let mut description = reader.get_description();
    // A row that a bulk replacement has overwritten stays in its cell while the earlier view needs it.
    if has_unfinished_replacement {
        (description.generations.iter_mut()).for_each(|status| status.unlinked_count = 0);
    }
    let expected_statuses = model.generations.iter().map(|name| GenerationStatus {
        spec: Some(create_spec(name)),
        has_unnamed_alias: false,
        active: tenants
            .iter()
            .all(|tenant| tenant.active_generations.contains(name)),
        missing_count: tenants
            .iter()
            .map(|tenant| tenant.count_missing(name))
            .sum(),
        unlinked_count: 0,
    });
    assert_eq!(description.generations, Vec::from_iter(expected_statuses));
    assert!(
        description
            .payload_indexes
            .iter()
            .eq(model.payload_indexes.values())
    );
    let item_count: usize = tenants.iter().map(|tenant| tenant.items.len()).sum();
    assert_eq!(description.item_count, item_count as u64);
}

fn run_seed(seed: u64) {
    println!("seed={seed}");
    let mut leader = CheckedReplica::new(seed, 256 << (seed % 8));
    let follower = Replica::from_config(leader.replica.config.clone());
    let [repository, leader_repository] = [(); 2].map(|()| create_repository());
    follower.try_save(&repository).unwrap();
    for _ in 0..STEP_COUNT {
        leader.apply_random_write();
        match leader.random.random_range(0..40) {
            0..4 => leader.check_reads(&leader.replica.shard.clone()),
            4..8 => leader.replica.finish_maintenance(),
            8 => {
                // The files are written after later entries have applied.
                let (capture, log_index) = (
                    follower.shard.capture_snapshot(),
                    follower.shard.get_applied_index(),
                );
                follower.replay_log(&leader.replica.log);
                follower.finish_maintenance();
                publish_capture(capture, log_index, &repository).unwrap();
            }
            9 => follower
                .shard
                .restore(
                    &repository,
                    repository.get_newest_snapshot().unwrap().manifest(),
                )
                .unwrap(),
            10..12 => {
                follower.replay_log(&leader.replica.log);
                leader.check_reads(&follower.shard);
                assert_eq!(follower.get_digest(), leader.replica.get_digest());
            }
            // Reads meet indexes of different ages while maintenance is unfinished.
            12..16 => {
                leader.replica.shard.run_index_maintenance();
                leader.check_reads(&leader.replica.shard.clone());
            }
            // A save meets them too, and builds on the files of earlier saves.
            16 => {
                let replica = &leader.replica;
                let snapshot = replica.try_save(&leader_repository).unwrap();
                let restored = replica.try_restore(&leader_repository, snapshot.manifest());
                leader.check_reads(&restored.unwrap().shard);
            }
            _ => {}
        }
    }
    follower.replay_log(&leader.replica.log);
    let snapshot = follower.try_save(&repository).unwrap();
    let restored = follower.try_restore(&repository, snapshot.manifest());
    assert_eq!(
        restored.unwrap().compute_state_files(),
        leader.replica.compute_state_files()
    );
}

#[test]
fn replicas_match_the_model_and_write_identical_files() {
    let seed_count =
        std::env::var("RAFTVEC_MODEL_SEEDS").map_or(SEED_COUNT, |text| text.parse().unwrap());
    (0..seed_count).for_each(run_seed);
}

#[test]
fn pipelined_batch_gives_the_results_and_state_of_single_entries() {
    for seed in 0..3 {
        let mut leader = CheckedReplica::new(seed, 2_048);
        (0..3_000).for_each(|_| leader.apply_random_write());
        let log = &leader.replica.log;
        let commands = log.iter().flat_map(|(_, command)| command);
        assert!(commands.map(|command| command.len()).sum::<usize>() > 256 << 10);
        let [serial, pipelined] =
            [(); 2].map(|()| Replica::from_config(leader.replica.config.clone()));
        let expected_results = log
            .chunks(1)
            .flat_map(|entry| serial.shard.apply(entry).unwrap());
        assert!(expected_results.eq(pipelined.shard.apply(log).unwrap()));
        leader.check_reads(&pipelined.shard);
        assert_eq!(pipelined.shard.get_digests(), serial.shard.get_digests());
        assert_eq!(
            pipelined.compute_state_files(),
            serial.compute_state_files()
        );
    }
}

#[test]
fn model_catches_skipped_deduplication() {
    assert_mutation_is_caught(Mutation::SkipDeduplication, || run_seed(0));
}

#[test]
fn model_catches_stale_backfill() {
    assert_mutation_is_caught(Mutation::AcceptStaleBackfill, || run_seed(0));
}

#[test]
fn model_catches_stale_vectors() {
    assert_mutation_is_caught(Mutation::KeepStaleVectors, || {
        (0..SEED_COUNT).for_each(run_seed)
    });
}
