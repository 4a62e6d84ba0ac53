//! Checks every hit of every answer.
//!
//! Revisions and generations have unrelated vectors, so a hit's score identifies the vector that
//! the database compared. The check needs no version number from the database.

use anyhow::{Result, ensure};
use raftvec_synthetic::{Neighbor, compute_score};
use rayon::prelude::*;

use super::{Evidence, FLOAT_TOLERANCE};
use crate::NEIGHBOR_COUNT;
use crate::record::QueryRecord;

/// Describes each incorrect answer.
pub fn find_incorrect_answers(evidence: &Evidence) -> Vec<String> {
    let violations = evidence.queries.par_iter().filter_map(|query| {
        let hits = query.result.as_ref().ok()?;
        let error = check_answer(evidence, query, hits).err()?;
        Some(format!(
            "{error} (tenant={}, interval={:?}, {:?})",
            query.tenant, query.interval, query.plan
        ))
    });
    violations.collect()
}

fn check_answer(evidence: &Evidence, query: &QueryRecord, hits: &[Neighbor]) -> Result<()> {
    ensure!(
        is_hit_count_possible(evidence, query, hits.len()),
        "the answer has {} hits",
        hits.len()
    );
    ensure!(
        hits.is_sorted_by(|left, right| left.score >= right.score),
        "the hits are not sorted by score"
    );
    let generation_index = query.plan.generation_index;
    let (tenant, vector) = evidence
        .dataset
        .embed_query(query.plan.source, generation_index);
    for (index, &Neighbor { id, score }) in hits.iter().enumerate() {
        ensure!(
            hits[..index].iter().all(|hit| hit.id != id),
            "id={id} is returned twice"
        );
        let versions = evidence.versions.get_row_versions(tenant, id);
        let possible_scores: Vec<f32> = versions
            .filter(|version| version.is_possible(&query.interval))
            .filter_map(|version| version.get_passage(tenant))
            .map(|passage| evidence.dataset.embed_passage(passage, generation_index))
            .map(|row_vector| compute_score(&vector, &row_vector))
            .collect();
        ensure!(
            !possible_scores.is_empty(),
            "id={id} is returned but is not live"
        );
        ensure!(
            possible_scores
                .iter()
                .any(|expected| (expected - score).abs() <= FLOAT_TOLERANCE),
            "id={id} is returned with score={score}, but its current vector gives {possible_scores:?}"
        );
    }
    Ok(())
}

/// An answer may be short only if no more rows were certainly live.
fn is_hit_count_possible(evidence: &Evidence, query: &QueryRecord, hit_count: usize) -> bool {
    if hit_count >= NEIGHBOR_COUNT {
        return hit_count == NEIGHBOR_COUNT;
    }
    let versions = evidence.versions.get_tenant_versions(query.tenant).iter();
    let mut live = versions
        .filter(|version| version.revision.is_some() && version.is_certain(&query.interval));
    live.nth(hit_count).is_none()
}
