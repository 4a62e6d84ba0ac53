use super::MemoryRefusal::{Busy, Full};
use super::*;

const MIB: u64 = 1 << 20;

fn create_budget(used_mib: u64, limit_mib: u64) -> MemoryBudget {
    MemoryBudget::new(move || {
        Some(MemorySample {
            used_bytes: used_mib * MIB,
            limit_bytes: limit_mib * MIB,
        })
    })
}

#[test]
fn growth_stops_at_the_headroom_or_at_the_fullest_peer() {
    let budget = create_budget(500, 800);
    assert_eq!(budget.get_status().growth_limit_bytes, 576 * MIB);
    let reserve = |mib, peer_mib| budget.reserve_growth(mib * MIB, peer_mib * MIB);
    let create_refusal = |mib| Full {
        available_bytes: mib * MIB,
    };
    assert_eq!(reserve(77, 1_000).unwrap_err(), create_refusal(76));
    assert_eq!(reserve(11, 10).unwrap_err(), create_refusal(10));
    let reservation = reserve(76, 1_000).unwrap();
    assert_eq!(reserve(1, 1_000).unwrap_err(), Busy);
    drop(reservation);
    assert!(reserve(1, 1_000).is_ok());
}

#[test]
fn requests_use_the_headroom_and_large_ones_leave_a_share_to_small_ones() {
    let budget = create_budget(600, 800);
    assert!(budget.get_status().is_full());
    let large = budget.reserve_request(150 * MIB).unwrap();
    let refusal = budget.reserve_request(151 * MIB).map(drop);
    assert_eq!(
        refusal,
        Err(Full {
            available_bytes: 150 * MIB
        })
    );
    assert_eq!(budget.reserve_request(MIB).unwrap_err(), Busy);
    let small = std::iter::from_fn(|| budget.reserve_request(MAX_SMALL_REQUEST_BYTES).ok());
    assert_eq!(Vec::from_iter(small).len(), 400);
    drop(large);
    assert!(budget.reserve_request(150 * MIB).is_ok());
}

#[test]
fn responses_of_any_size_are_bounded_and_small_ones_are_admitted_above_the_limit() {
    let count_responses = |budget: MemoryBudget, byte_count| {
        Vec::from_iter(std::iter::from_fn(|| {
            budget.reserve_response(byte_count).ok()
        }))
        .len()
    };
    assert_eq!(count_responses(create_budget(900, 800), MIB / 8), 200);
    assert_eq!(count_responses(create_budget(900, 800), MIB / 2), 25);
    assert_eq!(count_responses(create_budget(900, 800), MIB), 0);
    assert_eq!(count_responses(create_budget(700, 800), MIB / 2), 125);
}

#[test]
fn responses_share_the_memory_with_requests() {
    let budget = create_budget(0, 8_192);
    let responses = Vec::from_iter((0..2_000).map_while(|_| budget.reserve_response(MIB).ok()));
    let request = budget.reserve_request(1_024 * MIB).unwrap();
    assert_eq!(responses.len(), 2_000);
    assert_eq!(budget.reserve_response(5_680 * MIB).unwrap_err(), Busy);
    drop(request);
    let _response = budget.reserve_response(5_680 * MIB).unwrap();
    assert_eq!(budget.reserve_request(MIB).unwrap_err(), Busy);
}

#[test]
fn large_requests_are_limited_by_the_memory() {
    let budget = create_budget(0, 8_192);
    let _body = budget.reserve_request(256 * MIB).unwrap();
    let _elements = budget.reserve_request(4_096 * MIB).unwrap();
    let _filter = budget.reserve_request(MIB).unwrap();
    assert_eq!(budget.get_reserved_bytes(), 4_353 * MIB);
    assert_eq!(budget.reserve_request(4_096 * MIB).unwrap_err(), Busy);
}

#[test]
fn restore_shares_the_growth_limit_and_does_not_count_against_peers() {
    let budget = create_budget(500, 800);
    let mut restore = budget.reserve_restore(60 * MIB).unwrap();
    assert_eq!(budget.reserve_restore(17 * MIB).unwrap_err(), Busy);
    assert_eq!(budget.reserve_growth(17 * MIB, u64::MAX).unwrap_err(), Busy);
    let _write = budget.reserve_growth(16 * MIB, 16 * MIB).unwrap();
    assert_eq!(budget.reserve_restore(MIB).unwrap_err(), Busy);
    drop(restore.split_off(10 * MIB));
    assert_eq!(budget.get_unreserved_bytes(), 10 * MIB);
}

#[test]
fn small_copies_are_admitted_above_the_limit_and_leave_a_share_to_requests() {
    let budget = create_budget(900, 800);
    assert!(budget.reserve_copies(MIB, 2).is_err());
    let copies = Vec::from_iter(std::iter::from_fn(|| budget.reserve_copies(MIB, 64).ok()));
    assert_eq!(copies.len(), 25);
    assert!(budget.reserve_request(MAX_SMALL_REQUEST_BYTES).is_ok());
    assert!(budget.reserve_response(MIB / 2).is_ok());
}

#[test]
fn streams_get_the_loadable_memory_or_a_minimum_share() {
    for (used_mib, expected_count) in [(100, 532), (576, 56), (900, 25)] {
        let budget = create_budget(used_mib, 800);
        let streams = Vec::from_iter(std::iter::from_fn(|| budget.reserve_stream(MIB).ok()));
        assert_eq!(streams.len(), expected_count);
    }
}

#[test]
fn large_backlogs_are_refused_first_and_the_smallest_never() {
    let budget = create_budget(576, 800);
    for (total_mib, expected) in [
        (28, [true, true, true]),
        (29, [true, true, false]),
        (57, [true, false, false]),
    ] {
        let _charge = budget.charge_backlog(total_mib * MIB);
        let results = [MIB / 8, MIB, 2 * MIB].map(|bytes| budget.has_memory_for_backlog(bytes));
        assert_eq!(results, expected, "total_mib={total_mib}");
    }
}

#[test]
fn connections_get_half_of_the_headroom_or_a_minimum_share() {
    assert!(create_budget(688, 800).has_memory_for_connection(100_000));
    assert!(create_budget(689, 800).has_memory_for_connection(265));
    assert!(!create_budget(689, 800).has_memory_for_connection(266));
    assert!(create_budget(300, 256).has_memory_for_connection(255));
}

#[test]
fn threads_get_a_quarter_of_the_headroom() {
    assert!(create_budget(630, 800).has_memory_for_thread());
    assert!(!create_budget(631, 800).has_memory_for_thread());
}

#[test]
fn derived_data_leaves_memory_to_writes() {
    let budget = create_budget(500, 800);
    assert!(budget.reserve_derived_data(19 * MIB).is_err());
    let _reservation = budget.reserve_derived_data(18 * MIB).unwrap();
    assert!(budget.reserve_growth(58 * MIB, u64::MAX).is_ok());
}

#[test]
fn small_request_is_admitted_above_the_limit() {
    assert!(create_budget(900, 800).reserve_request(4 << 10).is_ok());
}

#[test]
fn small_writes_leave_half_of_the_share_to_reads_and_all_of_that_of_responses() {
    let budget = create_budget(900, 800);
    let writes = Vec::from_iter(std::iter::from_fn(|| budget.reserve_write(MIB / 8).ok()));
    let reads = Vec::from_iter(std::iter::from_fn(|| budget.reserve_request(MIB / 8).ok()));
    let responses = Vec::from_iter(std::iter::from_fn(|| budget.reserve_response(MIB / 8).ok()));
    assert_eq!([writes.len(), reads.len(), responses.len()], [200; 3]);
}

#[test]
fn spare_backlog_bytes_are_never_refused() {
    for (used_mib, expected_kib) in [(100, 238 << 10), (576, 12_800), (900, 12_800)] {
        let budget = create_budget(used_mib, 800);
        assert_eq!(budget.get_spare_backlog_bytes(), expected_kib << 10);
        let _charge = budget.charge_backlog(expected_kib << 10);
        assert!(budget.has_memory_for_backlog(expected_kib << 10));
        assert_eq!(budget.get_spare_backlog_bytes(), 0);
    }
}
