//! Compares the answer to a read with the model at the answer's positions.

use std::collections::HashSet;

use super::history::History;
use super::model::{ItemState, Model};
use super::queries::{RecallSample, check_query};
use super::{CheckResult, Mismatch};
use crate::{
    Answer, Filter, Item, Key, Lookup, Outcome, Read, Rule, ShardIndex, TenantIndex, get_metric,
};

/// Allows for the rounding of normalization.
const VECTOR_TOLERANCE: f32 = 1e-6;

/// Returns a recall sample if the read is an approximate query.
pub(super) fn check_answer(
    history: &History,
    model: &Model,
    read: &Read,
    answer: &Answer,
) -> CheckResult<Option<RecallSample>> {
    let positions = &answer.positions;
    require!(
        read.shards
            .iter()
            .all(|shard| positions.contains_key(shard)),
        Rule::CompleteResult,
        "the token {positions:?} omits one of shards {:?}",
        read.shards
    );
    check_items(history, model, read, answer)?;
    let iter_matching = |filter: Filter| {
        model
            .iter_live_items(read.tenant, positions)
            .filter(move |(_, state)| state.matches_filter(filter))
    };
    match &read.lookup {
        Lookup::Get(keys) => {
            let find_item = |key: &Key| model.find_live_item(read.tenant, key.id, positions);
            check_item_list(answer, keys.iter().filter_map(find_item))?;
        }
        Lookup::Scroll {
            start_id,
            limit,
            filter,
        } => {
            let item_count = answer.items.len();
            require!(
                item_count <= *limit as usize,
                Rule::Content,
                "the page has {item_count} items with limit {limit}"
            );
            let id_range = *start_id..answer.next_id.unwrap_or(u64::MAX);
            check_item_list(
                answer,
                iter_matching(*filter).filter(|(key, _)| id_range.contains(&key.id)),
            )?;
        }
        Lookup::Count(filter) => {
            let expected_count = iter_matching(*filter).count() as u64;
            require!(
                answer.count == Some(expected_count),
                Rule::Content,
                "the count of {filter:?} at {positions:?} is {:?}, expected {expected_count}",
                answer.count
            );
        }
        Lookup::Query(query) => return check_query(model, read, query, answer),
    }
    Ok(None)
}

fn check_items(history: &History, model: &Model, read: &Read, answer: &Answer) -> CheckResult {
    let positions = &answer.positions;
    let mut item_ids = HashSet::new();
    for item in &answer.items {
        require!(
            item_ids.insert(item.id),
            Rule::SinglePosition,
            "id {} is returned twice",
            item.id
        );
        check_item(history, model, read, answer, item).map_err(|Mismatch { rule, message }| {
            let Item {
                id,
                version,
                payload,
                ..
            } = item;
            let message = format!(
                "id {id} with version {version} and {payload:?} at {positions:?} {message}"
            );
            Mismatch { rule, message }
        })?;
    }
    Ok(())
}

/// Checks that `item` is the live state of its key at the answer's position.
fn check_item(
    history: &History,
    model: &Model,
    read: &Read,
    answer: &Answer,
    item: &Item,
) -> CheckResult {
    let shard = check_origin(history, model, read, item)?;
    let position = answer.positions.get(&shard).copied().unwrap_or(0);
    require!(
        item.version <= position,
        Rule::SinglePosition,
        "is newer than the read"
    );
    let (_, state) = model
        .find_live_item(read.tenant, item.id, &answer.positions)
        .ok_or_else(|| create_mismatch(Rule::DeletionIsFinal, "was deleted"))?;
    require!(
        item.version == state.version,
        Rule::Durability,
        "was replaced by version {}",
        state.version
    );
    require!(
        item.payload == state.payload,
        Rule::Content,
        "was written with {:?}",
        state.payload
    );
    if matches!(read.lookup, Lookup::Get(_)) {
        check_vectors(model, read.tenant, item, state)?;
    }
    Ok(())
}

/// Checks that a write that applied can have stored `item`, and returns the item's shard.
fn check_origin(
    history: &History,
    model: &Model,
    read: &Read,
    item: &Item,
) -> CheckResult<ShardIndex> {
    require!(
        item.payload.tenant == read.tenant,
        Rule::TenantIsolation,
        "belongs to another tenant"
    );
    let (write, shard) = history
        .find_origin(read.tenant, item)
        .ok_or_else(|| create_mismatch(Rule::Content, "was never written"))?;
    require!(
        !matches!(write.outcome, Outcome::Refused(_)),
        Rule::RefusalIsFinal,
        "comes from a write with outcome {:?}",
        write.outcome
    );
    require!(
        history
            .iter_positions(write.id)
            .any(|entry| entry == (shard, item.version))
            || model.edit_positions.contains(&(shard, item.version)),
        Rule::AtMostOnce,
        "comes from a write that also applied at {:?}",
        history.get_positions(write.id)
    );
    Ok(shard)
}

fn create_mismatch(rule: Rule, message: &str) -> Mismatch {
    Mismatch {
        rule,
        message: message.to_owned(),
    }
}

pub(super) fn check_vectors(
    model: &Model,
    tenant: TenantIndex,
    item: &Item,
    state: &ItemState,
) -> CheckResult {
    let expected_generations = state.vectors.iter().map(|(generation, _)| generation);
    for &generation in expected_generations.chain(item.vectors.keys()) {
        let actual = item.vectors.get(&generation);
        let expected = state
            .find_vector(generation)
            .map(|vector| get_metric(generation).convert_to_stored(vector));
        let is_equal = actual.zip(expected).is_some_and(|(actual, expected)| {
            actual.len() == expected.len()
                && actual
                    .iter()
                    .zip(expected)
                    .all(|(left, right)| (left - right).abs() <= VECTOR_TOLERANCE)
        });
        let had_stale_backfill = model
            .stale_backfills
            .contains(&(tenant, item.id, generation));
        require!(
            is_equal,
            if had_stale_backfill {
                Rule::BackfillVersion
            } else {
                Rule::Content
            },
            "has vector {actual:?} in generation {generation}, expected {expected:?}"
        );
    }
    Ok(())
}

fn check_item_list<'a>(
    answer: &Answer,
    expected_items: impl Iterator<Item = (Key, &'a ItemState)>,
) -> CheckResult {
    let actual_ids = Vec::from_iter(answer.items.iter().map(|item| item.id));
    let mut expected_ids = Vec::new();
    for (key, state) in expected_items {
        let is_same_batch = |item: &Item| {
            (item.version, item.payload.write_id) == (state.version, state.payload.write_id)
        };
        require!(
            actual_ids.contains(&key.id),
            if answer.items.iter().any(is_same_batch) {
                Rule::BatchAtomicity
            } else {
                Rule::Durability
            },
            "{key:?} with version {} and {:?} is missing at {:?}",
            state.version,
            state.payload,
            answer.positions
        );
        expected_ids.push(key.id);
    }
    require!(
        actual_ids == expected_ids,
        Rule::Content,
        "the ids are {actual_ids:?}, expected {expected_ids:?}"
    );
    Ok(())
}
