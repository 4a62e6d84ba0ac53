//! Checks a history against every rule.
//!
//! Each response names a log position per shard. The checker does not trust these positions. It
//! takes them as the proposed order of operations and verifies both halves of linearizability:
//! the order agrees with real time (`order`), and replaying the writes in that order (`model`)
//! reproduces every read (`reads`, `queries`). No search over orders is needed.

/// Returns a [`Mismatch`] from the enclosing function unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $rule:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::checker::Mismatch { rule: $rule, message: format!($($message)+) });
        }
    };
}

mod availability;
mod backups;
mod history;
mod model;
mod order;
mod queries;
mod reads;
mod replay;

use rayon::prelude::*;

use self::history::History;
use self::order::Timeline;
use crate::{Change, Event, Lookup, Outcome, Read, Rule, Statistics, Verdict, Violation, Write};

/// A violation that has yet to be attributed to a request.
struct Mismatch {
    rule: Rule,
    message: String,
}

type CheckResult<T = ()> = Result<T, Mismatch>;

impl Mismatch {
    fn attribute_to_read(self, read: &Read) -> Violation {
        let node = read
            .node_id
            .map_or("any node".to_owned(), |id| format!("node {id}"));
        Violation {
            rule: self.rule,
            time: read.interval.start,
            message: format!("read of tenant {} on {node}: {}", read.tenant, self.message),
        }
    }

    fn attribute_to_write(self, write: &Write) -> Violation {
        Violation {
            rule: self.rule,
            time: write.interval.start,
            message: format!(
                "write {} to tenant {}: {}",
                write.id, write.tenant, self.message
            ),
        }
    }
}

/// Returns the rules that `events` break. The events must include every write to the collection.
pub fn check_history(events: &[Event]) -> Verdict {
    let history = History::new(events);
    let timeline = Timeline::new(&history);
    let mut statistics = count_events(&history);
    let (model, mut violations) = replay::replay_writes(&history);
    statistics.add_count("stale_backfill_vectors", model.stale_backfills.len() as u64);

    violations.extend(history.writes.values().filter_map(|write| {
        Some(
            timeline
                .check_write(&history, write)
                .err()?
                .attribute_to_write(write),
        )
    }));
    violations.extend(history.answers.iter().filter_map(|(read, answer)| {
        Some(
            timeline
                .check_read(read, answer)
                .err()?
                .attribute_to_read(read),
        )
    }));
    violations.extend(order::check_client_order(&history));

    let results: Vec<_> = history
        .list_determined_answers()
        .par_iter()
        .map(|&(read, answer)| (read, reads::check_answer(&history, &model, read, answer)))
        .collect();
    let mut recall = queries::RecallTable::default();
    for (read, result) in results {
        match result {
            Ok(Some(sample)) => recall.add_sample(read, timeline.find_last_start(read), sample),
            Ok(None) => {}
            Err(mismatch) => violations.push(mismatch.attribute_to_read(read)),
        }
    }
    statistics.lowest_recall = recall.get_lowest_mean();
    violations.extend(recall.check_means());

    violations.extend(check_other_events(&history, &timeline, &model));
    violations.extend(availability::check_completion(&history));
    Verdict::new(violations, statistics)
}

/// Checks the events that are neither a write nor a read.
fn check_other_events(
    history: &History,
    timeline: &Timeline,
    model: &model::Model,
) -> Vec<Violation> {
    let mut violations = Vec::new();
    for event in history.events {
        match event {
            Event::Duplicate {
                write_id,
                positions,
            } => {
                violations.extend(order::check_duplicate(history, *write_id, positions));
            }
            Event::Backup(backup) => {
                violations.extend(backups::check_backup(history, timeline, model, backup));
            }
            Event::MajorityLoss(interval) => {
                violations.extend(availability::check_majority_loss(history, *interval));
            }
            Event::FinalPlacement { time, replicas } => {
                violations.extend(availability::check_convergence(
                    history, model, *time, replicas,
                ));
            }
            Event::Failure(violation) => violations.push(violation.clone()),
            Event::Write(_)
            | Event::Read(_)
            | Event::NodeStart { .. }
            | Event::HttpRead { .. }
            | Event::SparseQuery
            | Event::Note { .. }
            | Event::TenantMove { .. } => {}
        }
    }
    violations
}

fn count_events(history: &History) -> Statistics {
    let mut statistics = Statistics::default();
    for write in history.writes.values() {
        let is_unknown = matches!(write.outcome, Outcome::Unknown(_));
        let is_applied = history.get_positions(write.id).is_some();
        statistics.add_count("writes_acknowledged", is_applied && !is_unknown);
        let is_edit = matches!(write.change, Change::Edit(_));
        statistics.add_count(
            "edits_acknowledged",
            is_edit && write.outcome.is_acknowledged(),
        );
        let is_replacement = matches!(write.change, Change::Edit(crate::Edit::Replace { .. }));
        statistics.add_count(
            "replacements_acknowledged",
            is_replacement && write.outcome.is_acknowledged(),
        );
        let is_declaration = write.change == Change::DeclareTenant;
        statistics.add_count("tenants_declared", is_applied && is_declaration);
        let is_memory_full =
            matches!(&write.outcome, Outcome::Refused(error) if error.contains("MEMORY_FULL"));
        statistics.add_count("writes_refused_for_memory", is_memory_full);
        let ends_migration = matches!(write.change, Change::DropGeneration(_));
        statistics.add_count("migrations_finished", is_applied && ends_migration);
        statistics.add_count("writes_refused", !is_applied && !is_unknown);
        statistics.add_count("writes_unknown_applied", is_applied && is_unknown);
        statistics.add_count("writes_unknown_not_applied", !is_applied && is_unknown);
    }
    for (read, _) in &history.answers {
        statistics.add_count("reads_linearizable", read.token.is_empty());
        statistics.add_count("reads_with_token", !read.token.is_empty());
        statistics.add_count("queries", matches!(read.lookup, Lookup::Query(_)));
    }
    for event in history.events {
        statistics.add_count("http_reads", matches!(event, Event::HttpRead { .. }));
        statistics.add_count("sparse_queries", matches!(event, Event::SparseQuery));
        if let &Event::TenantMove {
            is_automatic,
            failed_attempt_count,
            ..
        } = event
        {
            statistics.add_count("tenant_moves", true);
            statistics.add_count("tenant_moves_automatic", is_automatic);
            statistics.add_count("tenant_move_attempts_aborted", failed_attempt_count);
        }
        statistics.add_count("backups_restored", matches!(event, Event::Backup(_)));
        statistics.add_count(
            "reads_failed",
            matches!(event, Event::Read(Read { result: Err(_), .. })),
        );
        statistics.add_count(
            "duplicates_acknowledged",
            matches!(event, Event::Duplicate { .. }),
        );
    }
    statistics
}
