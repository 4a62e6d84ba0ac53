//! Checks the answers of a client that does not know when the other clients wrote.

use raftvec_synthetic::Passage;
use rayon::prelude::*;

use super::answers::{check_hits, find_violations};
use super::{REPORTED_VIOLATION_COUNT, Verdict};
use crate::write_stream::{INITIAL_REVISION, WriteStream};
use crate::{Dataset, WRITE_BATCH_SIZE, Workload};

/// Checks that each hit of a [`Workload::new_read_only`] is some version of its row, with the right
/// score and payload. It cannot detect a stale or missing hit.
///
/// The writers divide the tenants into `partition_count` parts, and have sent at most
/// `operation_count` mixed operations, in proportion to their rows.
pub fn check_read_only_run(
    workload: &Workload,
    partition_count: usize,
    operation_count: u64,
) -> Verdict {
    let (dataset, queries) = (&workload.dataset, workload.record.lock().take_queries());
    let mut upserts: Vec<_> = (0..partition_count)
        .into_par_iter()
        .flat_map_iter(|index| list_upserts(dataset, index, partition_count, operation_count))
        .collect();
    let get_key = |passage: &Passage| (passage.tenant, passage.id);
    upserts.par_sort_unstable_by_key(get_key);

    let violations = find_violations(&queries, |query, answer| {
        let tenant = query.tenant;
        check_hits(dataset, query, answer, |id| {
            let start = upserts.partition_point(|passage| get_key(passage) < (tenant, id));
            let later = upserts[start..]
                .iter()
                .take_while(|passage| get_key(passage) == (tenant, id));
            let initial = Passage {
                tenant,
                id,
                revision: INITIAL_REVISION,
            };
            let is_initial_row = id < dataset.corpus.get_row_count(tenant);
            is_initial_row
                .then_some(initial)
                .into_iter()
                .chain(later.copied())
                .collect()
        })
    });
    Verdict {
        violation_count: violations.len(),
        first_violations: violations
            .into_iter()
            .take(REPORTED_VIOLATION_COUNT)
            .collect(),
        partly_checked_answer_count: queries.iter().filter(|query| query.result.is_ok()).count(),
        ..Verdict::default()
    }
}

/// Repeats the seeded writes of one partition.
fn list_upserts(
    dataset: &Dataset,
    partition_index: usize,
    partition_count: usize,
    operation_count: u64,
) -> Vec<Passage> {
    let mut corpus = dataset.corpus.clone();
    corpus.select_partition(partition_index, partition_count);
    let share = corpus.get_total_row_count() as f64 / dataset.corpus.get_total_row_count() as f64;
    let batch_count = (operation_count as f64 * share / WRITE_BATCH_SIZE as f64).ceil() as usize;
    let (mut stream, mut upserts) = (WriteStream::new(dataset.seed, &corpus), Vec::new());
    for _ in 0..batch_count {
        let batch = stream.generate_mixed_batch(&corpus);
        if let Some(revision) = batch.revision {
            let tenant = batch.tenant;
            upserts.extend(batch.ids.into_iter().map(|id| Passage {
                tenant,
                id,
                revision,
            }));
        }
    }
    upserts
}
