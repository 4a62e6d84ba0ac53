use raftvec_history::*;

use crate::builder::*;

/// The bucket of id 1 in [`Builder::with_two_items`], which id 2 does not have.
const FIRST_BUCKET: u64 = 3;

fn build_edited_history(edit: Edit, affected_count: u64) -> Builder {
    let mut history = Builder::with_two_items();
    history.add_acknowledged(11, Change::Edit(edit), affected_count);
    history
}

/// Asserts that `edit` must turn id 1 into `expected_item` and leave id 2, and that a lost edit
/// breaks `rule`.
#[track_caller]
fn assert_changes_first_item(edit: Edit, expected_item: Item, rule: Rule) {
    build_edited_history(edit.clone(), 2).assert_last_event_breaks(Rule::Content);
    let mut history = build_edited_history(edit, 1);
    history.add_get(11, [expected_item, build_item(2, 10)]);
    history.add_get(11, [build_item(1, 10), build_item(2, 10)]);
    history.assert_last_event_breaks(rule);
}

#[test]
fn lost_payload_edit_is_rejected() {
    let original = Payload::new(0, 10, 1);
    for (edit, payload) in [
        (
            Edit::SetFields(Selection::Bucket(FIRST_BUCKET)),
            original.with_edit(11),
        ),
        (
            Edit::DeleteEditId(Selection::Keys(build_keys([1, 9]))),
            original,
        ),
        (
            Edit::OverwritePayload(build_keys([1])),
            Payload::new_overwritten(0, 11),
        ),
    ] {
        let expected_item = Item {
            version: 11,
            payload,
            ..build_item(1, 10)
        };
        assert_changes_first_item(edit, expected_item, Rule::Durability);
    }
}

#[test]
fn payload_edit_that_applied_twice_is_rejected() {
    let mut history = build_edited_history(Edit::DeleteEditId(Selection::Bucket(FIRST_BUCKET)), 1);
    history.add_get(
        12,
        [
            Item {
                version: 12,
                ..build_item(1, 10)
            },
            build_item(2, 10),
        ],
    );
    history.assert_last_event_breaks(Rule::AtMostOnce);
}

#[test]
fn lost_vector_update_is_rejected() {
    let edit = Edit::UpdateVectors {
        keys: build_keys([1, 2, 9]),
        generations: vec![0],
        condition: Filter::Bucket(FIRST_BUCKET),
    };
    let expected_item = Item {
        version: 11,
        vectors: build_item(1, 11).vectors,
        ..build_item(1, 10)
    };
    assert_changes_first_item(edit, expected_item, Rule::Durability);
}

#[test]
fn upsert_that_ignores_its_condition_or_mode_is_rejected() {
    let build_edit = |mode| Edit::Upsert {
        keys: build_keys([1, 2, 8, 9]),
        generations: vec![0],
        condition: Filter::Bucket(FIRST_BUCKET),
        mode,
    };
    for (mode, affected_count, first_version) in [
        (UpsertMode::UpdateOnly, 1, 11),
        (UpsertMode::InsertOnly, 2, 10),
        (UpsertMode::InsertOrUpdate, 3, 11),
    ] {
        let mut history = build_edited_history(build_edit(mode), affected_count);
        history.add_get(11, [build_item(1, first_version), build_item(2, 10)]);
        history.add_get(11, [build_item(1, first_version), build_item(2, 11)]);
        history.assert_last_event_breaks(Rule::Durability);
    }
}

#[test]
fn vector_update_that_leaves_another_generation_stale_is_rejected() {
    let mut history = Builder::default();
    history.add_acknowledged(9, Change::AddGeneration(1), 0);
    history.add_acknowledged(10, build_upsert([1], &[0, 1]), 1);
    let update = Change::Edit(Edit::UpdateVectors {
        keys: build_keys([1]),
        generations: vec![0],
        condition: Filter::All,
    });
    history.add_acknowledged(11, Change::ActivateGeneration(1), 0);
    history.add_acknowledged(12, update.clone(), 1);
    history.assert_last_event_breaks(Rule::GenerationCoverage);

    history.add_acknowledged(12, Change::DeactivateGeneration(1), 0);
    history.add_acknowledged(13, update, 1);
    let mut item = Item {
        payload: Payload::new(0, 10, 1),
        ..build_item(1, 13)
    };
    history.add_get(13, [item.clone()]);
    item.vectors.insert(1, embed_item(1, 10, 1).to_vec());
    history.add_get(13, [item]);
    history.assert_last_event_breaks(Rule::Content);
}

#[test]
fn replacement_that_is_visible_in_part_is_rejected() {
    let edit = Edit::Replace {
        bucket: FIRST_BUCKET,
        keys: build_keys([2]),
        generations: vec![0],
    };
    build_edited_history(edit.clone(), 1).assert_last_event_breaks(Rule::Content);
    let mut history = build_edited_history(edit, 2);
    history
        .add_get(10, [build_item(1, 10), build_item(2, 10)])
        .interval
        .start = 0;
    history.add_get(11, [build_item(2, 11)]);
    // Only the delete, and then only the upsert.
    history.add_get(11, [build_item(2, 10)]);
    history.assert_last_event_breaks(Rule::Durability);
    history.add_get(11, [build_item(1, 10), build_item(2, 11)]);
    history.assert_last_event_breaks(Rule::DeletionIsFinal);
}
