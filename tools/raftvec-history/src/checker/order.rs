//! Checks that log positions agree with real time, tokens and process starts.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::history::History;
use super::{CheckResult, Mismatch};
use crate::{
    Answer, Event, Outcome, Positions, Read, Rule, ShardIndex, Timestamp, Violation, Write, WriteId,
};

/// What clients knew to be committed at each time.
pub(super) struct Timeline {
    /// For each shard, the times at which a response raised the highest position seen.
    committed_positions: HashMap<ShardIndex, BTreeMap<Timestamp, u64>>,
    start_times_by_node: HashMap<u64, BTreeSet<Timestamp>>,
}

impl Timeline {
    pub fn new(history: &History) -> Self {
        let mut start_times_by_node = HashMap::<_, BTreeSet<_>>::new();
        let mut responses = Vec::new();
        for event in history.events {
            match event {
                Event::Write(Write {
                    interval,
                    outcome: Outcome::Acknowledged { positions, .. },
                    ..
                })
                | Event::Read(Read {
                    interval,
                    result: Ok(Answer { positions, .. }),
                    ..
                }) => {
                    responses.push((interval.end, positions));
                }
                Event::NodeStart { node_id, time } => {
                    start_times_by_node
                        .entry(*node_id)
                        .or_default()
                        .insert(*time);
                }
                _ => {}
            }
        }
        responses.sort_by_key(|(time, _)| *time);
        let mut timeline = Self {
            committed_positions: HashMap::new(),
            start_times_by_node,
        };
        for (time, positions) in responses {
            for (&shard, &position) in positions {
                if position > timeline.get_committed_position(shard, Timestamp::MAX) {
                    timeline
                        .committed_positions
                        .entry(shard)
                        .or_default()
                        .insert(time, position);
                }
            }
        }
        timeline
    }

    /// Returns the highest position of `shard` in a response that arrived before `time`.
    pub fn get_committed_position(&self, shard: ShardIndex, time: Timestamp) -> u64 {
        let positions = self.committed_positions.get(&shard);
        let latest = positions.and_then(|positions| positions.range(..time).next_back());
        latest.map_or(0, |(_, position)| *position)
    }

    /// Returns when the process that answered `read` was started, if that is known.
    pub fn find_last_start(&self, read: &Read) -> Option<Timestamp> {
        let start_times = self.start_times_by_node.get(&read.node_id?)?;
        start_times
            .range(..=read.interval.start)
            .next_back()
            .copied()
    }

    pub fn check_write(&self, history: &History, write: &Write) -> CheckResult {
        for (shard, position) in history.iter_positions(write.id) {
            let committed_position = self.get_committed_position(shard, write.interval.start);
            require!(
                position > committed_position,
                Rule::Linearizability,
                "it applied at position {position} of shard {shard}, but {committed_position} was committed before it began"
            );
        }
        Ok(())
    }

    pub fn check_read(&self, read: &Read, answer: &Answer) -> CheckResult {
        let start = read.interval.start;
        for (&shard, &position) in &answer.positions {
            let check_minimum = |rule, minimum: u64| {
                require!(
                    position >= minimum,
                    rule,
                    "shard {shard} answered at position {position}, expected at least {minimum}"
                );
                Ok(())
            };
            if let Some(start_time) = self.find_last_start(read) {
                check_minimum(
                    Rule::CatchUp,
                    self.get_committed_position(shard, start_time),
                )?;
            }
            if let Some(&token_position) = read.token.get(&shard) {
                check_minimum(Rule::SessionOrder, token_position)?;
                let oldest_time = start.saturating_sub(read.max_staleness_ms.saturating_mul(1_000));
                check_minimum(
                    Rule::BoundedStaleness,
                    self.get_committed_position(shard, oldest_time),
                )?;
            } else {
                check_minimum(
                    Rule::Linearizability,
                    self.get_committed_position(shard, start),
                )?;
            }
        }
        Ok(())
    }
}

/// Checks that a write that its client abandoned did not apply after a later write of that client.
pub(super) fn check_client_order(history: &History) -> Vec<Violation> {
    let mut writes = Vec::from_iter(history.writes.values());
    writes.sort_by_key(|write| write.interval.start);
    let mut previous_writes = HashMap::new();
    let mut violations = Vec::new();
    for write in writes {
        for (shard, position) in history.iter_positions(write.id) {
            if let Some((previous_id, previous_position)) =
                previous_writes.insert((write.client_index, shard), (write.id, position))
                && previous_position > position
            {
                let message = format!(
                    "it applied at position {position} of shard {shard}, and the client's earlier write {previous_id} at {previous_position}"
                );
                violations.push(
                    Mismatch {
                        rule: Rule::AtMostOnce,
                        message,
                    }
                    .attribute_to_write(write),
                );
            }
        }
    }
    violations
}

pub(super) fn check_duplicate(
    history: &History,
    write_id: WriteId,
    positions: &Positions,
) -> Option<Violation> {
    let original_positions = history.get_positions(write_id)?;
    (positions != original_positions).then(|| {
        let message =
            format!("it applied at {original_positions:?}, and its duplicate at {positions:?}");
        Mismatch {
            rule: Rule::AtMostOnce,
            message,
        }
        .attribute_to_write(history.writes[&write_id])
    })
}
