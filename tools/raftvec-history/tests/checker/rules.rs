use raftvec_history::*;

use crate::builder::*;

fn build_both_items(version: u64) -> [Item; 2] {
    [build_item(1, version), build_item(2, version)]
}

/// Returns a history in which both items were written at positions 10 and 11.
fn build_overwritten_history() -> Builder {
    let mut history = Builder::with_two_items();
    history.add_acknowledged(11, build_upsert([1, 2], &[0]), 2);
    history
}

#[test]
fn lost_write_is_rejected() {
    let mut history = build_overwritten_history();
    history.add_get(11, build_both_items(11));
    history.add_get(11, build_both_items(10));
    history.assert_last_event_breaks(Rule::Durability);
    history.add_get(11, []);
    history.assert_last_event_breaks(Rule::Durability);
}

#[test]
fn reused_position_is_rejected() {
    let mut history = Builder::with_two_items();
    let outcome = Outcome::Acknowledged {
        positions: [(0, 10)].into(),
        affected_count: 1,
    };
    history.add_write(11, build_upsert([3], &[0]), outcome);
    history.assert_broken_rules(&[Rule::Durability, Rule::Linearizability]);
}

#[test]
fn applied_refusal_is_rejected() {
    let mut history = Builder::with_two_items();
    history.add_write(
        11,
        build_upsert([1, 2], &[0]),
        Outcome::Refused(String::new()),
    );
    history.add_get(11, build_both_items(11));
    history.assert_last_event_breaks(Rule::RefusalIsFinal);
}

#[test]
fn unknown_write_may_apply_or_not_but_not_both() {
    let mut history = Builder::with_two_items();
    history.add_write(
        11,
        build_upsert([1, 2], &[0]),
        Outcome::Unknown(String::new()),
    );
    for (first_version, second_version) in [(10, 11), (11, 10)] {
        history.add_get(12, build_both_items(first_version));
        history.add_get(12, build_both_items(second_version));
        history.assert_last_event_breaks(Rule::Durability);
        history.events.pop();
    }
}

#[test]
fn second_application_is_rejected() {
    let mut history = Builder::with_two_items();
    history.add_get(
        11,
        build_both_items(10).map(|item| Item {
            version: 11,
            ..item
        }),
    );
    history.assert_last_event_breaks(Rule::AtMostOnce);
    for position in [10, 11] {
        history.events.push(Event::Duplicate {
            write_id: 10,
            positions: [(0, position)].into(),
        });
    }
    history.assert_last_event_breaks(Rule::AtMostOnce);
}

#[test]
fn abandoned_write_after_a_fence_is_rejected() {
    let mut history = Builder::with_two_items();
    history.add_write(
        12,
        build_upsert([1, 2], &[0]),
        Outcome::Unknown(String::new()),
    );
    history.add_acknowledged(11, Change::Fence, 0);
    history.add_get(12, build_both_items(12));
    history.assert_last_event_breaks(Rule::AtMostOnce);
}

#[test]
fn deleted_item_is_rejected() {
    let bucket = build_item(1, 10).payload.bucket;
    for (change, count) in [
        (Change::Delete(build_keys([1])), 1),
        (Change::DeleteBucket(bucket), 1),
        (Change::DeleteTenant, 2),
    ] {
        let mut history = Builder::with_two_items();
        history.add_acknowledged(11, change, count);
        history.add_get(11, build_both_items(10));
        history.assert_last_event_breaks(Rule::DeletionIsFinal);
        history.add_query(11, build_query(0, 1), &rank_items(0, [1], 10));
        history.assert_last_event_breaks(Rule::DeletionIsFinal);
    }
}

#[test]
fn partial_batch_is_rejected() {
    let mut history = Builder::default();
    history.add_write(
        10,
        build_upsert([1, 2], &[0]),
        Outcome::Unknown(String::new()),
    );
    history.add_get(10, [build_item(1, 10)]);
    history.assert_last_event_breaks(Rule::BatchAtomicity);
}

#[test]
fn stale_read_is_accepted_only_within_its_token_and_bound() {
    let mut history = build_overwritten_history();
    history.add_get(10, build_both_items(10)).token = [(0, 10)].into();
    history.add_get(10, build_both_items(10));
    history.assert_last_event_breaks(Rule::Linearizability);
    history.add_get(10, build_both_items(10)).token = [(0, 11)].into();
    history.assert_last_event_breaks(Rule::SessionOrder);
    let read = history.add_get(10, build_both_items(10));
    (read.token, read.max_staleness_ms) = ([(0, 10)].into(), 1_500);
    history.assert_last_event_breaks(Rule::BoundedStaleness);
}

#[test]
fn read_before_an_earlier_read_is_rejected() {
    let mut history = Builder::with_two_items();
    history.add_write(
        11,
        build_upsert([1, 2], &[0]),
        Outcome::Unknown(String::new()),
    );
    history.add_get(11, build_both_items(11));
    history.add_get(10, build_both_items(10));
    history.assert_last_event_breaks(Rule::Linearizability);
}

#[test]
fn answer_before_catch_up_is_rejected() {
    let mut history = build_overwritten_history();
    history.events.push(Event::NodeStart {
        node_id: NODE_ID,
        time: history.get_time(),
    });
    history.add_get(10, build_both_items(10)).token = [(0, 10)].into();
    history.assert_last_event_breaks(Rule::CatchUp);
}

#[test]
fn read_of_two_positions_is_rejected() {
    let mut history = build_overwritten_history();
    history
        .add_get(10, [build_item(1, 10), build_item(2, 11)])
        .token = [(0, 10)].into();
    history.assert_last_event_breaks(Rule::SinglePosition);
    history.add_query(11, build_query(0, 2), &rank_items(0, [1, 1], 11));
    history.assert_last_event_breaks(Rule::SinglePosition);
}

#[test]
fn result_from_another_generation_is_rejected() {
    let mut history = Builder::default();
    history.add_acknowledged(9, Change::AddGeneration(1), 0);
    history.add_acknowledged(10, build_upsert([1, 2], &[0, 1]), 2);
    let hits = rank_items(1, [1, 2], 10);
    history.add_query(10, build_query(1, 2), &hits);
    history.add_query(10, build_query(0, 2), &hits);
    history.assert_last_event_breaks(Rule::SingleGeneration);
    history
        .add_query(10, build_query(1, 2), &hits)
        .result
        .as_mut()
        .unwrap()
        .generation = Some(0);
    history.assert_last_event_breaks(Rule::SingleGeneration);
    history.add_acknowledged(11, Change::DropGeneration(1), 0);
    history.add_query(11, build_query(1, 2), &hits);
    history.assert_last_event_breaks(Rule::SingleGeneration);
}

#[test]
fn use_of_an_incomplete_generation_is_rejected() {
    let mut history = Builder::with_two_items();
    history.add_acknowledged(11, Change::AddGeneration(1), 0);
    history.add_acknowledged(12, build_upsert([1], &[0, 1]), 1);
    history.add_query(12, build_query(1, 1), &rank_items(1, [1], 12));
    history.assert_last_event_breaks(Rule::SingleGeneration);
    history.add_acknowledged(13, Change::ActivateGeneration(1), 0);
    history.assert_last_event_breaks(Rule::GenerationCoverage);
    history.add_acknowledged(13, build_upsert([2], &[1]), 1);
    history.assert_last_event_breaks(Rule::GenerationCoverage);
}

#[test]
fn stale_backfill_is_rejected() {
    let mut history = build_overwritten_history();
    history.add_acknowledged(12, Change::AddGeneration(1), 0);
    let source = BackfillSource {
        key: Key { id: 1, shard: 0 },
        version: 10,
        write_id: 10,
        names_embedded_field: false,
    };
    let backfill = Change::Backfill {
        generation: 1,
        sources: vec![source],
    };
    history.add_acknowledged(13, backfill.clone(), 1);
    history.assert_last_event_breaks(Rule::BackfillVersion);
    history.add_acknowledged(13, backfill, 0);
    let mut items = build_both_items(11);
    items[0].vectors.insert(1, embed_item(1, 10, 1).to_vec());
    history.add_get(13, items);
    history.assert_last_event_breaks(Rule::BackfillVersion);
}

#[test]
fn hit_of_another_tenant_is_rejected() {
    let mut history = Builder::with_two_items();
    history
        .add_query(10, build_query(0, 2), &rank_items(0, [1, 2], 10))
        .tenant = 1;
    history.assert_last_event_breaks(Rule::TenantIsolation);
}

#[test]
fn short_or_partial_result_is_rejected() {
    let mut history = Builder::with_two_items();
    let hits = rank_items(0, [1, 2], 10);
    history.add_query(10, build_query(0, 5), &hits);
    history.add_query(10, build_query(0, 5), &hits[..1]);
    history.assert_last_event_breaks(Rule::CompleteResult);
    history.add_query(10, build_query(0, 5), &hits).shards = vec![0, 1];
    history.assert_last_event_breaks(Rule::CompleteResult);
}

#[test]
fn wrong_content_is_rejected() {
    let mut history = Builder::with_two_items();
    history.add_read(
        10,
        Lookup::Count(Filter::All),
        Answer {
            count: Some(3),
            ..Answer::default()
        },
    );
    history.assert_last_event_breaks(Rule::Content);

    let mut items = build_both_items(10);
    let filter = Filter::Bucket(items[0].payload.bucket);
    let page = Answer {
        items: items.to_vec(),
        ..Answer::default()
    };
    history.add_read(
        10,
        Lookup::Scroll {
            start_id: 0,
            limit: 5,
            filter,
        },
        page,
    );
    history.assert_last_event_breaks(Rule::Content);
    history.add_query(
        10,
        Query {
            filter,
            ..build_query(0, 1)
        },
        &rank_items(0, [2], 10),
    );
    history.assert_last_event_breaks(Rule::Content);

    items[0].vectors.get_mut(&0).unwrap()[3] += 0.001;
    history.add_get(10, items);
    history.assert_last_event_breaks(Rule::Content);

    let mut hits = rank_items(0, [1, 2], 10);
    hits.reverse();
    history.add_query(10, build_query(0, 2), &hits);
    history.assert_last_event_breaks(Rule::Content);
}

#[test]
fn low_recall_on_one_node_or_after_one_restart_is_rejected() {
    let mut history = Builder::default();
    history.add_acknowledged(10, build_upsert(0..500, &[0]), 500);
    let hits = rank_items(0, 0..500, 10);
    let query = build_query(0, 400);
    history.add_query(10, query, &hits[10..410]);
    history.add_query(10, query, &hits[21..421]).node_id = Some(2);
    history.assert_last_event_breaks(Rule::Recall);
    history.add_query(
        10,
        Query {
            is_exact: true,
            ..query
        },
        &hits[5..405],
    );
    history.assert_last_event_breaks(Rule::Recall);
    history.events.push(Event::NodeStart {
        node_id: NODE_ID,
        time: history.get_time(),
    });
    history.add_query(10, query, &hits[21..421]);
    history.assert_last_event_breaks(Rule::Recall);
}

#[test]
fn majority_loss_requires_a_refusal_and_no_success() {
    let mut history = Builder::with_two_items();
    history.events.push(Event::MajorityLoss(Interval {
        start: history.get_time(),
        end: u64::MAX,
    }));
    history.add_write(11, Change::Fence, Outcome::Unknown(String::new()));
    history.assert_broken_rules(&[Rule::MajorityRequired]);
    history.add_write(12, Change::Fence, Outcome::Refused(String::new()));
    history.add_acknowledged(13, Change::Fence, 0);
    history.assert_last_event_breaks(Rule::MajorityRequired);
    history.add_get(10, build_both_items(10));
    history.assert_last_event_breaks(Rule::MajorityRequired);
}

#[test]
fn unread_or_outdated_final_replica_is_rejected() {
    let mut history = build_overwritten_history();
    history.events.push(Event::FinalPlacement {
        time: history.get_time(),
        replicas: vec![(0, NODE_ID)],
    });
    history.assert_broken_rules(&[Rule::Convergence]);
    history.add_get(10, build_both_items(10)).token = [(0, 10)].into();
    history.assert_broken_rules(&[Rule::Convergence]);
    history.add_get(11, build_both_items(11));
    history.assert_broken_rules(&[]);
}

#[test]
fn crash_and_unfinished_history_are_rejected() {
    let mut history = Builder::with_two_items();
    history.events.push(Event::Failure(Violation {
        rule: Rule::NoCrash,
        time: 0,
        message: String::new(),
    }));
    history.assert_last_event_breaks(Rule::NoCrash);
    assert_eq!(
        check_history(&history.events).violation_counts,
        [(Rule::Liveness, 1)].into()
    );
}

#[test]
fn unresolved_delete_is_not_a_lost_write_in_an_unfinished_history() {
    let mut history = Builder::with_two_items();
    history.add_write(11, Change::DeleteTenant, Outcome::Unknown(String::new()));
    history.add_get(11, []);
    assert_eq!(
        check_history(&history.events).violation_counts,
        [(Rule::Liveness, 1)].into()
    );
}

#[test]
fn history_round_trips_through_a_file() {
    let mut history = Builder::with_two_items();
    history.add_query(10, build_query(0, 2), &rank_items(0, [1, 2], 10));
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut writer = HistoryWriter::create(file.path()).unwrap();
    for event in &history.events {
        writer.append_event(event).unwrap();
    }
    assert_eq!(read_history(file.path()).unwrap(), history.events);

    file.as_file()
        .set_len(file.as_file().metadata().unwrap().len() - 5)
        .unwrap();
    let error = read_history(file.path()).unwrap_err();
    assert!(error.to_string().starts_with("line 3: "), "{error}");
}

#[test]
fn backfill_with_an_embedded_field_must_follow_that_field() {
    for (write_id, unexpected_count) in [(10, 1), (11, 0)] {
        let mut history = build_overwritten_history();
        history.add_acknowledged(12, Change::AddGeneration(1), 0);
        let sources = vec![BackfillSource {
            key: Key { id: 1, shard: 0 },
            version: 10,
            write_id,
            names_embedded_field: true,
        }];
        let backfill = Change::Backfill {
            generation: 1,
            sources,
        };
        history.add_acknowledged(13, backfill, unexpected_count);
        history.assert_last_event_breaks(Rule::BackfillVersion);
    }
}
