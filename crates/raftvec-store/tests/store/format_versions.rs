//! Commands and snapshots of different cluster versions.

use bytes::Bytes;
use raftvec_api::shard_command::Kind;
use raftvec_api::write_request::Operation as Write;
use raftvec_api::{ApplyErrorKind, ErrorCode, MAX_CLUSTER_VERSION};

use crate::support::{
    Replica, create_item, create_repository, encode_versioned_command, list_files,
    replace_in_manifest, upsert_items,
};

fn encode_noop(format_version: u32) -> Bytes {
    encode_versioned_command(format_version, Kind::ExpireClientsThroughIndex(0))
}

fn truncate_command(command: Bytes) -> Bytes {
    command.slice(..command.len() - 1)
}

#[test]
fn shard_stops_before_a_command_that_it_cannot_decode() {
    let newer_command = encode_noop(MAX_CLUSTER_VERSION + 1);
    let malformed_command = truncate_command(encode_noop(MAX_CLUSTER_VERSION));
    for command in [newer_command, malformed_command] {
        for failing_index in [1, 40, 1_500] {
            let replica = Replica::new(&["a"]);
            let mut entries: Vec<_> = (1..=2_000)
                .map(|index| (index, Some(encode_noop(1))))
                .collect();
            entries[failing_index as usize - 1].1 = Some(command.clone());
            let error = replica.shard.apply(&entries).unwrap_err();
            assert_eq!(error.kind, ApplyErrorKind::UnsupportedFormat);
            assert_eq!(error.log_index, failing_index);
            assert_eq!(replica.shard.get_applied_index(), failing_index - 1);
        }
    }
}

#[test]
fn malformed_command_of_version_1_is_refused_as_in_the_first_release() {
    let mut replica = Replica::new(&["a"]);
    let error = replica
        .apply_command(truncate_command(encode_noop(1)))
        .unwrap_err();
    assert_eq!(error.code(), ErrorCode::InvalidArgument);
    assert_eq!(replica.shard.get_applied_index(), 1);
}

#[test]
fn overrides_of_the_same_state_assign_different_versions_from_version_5() {
    const EPOCH: u64 = 1_800_000_000;
    let write_after_override = |format_version, epoch| {
        let mut replica = Replica::new(&["a"]);
        for epoch in [EPOCH, epoch] {
            let command =
                encode_versioned_command(format_version, Kind::FinishOverrideEpoch(epoch));
            replica.apply_command(command).unwrap();
        }
        replica.write(upsert_items([create_item(1, 1, &["a"])]));
        replica.list_items()[0].version
    };
    let [lost, kept] = [1, 2].map(|delay_s| write_after_override(5, EPOCH + delay_s));
    assert_eq!(kept - lost, 1_000_000);
    assert_eq!(
        write_after_override(4, EPOCH + 1),
        write_after_override(4, EPOCH + 2)
    );
}

#[test]
fn snapshot_is_positional_until_a_command_of_version_4_applies() {
    let (mut replica, repository) = (Replica::new(&["a"]), create_repository());
    for (command_version, shard_version, file_version) in
        [(1, 1, 6), (3, 3, 6), (1, 3, 6), (4, 4, 7), (3, 4, 7)]
    {
        replica.apply_command(encode_noop(command_version)).unwrap();
        let snapshot = replica.try_save(&repository).unwrap();
        let state_file = list_files(&snapshot, false).pop().unwrap();
        assert_eq!(
            repository.load_file(&state_file).unwrap().bytes[0],
            file_version
        );
        let restored = replica
            .try_restore(&repository, snapshot.manifest())
            .unwrap();
        assert_eq!(restored.shard.get_format_version(), shard_version);
    }
}

#[test]
fn array_of_nulls_is_empty_only_before_format_version_3() {
    let mut replica = Replica::new(&["a"]);
    for (format_version, expected_ids) in [(2, vec![]), (3, vec![1])] {
        replica.format_version = format_version;
        let mut item = create_item(1, 1, &["a"]);
        item.payload = r#"{"tags": [null]}"#.into();
        replica.select_tenant("t").write(upsert_items([item]));
        replica.write(Write::DeleteByFilter(raftvec_api::Filter::is_empty("tags")));
        assert_eq!(replica.list_ids(), expected_ids);
    }
}

#[test]
fn long_fraction_is_in_a_datetime_range_from_format_version_3() {
    let range = raftvec_api::DatetimeRangeCondition {
        key: "time".into(),
        gte: Some("2024-06-15T10:00:00.999999Z".into()),
        lt: Some("2024-06-15T10:00:01Z".into()),
        ..Default::default()
    };
    let filter = raftvec_api::Filter {
        kind: Some(raftvec_api::filter::Kind::DatetimeRange(range)),
        has_strict_keys: false,
    };
    let mut replica = Replica::new(&["a"]);
    for (format_version, digit_count, expected_ids) in
        [(2, 10, vec![1]), (3, 10, vec![]), (3, 90, vec![])]
    {
        replica.format_version = format_version;
        let mut item = create_item(1, 1, &["a"]);
        let fraction = "9".repeat(digit_count);
        item.payload = format!(r#"{{"time": "2024-06-15T12:00:00.{fraction}+02:00"}}"#).into();
        replica.select_tenant("t").write(upsert_items([item]));
        replica.write(Write::DeleteByFilter(filter.clone()));
        assert_eq!(replica.list_ids(), expected_ids);
    }
}

#[test]
fn state_with_an_unknown_field_is_refused_and_is_not_damaged() {
    let (mut replica, repository) = (Replica::new(&["a"]), create_repository());
    replica.write(upsert_items([create_item(1, 1, &["a"])]));
    let snapshot = replica.try_save(&repository).unwrap();
    let add_field = |bytes: &[u8]| [bytes, &[0xf8, 0x07, 0x01]].concat();
    let state_file = list_files(&snapshot, false).pop().unwrap();
    let newer_state = add_field(&repository.load_file(&state_file).unwrap().bytes);
    let newer_file = repository.write_file(&[&newer_state]).unwrap();
    let mut with_newer_root = snapshot.manifest().clone();
    with_newer_root.contents.state = add_field(&with_newer_root.contents.state).into();
    for manifest in [
        replace_in_manifest(snapshot.manifest(), state_file, newer_file.file_ref()),
        with_newer_root,
    ] {
        let error = replica.try_restore(&repository, &manifest).err().unwrap();
        assert!(
            matches!(error, raftvec_snapshot::Error::UnsupportedContent { .. }),
            "{error}"
        );
    }
}

#[test]
fn snapshot_before_the_first_command_keeps_a_field_that_positional_formats_lack() {
    let mut config = crate::support::create_config(&["a"]);
    config.spec.generations[0].model = "encoder".into();
    let (replica, repository) = (Replica::from_config(config), create_repository());
    let snapshot = replica.try_save(&repository).unwrap();
    let state_file = list_files(&snapshot, false).pop().unwrap();
    assert_eq!(repository.load_file(&state_file).unwrap().bytes[0], 7);
    let restored = replica.save_and_restore();
    assert_eq!(restored.compute_state_files(), [state_file]);
}
