//! Snapshots that store the changes of liveness, tenants and the deduplication table.

use crate::model::CheckedReplica;
use crate::support::*;

#[test]
fn every_snapshot_of_a_chain_restores_the_exact_state() {
    for seed in 0..4 {
        let (mut reference, repository) = (CheckedReplica::new(seed, 1_024), create_repository());
        for _ in 0..300 {
            reference.apply_random_write();
            let replica = &reference.replica;
            let snapshot = replica.try_save(&repository).unwrap();
            let restored = replica
                .try_restore(&repository, snapshot.manifest())
                .unwrap();
            let replayed = Replica::from_config(replica.config.clone());
            replayed.replay_log(&replica.log);
            assert_eq!(
                restored.compute_state_files(),
                replayed.compute_state_files()
            );
        }
    }
}

fn write_as_new_client_and_tenant(replica: &mut Replica, number: u128) -> WriteResponse {
    let write_id = WriteId {
        client_id: number.to_le_bytes().to_vec().into(),
        ..WriteId::default()
    };
    let replica = replica.select_tenant(&number.to_string());
    replica
        .try_write_with_id(upsert_ids([1, 2, 1], &["a"]), Some(write_id))
        .unwrap()
}

#[test]
fn delta_is_small_and_a_damaged_chain_is_replaced() {
    let file_system = SimulatedFileSystem::new(0);
    let repository = open_repository(&file_system).unwrap();
    let mut replica = Replica::new(&["a"]);
    let save_state_file = |replica: &Replica| {
        list_files(&replica.try_save(&repository).unwrap(), false)
            .pop()
            .unwrap()
    };
    for number in 0..1_000 {
        write_as_new_client_and_tenant(&mut replica, number);
    }
    let base_file = save_state_file(&replica);
    let response = write_as_new_client_and_tenant(&mut replica, 1_000);
    let expiry = shard_command::Kind::ExpireClientsThroughIndex(3);
    replica.apply_command(encode_command(expiry)).unwrap();
    assert!(save_state_file(&replica).length < base_file.length / 50);
    let check_newest_snapshot = || {
        let snapshot = repository.get_newest_snapshot().unwrap();
        let mut restored = replica
            .try_restore(&repository, snapshot.manifest())
            .unwrap();
        assert_eq!(restored.shard.get_client_count(), 998);
        assert_eq!(
            write_as_new_client_and_tenant(&mut restored, 1_000),
            response
        );
    };
    check_newest_snapshot();

    file_system
        .corrupt_byte(&repository.get_file_path(&base_file), 100)
        .unwrap();
    assert_eq!(repository.scrub().unwrap().damaged_files, [base_file]);
    assert!(save_state_file(&replica).length > base_file.length / 2);
    check_newest_snapshot();
}
