//! Checks what must fail without a majority, and what must succeed once faults have stopped.

use std::collections::HashMap;

use super::history::History;
use super::model::Model;
use super::{CheckResult, Mismatch};
use crate::{Interval, Lookup, Outcome, Rule, ShardIndex, Timestamp, Violation};

pub(super) fn check_majority_loss(history: &History, loss: Interval) -> Vec<Violation> {
    let rule = Rule::MajorityRequired;
    let is_during_loss =
        |interval: Interval| loss.start <= interval.start && interval.end <= loss.end;
    let create_mismatch = || Mismatch {
        rule,
        message: format!("it succeeded without a majority during {loss:?}"),
    };
    let mut violations = Vec::new();
    let mut has_refusal = false;
    for write in history
        .writes
        .values()
        .filter(|write| is_during_loss(write.interval))
    {
        match write.outcome {
            Outcome::Acknowledged { .. } => {
                violations.push(create_mismatch().attribute_to_write(write))
            }
            Outcome::Refused(_) => has_refusal = true,
            Outcome::Unknown(_) => {}
        }
    }
    for (read, _) in &history.answers {
        if read.token.is_empty() && is_during_loss(read.interval) {
            violations.push(create_mismatch().attribute_to_read(read));
        }
    }
    if !has_refusal {
        let message = format!("no write was refused during {loss:?}");
        violations.push(Violation {
            rule,
            time: loss.start,
            message,
        });
    }
    violations
}

pub(super) fn check_convergence(
    history: &History,
    model: &Model,
    time: Timestamp,
    replicas: &[(ShardIndex, u64)],
) -> Vec<Violation> {
    replicas
        .iter()
        .filter_map(|&(shard, node_id)| {
            check_final_replica(history, model, time, shard, node_id).err()
        })
        .map(|Mismatch { rule, message }| Violation {
            rule,
            time,
            message,
        })
        .collect()
}

/// Checks that the replica returned the last version of every key after `time`. The content of
/// those versions is checked like that of any read.
fn check_final_replica(
    history: &History,
    model: &Model,
    time: Timestamp,
    shard: ShardIndex,
    node_id: u64,
) -> CheckResult {
    let mut versions = HashMap::new();
    for (read, answer) in &history.answers {
        if let Lookup::Get(keys) = &read.lookup
            && read.node_id == Some(node_id)
            && read.interval.start >= time
        {
            versions.extend(keys.iter().map(|key| ((read.tenant, key.id), None)));
            versions.extend(
                answer
                    .items
                    .iter()
                    .map(|item| ((read.tenant, item.id), Some(item.version))),
            );
        }
    }
    for (tenant, key) in model.iter_keys(shard) {
        let version = versions.get(&(tenant, key.id)).ok_or_else(|| Mismatch {
            rule: Rule::Convergence,
            message: format!("node {node_id} answered no final read of {key:?} of tenant {tenant}"),
        })?;
        let expected_version = model
            .get_state(tenant, key, u64::MAX)
            .map(|state| state.version);
        require!(
            *version == expected_version,
            Rule::Convergence,
            "node {node_id} ends with version {version:?} of {key:?} of tenant {tenant}, expected {expected_version:?}"
        );
    }
    Ok(())
}

/// A history that ends early could hide any loss.
pub(super) fn check_completion(history: &History) -> Option<Violation> {
    (!history.is_complete).then(|| Violation {
        rule: Rule::Liveness,
        time: history
            .writes
            .values()
            .map(|write| write.interval.end)
            .max()
            .unwrap_or(0),
        message: "the history ends before the final read of each replica".to_owned(),
    })
}
