//! Transfers from donors that die, stall or hold damaged files.

use std::time::Duration;

use raftvec_snapshot::BLOCK_BYTES;
use raftvec_transfer::TransferError;
use raftvec_transport::{Handler, encode_message};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn death_of_the_second_donor_does_not_change_the_snapshot() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    let result = fixture
        .fetch_with_fault(0, 30, || fixture.donors[1].kill_process())
        .await;
    assert_eq!(result.unwrap().manifest(), &expected);
    fixture.receiver.assert_has_all_files(&expected);
}

#[tokio::test(start_paused = true)]
async fn death_of_the_offering_donor_switches_to_the_other_snapshot() {
    for percent in [0, 20, 40] {
        let (fixture, [_, expected]) = Fixture::with_shard();
        let result = fixture
            .fetch_with_fault(0, percent, || fixture.donors[0].kill_process())
            .await;
        assert_eq!(result.unwrap().manifest(), &expected, "percent={percent}");
        fixture.receiver.assert_has_all_files(&expected);
        assert!(fixture.get_sent_bytes() < 2 * expected.get_total_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn snapshot_of_a_dead_donor_is_completed_without_its_derived_file() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    let result = fixture
        .fetch_with_fault(20, 30, || fixture.donors[0].kill_process())
        .await;
    assert_eq!(result.unwrap().manifest(), &expected);
    let repository = &fixture.receiver.repository;
    assert_eq!(
        list_unloadable_files(repository, &expected),
        [get_file(&expected, INDEX_FILE)]
    );
    repository.publish(expected).unwrap();
}

#[tokio::test(start_paused = true)]
async fn blocks_of_a_partitioned_donor_are_fetched_from_the_other() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    let block_link = || {
        fixture
            .network
            .block_link(&fixture.donors[1].address, RECEIVER_ADDRESS)
    };
    fixture.fetch_with_fault(0, 30, block_link).await.unwrap();
    fixture.receiver.assert_has_all_files(&expected);
}

#[tokio::test(start_paused = true)]
async fn fetch_does_not_wait_for_the_timeout_of_a_donor_that_never_answers() {
    let (fixture, [_, expected]) = Fixture::with_shard();
    fixture
        .network
        .block_link(RECEIVER_ADDRESS, &fixture.donors[0].address);
    let simulated_start = Instant::now();
    fixture.fetch_snapshot(0).await.unwrap();
    fixture.receiver.assert_has_all_files(&expected);
    assert!(simulated_start.elapsed() < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn fetch_fails_without_donors_and_resumes_when_they_return() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    let block_links = || {
        for donor in &fixture.donors {
            fixture.network.block_link(&donor.address, RECEIVER_ADDRESS);
        }
    };
    let result = fixture.fetch_with_fault(0, 40, block_links).await;
    assert!(
        matches!(result, Err(TransferError::FileUnavailable { .. })),
        "{result:?}"
    );

    fixture.network.unblock_links();
    fixture.assert_fetch_resumes(&expected).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_derived_file_is_skipped() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    let index_file = get_file(&expected, INDEX_FILE);
    fixture.donors[0].storage.corrupt_block(index_file, 3);

    assert_eq!(
        fixture.fetch_snapshot(0).await.unwrap().manifest(),
        &expected
    );
    assert_eq!(
        list_unloadable_files(&fixture.receiver.repository, &expected),
        [index_file]
    );
    assert!(!fixture.donors[0].storage.repository.has_file(&index_file));
}

#[tokio::test(start_paused = true)]
async fn damaged_row_files_are_fetched_from_the_other_donor() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    for position in ROW_FILE..expected.contents.files.len() {
        for block_index in 0..3 {
            fixture.donors[position % 2]
                .storage
                .corrupt_block(get_file(&expected, position), block_index);
        }
    }
    fixture.fetch_snapshot(20).await.unwrap();
    fixture.receiver.assert_has_all_files(&expected);
    let excess_bytes = fixture.get_sent_bytes() - expected.get_total_bytes();
    assert!(
        excess_bytes < BLOCK_BYTES as u64,
        "a damaged block was sent"
    );
}

#[tokio::test(start_paused = true)]
async fn damaged_required_file_without_another_copy_switches_the_snapshot() {
    let (fixture, [damaged, expected]) = Fixture::with_shard();
    fixture.donors[0]
        .storage
        .corrupt_block(get_file(&damaged, TAIL_FILE), 0);
    assert_eq!(
        fixture.fetch_snapshot(0).await.unwrap().manifest(),
        &expected
    );
    fixture.receiver.assert_has_all_files(&expected);
}

#[tokio::test(start_paused = true)]
async fn blocks_corrupted_in_transit_are_not_stored() {
    let (fixture, [_, expected]) = Fixture::with_shard();
    fixture.donors[0].link.lock().corrupts_blocks = true;
    assert_eq!(
        fixture.fetch_snapshot(0).await.unwrap().manifest(),
        &expected
    );
    fixture.receiver.assert_has_all_files(&expected);
}

/// Returns the simulated duration of the transfer, and the bytes that each donor sent.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn fetch_over_failing_links(seed: u64) -> (Duration, [u64; 2]) {
    let (fixture, [expected, _]) = Fixture::with_shard();
    for (link_seed, donor) in (seed * 2..).zip(&fixture.donors) {
        let mut link = donor.link.lock();
        link.failure_probability = 0.3;
        link.random = Xoshiro256PlusPlus::seed_from_u64(link_seed);
    }
    let start = Instant::now();
    while fixture.fetch_snapshot(20).await.is_err() {
        assert!(start.elapsed() < Duration::from_secs(600), "seed={seed}");
    }
    let mut unloadable_files = list_unloadable_files(&fixture.receiver.repository, &expected);
    unloadable_files.retain(|file| *file != get_file(&expected, INDEX_FILE));
    assert_eq!(unloadable_files, [], "seed={seed}");
    (
        start.elapsed(),
        fixture
            .donors
            .each_ref()
            .map(|donor| donor.get_sent_bytes()),
    )
}

#[test]
fn transfer_over_failing_links_completes_and_is_deterministic() {
    for seed in 0..5 {
        assert_eq!(
            fetch_over_failing_links(seed),
            fetch_over_failing_links(seed),
            "seed={seed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn mutated_requests_neither_panic_nor_quarantine_a_file() {
    let fixture = Fixture::new();
    let node = &fixture.donors[0];
    let manifest = save_snapshot(
        &node.storage.repository,
        1,
        &[FileSpec::new_required(1, 100)],
    );
    let (no_lease, read_block_variant) = (None::<u128>, 2_u8);
    let encode_request = |block_index: u64| {
        let file = get_file(&manifest, 0);
        encode_message(&(
            CLUSTER_ID,
            GROUP_ID,
            no_lease,
            read_block_variant,
            file,
            block_index,
        ))
    };
    assert!(node.donor.handle(encode_request(0)).await.unwrap().len() > 100);

    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for block_index in [0, 1, u64::MAX].repeat(3000) {
        let mut request = Vec::from(encode_request(block_index));
        for _ in 0..random.random_range(0..3) {
            let offset = random.random_range(0..request.len());
            request[offset] = random.random();
        }
        let _ = node.donor.handle(request.into()).await;
    }
    node.storage.assert_has_all_files(&manifest);
}
