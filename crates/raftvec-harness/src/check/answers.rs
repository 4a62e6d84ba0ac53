//! Checks every hit of every answer.
//!
//! Revisions and generations have unrelated vectors, so a hit's score identifies the vector that
//! the database compared. The check needs no version number from the database.

use anyhow::{Result, ensure};
use raftvec_synthetic::{Neighbor, Passage, compute_score};
use rayon::prelude::*;

use super::{Evidence, FLOAT_TOLERANCE};
use crate::record::QueryRecord;
use crate::{Answer, Dataset, Payload, hash_payload};

/// Describes each incorrect answer.
pub fn find_incorrect_answers(evidence: &Evidence) -> Vec<String> {
    find_violations(evidence.queries, |query, answer| {
        check_answer(evidence, query, answer)
    })
}

/// Describes each answer that `check_answer` rejects.
pub fn find_violations(
    queries: &[QueryRecord],
    check_answer: impl Fn(&QueryRecord, &Answer) -> Result<()> + Sync,
) -> Vec<String> {
    let violations = queries.par_iter().filter_map(|query| {
        let answer = query.result.as_ref().ok()?;
        let error = check_answer(query, answer).err()?;
        Some(format!(
            "{error} (tenant={}, interval={:?}, {:?})",
            query.tenant, query.interval, query.plan
        ))
    });
    violations.collect()
}

fn check_answer(evidence: &Evidence, query: &QueryRecord, answer: &Answer) -> Result<()> {
    let hit_count = answer.hits.len();
    ensure!(
        is_hit_count_possible(evidence, query, hit_count),
        "the answer has {hit_count} hits"
    );
    check_hits(evidence.dataset, query, answer, |id| {
        let versions = evidence.versions.get_row_versions(query.tenant, id);
        versions
            .filter(|version| version.is_possible(&query.interval))
            .filter_map(|version| version.get_passage(query.tenant))
            .collect()
    })
}

/// `list_passages` returns the contents that an id may have had during the query.
pub fn check_hits(
    dataset: &Dataset,
    query: &QueryRecord,
    answer: &Answer,
    list_passages: impl Fn(u64) -> Vec<Passage>,
) -> Result<()> {
    let (hits, parameters) = (&answer.hits, query.plan.parameters);
    ensure!(
        hits.is_sorted_by(|left, right| left.score >= right.score),
        "the hits are not sorted by score"
    );
    let generation_index = query.plan.generation_index;
    let (_, vector) = dataset.embed_query(query.plan.source, generation_index);
    for (index, &Neighbor { id, score }) in hits.iter().enumerate() {
        ensure!(
            hits[..index].iter().all(|hit| hit.id != id),
            "id={id} is returned twice"
        );
        let mut passages = list_passages(id);
        ensure!(!passages.is_empty(), "id={id} is returned but is not live");
        passages.retain(|&passage| parameters.matches_filter(passage));
        ensure!(
            !passages.is_empty(),
            "id={id} is returned but does not match the filter"
        );
        let score_passage = |&passage: &_| {
            compute_score(&vector, &dataset.embed_passage(passage, generation_index))
        };
        let passage = passages.iter().find(|passage| {
            (score_passage(passage) - score).abs() <= FLOAT_TOLERANCE
                && is_payload_of(answer, index, query, **passage)
        });
        ensure!(
            passage.is_some(),
            "id={id} is returned with another payload, or with score={score} although its current vector gives {:?}",
            Vec::from_iter(passages.iter().map(score_passage))
        );
    }
    Ok(())
}

fn is_payload_of(answer: &Answer, hit_index: usize, query: &QueryRecord, passage: Passage) -> bool {
    let expected = (query.plan.parameters.returns_payloads)
        .then(|| hash_payload(&Payload::new(passage).to_json()));
    answer.payload_hashes.get(hit_index).copied() == expected
}

/// An answer may be short only if no more matching rows were certainly live.
fn is_hit_count_possible(evidence: &Evidence, query: &QueryRecord, hit_count: usize) -> bool {
    let parameters = query.plan.parameters;
    if hit_count >= parameters.k {
        return hit_count == parameters.k;
    }
    let versions = evidence.versions.get_tenant_versions(query.tenant).iter();
    let mut matches = versions
        .filter(|version| version.is_certain(&query.interval))
        .filter_map(|version| version.get_passage(query.tenant))
        .filter(|&passage| parameters.matches_filter(passage));
    matches.nth(hit_count).is_none()
}
