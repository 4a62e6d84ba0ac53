//! Seeded fuzzing of the manifest and data file parsers.

use raftvec_snapshot::{Error, FileRef, Repository};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::fixture::*;

const SEED_COUNT: u64 = 5000;

fn mutate_bytes(original: &[u8], seed: u64) -> Vec<u8> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..4) {
        let start = random.random_range(0..=bytes.len());
        let end = bytes.len().min(start + random.random_range(1..10));
        match random.random_range(0..6) {
            0 => bytes.truncate(start),
            1 => bytes[start..end].fill(0),
            // These bytes decode as very large varints.
            2 => drop(bytes.splice(start..start, vec![0xff; end - start])),
            3 => drop(bytes.drain(start..end)),
            _ => random.fill(&mut bytes[start..end]),
        }
    }
    bytes
}

/// Calls everything that uses the fields of a manifest.
fn exercise_snapshots(repository: &Repository) {
    for snapshot in repository.list_snapshots() {
        let manifest = snapshot.manifest();
        for entry in manifest.list_distinct_files() {
            assert!(entry.file.length <= manifest.get_total_bytes());
            let _ = repository.read_block(&entry.file, 0);
            if let Ok(loaded) = repository.load_file(&entry.file) {
                assert_eq!(FileRef::compute(&[&loaded.bytes]), entry.file);
            }
        }
        let _ = repository.publish(manifest.clone());
    }
    assert_eq!(repository.scrub().unwrap().damaged_files, []);
}

#[test]
fn mutated_manifest_is_never_listed() {
    let (initial_disk, _) = create_repository(&[1, 2]);
    let path = &list_manifest_paths(&initial_disk)[1];
    let original = read_bytes(&*initial_disk, path);
    for seed in 0..SEED_COUNT {
        let (disk, bytes) = (initial_disk.copy_disk(), mutate_bytes(&original, seed));
        write_bytes(&*disk, path, &bytes);
        let indexes = list_snapshot_indexes(&open_repository(&disk).unwrap());
        assert!(indexes == [1] || bytes == original, "seed={seed}");
    }
}

#[test]
fn mutated_manifest_with_a_valid_checksum_causes_no_panic() {
    let (initial_disk, _) = create_repository(&[1, 2]);
    let path = &list_manifest_paths(&initial_disk)[1];
    let original = read_bytes(&*initial_disk, path);
    let mut accepted_count = 0;
    for seed in 0..SEED_COUNT {
        let disk = initial_disk.copy_disk();
        let mut bytes = mutate_bytes(&original[..original.len() - 8], seed);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        write_bytes(&*disk, path, &bytes);
        match open_repository(&disk) {
            Ok(repository) => {
                accepted_count += repository.list_snapshots().len() - 1;
                exercise_snapshots(&repository);
            }
            Err(Error::UnsupportedVersion { .. } | Error::WrongGroup { .. }) => {}
            Err(error) => panic!("seed={seed}: {error}"),
        }
    }
    assert!(accepted_count > 100, "accepted_count={accepted_count}");
}

#[test]
fn mutated_data_file_never_yields_wrong_content() {
    let (initial_disk, repository) = create_repository(&[]);
    let expected = generate_content(1, 40);
    let file = repository.write_file(&[&expected]).unwrap().file_ref();
    let expected_block = repository.read_block(&file, 0).unwrap();
    let path = repository.get_file_path(&file);
    let original = read_bytes(&*initial_disk, &path);
    for seed in 0..SEED_COUNT {
        let (disk, bytes) = (initial_disk.copy_disk(), mutate_bytes(&original, seed));
        write_bytes(&*disk, &path, &bytes);
        let is_intact = bytes.starts_with(&original);
        let open_copy = || open_repository(&disk.copy_disk()).unwrap();

        let content = open_copy().load_file(&file).ok().map(|loaded| loaded.bytes);
        assert_eq!(
            content.as_deref(),
            is_intact.then_some(&*expected),
            "seed={seed}"
        );
        assert_eq!(
            open_copy().verify_file(&file).is_ok(),
            is_intact,
            "seed={seed}"
        );
        if let Ok(block) = open_copy().read_block(&file, 0) {
            assert_eq!(block, expected_block, "seed={seed}");
        }
    }
}

/// Encodes a file of one block as `docs/internals/snapshots.md` specifies.
fn encode_data_file(file: &FileRef, content: &[u8]) -> Vec<u8> {
    let identity = [
        &file.hash.to_le_bytes()[..],
        &file.length.to_le_bytes(),
        &[0; 8],
    ]
    .concat();
    let checksum = xxh3_64_with_seed(&identity, xxh3_64(content));
    [
        content,
        &checksum.to_le_bytes(),
        b"RVBLOCKS",
        &1_u32.to_le_bytes(),
    ]
    .concat()
}

#[test]
fn mutated_data_file_with_a_valid_checksum_loads_only_at_its_declared_length() {
    let original = generate_content(1, 40);
    for seed in 0..SEED_COUNT {
        let (disk, repository) = create_repository(&[]);
        let content = mutate_bytes(&original, seed);
        let length = if seed % 2 == 0 {
            original.len() as u64
        } else {
            u64::MAX >> (seed / 2 % 64)
        };
        let file = FileRef {
            length,
            ..FileRef::compute(&[&content])
        };
        write_bytes(
            &*disk,
            &repository.get_file_path(&file),
            &encode_data_file(&file, &content),
        );

        let repository = open_repository(&disk).unwrap();
        let expected = (content.len() as u64 == length).then_some(&*content);
        let loaded = repository.load_file(&file).ok().map(|loaded| loaded.bytes);
        assert_eq!(loaded.as_deref(), expected, "seed={seed}");
        assert!(length <= 1 << 40 || repository.open_partial_file(&file).is_err());
    }
}
