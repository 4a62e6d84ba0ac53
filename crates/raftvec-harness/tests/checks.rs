//! Shows that the checks accept a correct database and reject each kind of defect.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use parking_lot::Mutex;
use raftvec_harness::{
    Answer, Database, Dataset, QueryRequest, ReplicaState, Row, Verdict, Workload, WriteError,
    check_run, hash_payload,
};
use raftvec_synthetic::find_neighbors;

const ROW_COUNT: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    IgnoresDeletes,
    IgnoresReplacements,
    LosesRows,
    DamagesStoredVector,
    SearchesOtherGeneration,
    RepeatsHit,
    ReturnsTooFewHits,
    MissesNearestRow,
    IgnoresFilter,
    OmitsPayload,
}

/// One replica with one tenant.
#[derive(Clone)]
struct MemoryDatabase {
    rows: Arc<Mutex<BTreeMap<u64, Row>>>,
    defect: Option<Defect>,
}

#[async_trait]
impl Database for MemoryDatabase {
    fn get_replica_count(&self) -> usize {
        1
    }

    fn fork_session(&self) -> Box<dyn Database> {
        Box::new(self.clone())
    }

    async fn upsert_rows(&self, _tenant: u32, rows: Vec<Row>) -> Result<(), WriteError> {
        let mut stored = self.rows.lock();
        for row in rows {
            match self.defect {
                Some(Defect::IgnoresReplacements) if stored.contains_key(&row.id) => {}
                Some(Defect::LosesRows) if row.id % 100 == 99 => {}
                _ => drop(stored.insert(row.id, row)),
            }
        }
        Ok(())
    }

    async fn delete_rows(&self, _tenant: u32, ids: &[u64]) -> Result<(), WriteError> {
        if self.defect != Some(Defect::IgnoresDeletes) {
            self.rows.lock().retain(|id, _| !ids.contains(id));
        }
        Ok(())
    }

    async fn find_neighbors(&self, request: QueryRequest) -> Result<Answer> {
        let parameters = request.parameters;
        let filter = parameters
            .filter
            .filter(|_| self.defect != Some(Defect::IgnoresFilter));
        let generation_index = match self.defect {
            Some(Defect::SearchesOtherGeneration) => 1 - request.generation_index,
            _ => request.generation_index,
        };
        let rows = self.rows.lock();
        let vectors = rows
            .values()
            .filter(|row| {
                filter
                    .zip(row.payload.as_ref())
                    .is_none_or(|(filter, payload)| {
                        filter.matches_fields(payload.bucket, &payload.language)
                    })
            })
            .map(|row| (row.id, &row.vectors[generation_index]));
        let mut hits = find_neighbors(&request.vector, parameters.k + 1, vectors);
        match self.defect {
            Some(Defect::RepeatsHit) => hits[1] = hits[0],
            Some(Defect::ReturnsTooFewHits) => hits.truncate(parameters.k - 1),
            Some(Defect::MissesNearestRow) => hits.rotate_left(1),
            _ => {}
        }
        hits.truncate(parameters.k);
        let payloads = hits.iter().filter_map(|hit| rows[&hit.id].payload.as_ref());
        let payload_hashes = payloads
            .filter(|_| parameters.returns_payloads && self.defect != Some(Defect::OmitsPayload))
            .map(|payload| hash_payload(&payload.to_json()))
            .collect();
        Ok(Answer {
            hits,
            payload_hashes,
        })
    }

    async fn get_rows(&self, _replica_index: usize, _tenant: u32, ids: &[u64]) -> Result<Vec<Row>> {
        let stored = self.rows.lock();
        let mut rows: Vec<Row> = ids
            .iter()
            .filter_map(|id| stored.get(id).cloned())
            .collect();
        if self.defect == Some(Defect::DamagesStoredVector) {
            rows[0].vectors[1][0] += 0.001;
        }
        Ok(rows)
    }

    async fn count_rows(&self, _replica_index: usize, _tenant: u32) -> Result<u64> {
        Ok(self.rows.lock().len() as u64)
    }

    async fn get_replica_state(&self, _replica_index: usize) -> Result<ReplicaState> {
        Ok(ReplicaState::default())
    }

    async fn save_snapshot(&self, _: usize) -> Result<()> {
        Ok(())
    }

    async fn delete_collection(&self) -> Result<()> {
        Ok(())
    }
}

async fn check_database(defect: Option<Defect>, has_payloads: bool) -> Verdict {
    let database = MemoryDatabase {
        rows: Arc::default(),
        defect,
    };
    let workload = Workload::new(
        Dataset {
            has_payloads,
            ..Dataset::new(1, ROW_COUNT, 1, 32, 2).unwrap()
        },
        Box::new(database),
    );
    workload.load_rows(|_| {}).await.unwrap();
    for _ in 0..20 {
        workload
            .send_write(workload.plan_mixed_write(), workload.get_time())
            .await
            .unwrap();
        for _ in 0..5 {
            workload
                .send_query(workload.plan_query(workload.get_time()))
                .await
                .unwrap();
        }
    }
    check_run(&workload, &[]).await.unwrap()
}

#[tokio::test]
async fn exact_database_passes_with_full_recall() {
    for has_payloads in [false, true] {
        let verdict = check_database(None, has_payloads).await;
        assert!(verdict.list_failed_conditions().is_empty(), "{verdict:?}");
        assert_eq!(verdict.checked_answer_count, 100);
        assert_eq!(verdict.recall["small_tenants"].mean, 1.0);
    }
}

#[tokio::test]
async fn each_defect_is_reported() {
    for (defect, expected) in [
        (Defect::IgnoresDeletes, "is not live"),
        (Defect::IgnoresReplacements, "its current vector gives"),
        (Defect::LosesRows, "replica 0 has lost"),
        (Defect::LosesRows, "replica 0 counts"),
        (Defect::DamagesStoredVector, "damaged version"),
        (Defect::SearchesOtherGeneration, "its current vector gives"),
        (Defect::RepeatsHit, "returned twice"),
        (Defect::ReturnsTooFewHits, "has 9 hits"),
        (Defect::MissesNearestRow, "recall: small_tenants has 0.9000"),
        (Defect::IgnoresFilter, "does not match the filter"),
        (Defect::OmitsPayload, "another payload"),
    ] {
        let has_payloads = matches!(defect, Defect::IgnoresFilter | Defect::OmitsPayload);
        let verdict = check_database(Some(defect), has_payloads).await;
        let messages = [verdict.list_failed_conditions(), verdict.first_violations].concat();
        assert!(
            messages.iter().any(|message| message.contains(expected)),
            "{defect:?}: {messages:?}"
        );
    }
}
