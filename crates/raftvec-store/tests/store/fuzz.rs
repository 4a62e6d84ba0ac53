//! Seeded fuzzing of the log entry, segment, state and index parsers. Altered files are stored with
//! valid checksums, so that they reach the parsers.

use rand::seq::IndexedRandom;

use crate::model::CheckedReplica;
use crate::support::*;

fn get_case_count() -> u64 {
    std::env::var("RAFTVEC_FUZZ_CASES").map_or(3_000, |text| text.parse().unwrap())
}

fn mutate_bytes(original: &[u8], random: &mut Random) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..=2) {
        // Half of the changes go to the start, where the headers are.
        let limit = if random.random_bool(0.5) {
            bytes.len().min(64)
        } else {
            bytes.len()
        };
        let start = random.random_range(0..=limit);
        let end = bytes.len().min(start + random.random_range(1..=8));
        match random.random_range(0..10) {
            0 => bytes.truncate(start),
            1 => bytes.insert(start, random.random()),
            2 => drop(bytes.drain(start..end)),
            3 => bytes[start..end].fill(0),
            4 => bytes[start..end].fill(u8::MAX),
            5 => random.fill(&mut bytes[start..end]),
            _ if start < end => bytes[start] ^= 1 << random.random_range(0..8),
            _ => {}
        }
    }
    bytes
}

fn create_reference(entry_count: usize) -> Replica {
    let mut reference = CheckedReplica::new(2, 2_048);
    (0..entry_count).for_each(|_| reference.apply_random_write());
    let declaration = DeclareTenant {
        expected_item_count: 9,
        shard_indexes: vec![0],
        ..Default::default()
    };
    reference
        .replica
        .select_tenant("declared")
        .write(Write::DeclareTenant(declaration));
    reference.replica
}

/// Reads may fail or return altered values, but must not panic.
fn run_reads(replica: &mut Replica) {
    let description = replica.select_tenant("").get_description();
    let filter = Some(Filter::or([
        Filter::match_any("group", [1_i64]),
        Filter::match_any("tags", ["é2"]),
    ]));
    for tenant in &description.tenants {
        let mut operations = vec![
            Read::Scroll(Scroll {
                limit: 1_000,
                projection: FULL_PROJECTION,
                ..Scroll::default()
            }),
            Read::Get(Get {
                ids: (0..50).map(ItemId::from).collect(),
                projection: FULL_PROJECTION,
                position: None,
            }),
            Read::Count(Count {
                filter: filter.clone(),
            }),
        ];
        for spec in description
            .generations
            .iter()
            .flat_map(|status| &status.spec)
        {
            let query = create_query(create_vector(&spec.name, 0));
            operations.extend([
                Read::Query(query.clone()),
                Read::Query(Query {
                    filter: filter.clone(),
                    ..query.clone()
                }),
                Read::Query(Query {
                    exact: true,
                    ..query
                }),
            ]);
        }
        for operation in operations {
            let _ = replica.select_tenant(&tenant.name).read(operation);
        }
    }
}

#[test]
fn altered_log_entries_apply_or_are_refused_without_effect() {
    let commands: Vec<_> = create_reference(200)
        .log
        .into_iter()
        .flat_map(|(_, command)| command)
        .collect();
    for seed in 0..get_case_count() / 50 {
        println!("seed={seed}");
        let (mut replica, mut random) = (Replica::new(&["g0"]), Random::seed_from_u64(seed));
        // Otherwise the first refused command would extend the digest.
        replica
            .apply_command(encode_command(
                shard_command::Kind::ExpireClientsThroughIndex(0),
            ))
            .unwrap();
        for command in &commands {
            let digest = replica.get_digest();
            if replica
                .apply_command(mutate_bytes(command, &mut random).into())
                .is_err()
            {
                assert_eq!(replica.get_digest(), digest);
                let _ = replica.apply_command(command.clone());
            }
        }
        run_reads(&mut replica);
        assert_eq!(
            replica.save_and_restore().get_digest(),
            replica.get_digest()
        );
    }
}

#[test]
fn altered_snapshots_are_rejected_or_usable() {
    let (original, later_log) = (create_reference(60), create_reference(80).log);
    let repository = create_repository();
    let snapshot = original.try_save(&repository).unwrap();
    let state_file = list_files(&snapshot, false).pop().unwrap();
    let load_bytes = |file| repository.load_file(&file).unwrap().bytes;
    let mut restored_count = 0;
    for seed in 0..get_case_count() {
        println!("seed={seed}");
        let mut random = Random::seed_from_u64(seed);
        let any_file = snapshot
            .manifest()
            .contents
            .files
            .choose(&mut random)
            .unwrap()
            .file;
        let file = if seed % 3 == 0 { state_file } else { any_file };
        let altered = repository
            .write_file(&[&mutate_bytes(&load_bytes(file), &mut random)])
            .unwrap();
        let state_bytes = replace_file_reference(&load_bytes(state_file), file, altered.file_ref());
        let altered_state = repository.write_file(&[&state_bytes]).unwrap();
        let manifest = replace_in_manifest(snapshot.manifest(), file, altered.file_ref());
        let mut manifest = replace_in_manifest(&manifest, state_file, altered_state.file_ref());
        if seed % 10 == 1 {
            manifest.contents.state = mutate_bytes(&manifest.contents.state, &mut random).into();
        }
        if let Ok(mut replica) = original.try_restore(&repository, &manifest) {
            run_reads(&mut replica);
            replica.replay_log(&later_log);
            replica.finish_maintenance();
            run_reads(&mut replica);
            let _ = replica.try_save(&create_repository());
            restored_count += 1;
        }
        repository.collect_garbage().unwrap();
    }
    println!("restored_count={restored_count}");
    assert!(0 < restored_count && restored_count < get_case_count());
}

#[test]
fn altered_state_deltas_are_rejected_or_usable() {
    let (original, repository) = (create_reference(200), create_repository());
    let follower = Replica::from_config(original.config.clone());
    follower.replay_log(&original.log[..198]);
    let base_file = list_files(&follower.try_save(&repository).unwrap(), false).pop();
    follower.replay_log(&original.log);
    let snapshot = follower.try_save(&repository).unwrap();
    assert_eq!(
        list_files(&snapshot, false).into_iter().nth_back(1),
        base_file
    );
    fuzz_last_state_file(&original, &repository, &snapshot);
}

#[test]
fn altered_segment_subsets_are_rejected_or_usable() {
    let file_system = SimulatedFileSystem::new(0);
    let repository = open_repository(&file_system).unwrap();
    let mut original = Replica::new(&["a"]);
    original.write(upsert_ids(0..600, &["a"]));
    original.try_save(&repository).unwrap();
    for _ in 0..20 {
        original.write(delete_ids((0..600).step_by(2)));
    }
    assert!(original.shard.get_statistics().row_bytes > 30_000);
    file_system.set_capacity(file_system.get_used_bytes() + 16_000);
    let snapshot = original.try_save(&repository).unwrap();
    file_system.set_capacity(u64::MAX);
    fuzz_last_state_file(&original, &repository, &snapshot);
}

fn fuzz_last_state_file(original: &Replica, repository: &Repository, snapshot: &Snapshot) {
    let state_file = list_files(snapshot, false).pop().unwrap();
    let bytes = repository.load_file(&state_file).unwrap().bytes;
    for seed in 0..get_case_count() / 2 {
        println!("seed={seed}");
        let altered_bytes = mutate_bytes(&bytes, &mut Random::seed_from_u64(seed));
        let altered = repository.write_file(&[&altered_bytes]).unwrap();
        let manifest = replace_in_manifest(snapshot.manifest(), state_file, altered.file_ref());
        if let Ok(mut replica) = original.try_restore(repository, &manifest) {
            run_reads(&mut replica);
            let _ = replica.shard.capture_snapshot().write(repository);
        }
        repository.collect_garbage().unwrap();
    }
}

#[test]
fn altered_payload_index_files_are_ignored_or_usable() {
    let (mut original, repository) = (Replica::new(&["a"]), create_repository());
    let upsert_tagged_ids = |ids: std::ops::Range<u64>| {
        upsert_items(ids.map(|id| Item {
            payload: format!(r#"{{"group":{},"tags":["é{}",true]}}"#, id % 4, id % 9).into(),
            ..create_item(id, id, &["a"])
        }))
    };
    original.write(upsert_tagged_ids(0..60));
    run_reads(&mut original);
    original.finish_maintenance();
    let snapshot = original.try_save(&repository).unwrap();
    let pack = list_payload_index_packs(&repository, &snapshot)[0];
    let root_file = list_files(&snapshot, true).pop().unwrap();
    let [pack_bytes, root_bytes] =
        [pack, root_file].map(|file| repository.load_file(&file).unwrap().bytes);
    for seed in 0..get_case_count() {
        println!("seed={seed}");
        let mut random = Random::seed_from_u64(seed);
        let altered_pack = repository
            .write_file(&[&mutate_bytes(&pack_bytes, &mut random)])
            .unwrap();
        let altered_root_bytes = match seed % 4 {
            0 => mutate_bytes(&root_bytes, &mut random),
            _ => replace_file_reference(&root_bytes, pack, altered_pack.file_ref()),
        };
        let altered_root = repository.write_file(&[&altered_root_bytes]).unwrap();
        let manifest = replace_in_manifest(snapshot.manifest(), root_file, altered_root.file_ref());
        let mut replica = original.try_restore(&repository, &manifest).unwrap();
        run_reads(&mut replica);
        replica.write(Write::DeleteByFilter(Filter::range("group", ..2_i64)));
        replica.write(upsert_tagged_ids(50..80));
        replica.finish_maintenance();
        run_reads(&mut replica);
        replica.shard.capture_snapshot().write(&repository).unwrap();
        repository.collect_garbage().unwrap();
    }
}

#[test]
fn huge_length_at_any_offset_of_the_state_file_does_not_panic() {
    let (original, repository) = (create_reference(3), create_repository());
    let snapshot = original.try_save(&repository).unwrap();
    let state_file = list_files(&snapshot, false).pop().unwrap();
    let bytes = repository.load_file(&state_file).unwrap().bytes;
    let length = postcard::to_stdvec(&u64::MAX).unwrap();
    for offset in 0..bytes.len() {
        let altered = repository
            .write_file(&[&bytes[..offset], &length, &bytes[offset + 1..]])
            .unwrap();
        let _ = original.try_restore(
            &repository,
            &replace_in_manifest(snapshot.manifest(), state_file, altered.file_ref()),
        );
    }
}
