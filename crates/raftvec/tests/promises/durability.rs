//! An acknowledged write survives crashes, applies once, and a deleted item never reappears.

use std::cell::Cell;

use raftvec_api::write_request::Operation;
use raftvec_api::*;

use crate::fixture::*;

/// Runs concurrent writers, and calls `inject_fault` while their writes are in flight.
async fn write_through_fault(
    session: &raftvec_client::Session,
    first_id: u64,
    inject_fault: impl FnOnce(),
) -> Record {
    let inject_fault = &Cell::new(Some(inject_fault));
    let run_writer = async |writer_index: u64| {
        let mut record = Record::default();
        for step in 0..30 {
            let id = first_id + writer_index * 100 + step;
            record.upsert_items(session, [id], step).await;
            if step % 3 == 2 {
                record.delete_items(session, [id - 1]).await;
            }
            if step == 15
                && let Some(inject_fault) = inject_fault.take()
            {
                inject_fault();
            }
        }
        record.items
    };
    let items = futures::future::join_all((0..8).map(run_writer)).await;
    Record {
        items: items.into_iter().flatten().collect(),
    }
}

#[tokio::test]
async fn acknowledged_writes_survive_the_loss_of_any_one_node_and_its_disk() {
    let mut fixture = Fixture::start(build_spec(2)).await;
    let mut record = Record::default();
    for node_index in 0..3 {
        let node = &mut fixture.cluster.nodes[node_index];
        let round = write_through_fault(&fixture.session, node_index as u64 * 1_000, || {
            node.kill().unwrap()
        })
        .await;
        record.items.extend(round.items);
        node.wipe_disk().unwrap();
        fixture.start_stopped_nodes().await;
    }
    fixture.assert_replicas_match(&record).await;
}

#[tokio::test]
async fn acknowledged_writes_survive_a_full_restart_under_load() {
    let mut fixture = Fixture::start(build_spec(2)).await;
    let restart_all_nodes = || {
        for node in &mut fixture.cluster.nodes {
            node.kill().unwrap();
            node.simulate_reboot().unwrap();
        }
        fixture.cluster.start_nodes().unwrap();
    };
    let record = write_through_fault(&fixture.session, 0, restart_all_nodes).await;
    fixture.assert_replicas_match(&record).await;
}

#[tokio::test]
async fn deleted_items_do_not_return_from_an_old_disk_after_the_log_is_trimmed() {
    let mut fixture = Fixture::start(build_spec(1)).await;
    let mut record = Record::default();
    record.upsert_items(&fixture.session, 0..10_000, 0).await;
    fixture.trim_logs().await;
    fixture.cluster.nodes[2].kill().unwrap();
    let old_disk = fixture.cluster.nodes[2].copy_disk().unwrap();
    fixture.start_stopped_nodes().await;

    record.delete_items(&fixture.session, 0..5_000).await;
    fixture.trim_logs().await;
    fixture.cluster.nodes[2].kill().unwrap();
    fixture.cluster.nodes[2].restore_disk(&old_disk).unwrap();
    fixture.start_stopped_nodes().await;

    fixture.assert_replicas_match(&record).await;
    let session = fixture
        .open_new_session()
        .with_read_node(fixture.get_node_id(2).await);
    assert_eq!(
        retry_until_ok(|| query_ids(&session, build_query("v1", 10))).await,
        Vec::from_iter(5_000..5_010)
    );
    assert_eq!(
        retry_until_ok(|| session.get(build_ids(0..5_000), WHOLE_ITEM)).await,
        []
    );
}

fn build_write_id(sequence: u64) -> Option<WriteId> {
    Some(WriteId {
        client_id: vec![1; 16].into(),
        sequence,
        lowest_outstanding_sequence: sequence,
        ..WriteId::default()
    })
}

fn build_upsert(id: u64) -> Operation {
    Operation::Upsert(Upsert {
        items: build_items([id], 0, &["v1"]),
    })
}

#[tokio::test]
async fn retried_upsert_does_not_undo_a_later_delete() {
    let mut fixture = Fixture::start(build_spec(1)).await;
    let session = fixture.session.clone();
    let send_upsert = async || {
        session
            .write(build_upsert(7), build_write_id(1))
            .await
            .unwrap()
    };
    let first_response = send_upsert().await;
    session.delete(build_ids([7])).await.unwrap();
    assert_eq!(send_upsert().await, first_response);

    fixture.trim_logs().await;
    fixture.restart_cluster().await;
    assert_eq!(send_upsert().await, first_response);
    assert_eq!(fixture.open_new_session().count(None).await, Ok(0));
}

#[tokio::test]
async fn delayed_write_that_its_client_abandoned_does_not_apply() {
    let fixture = Fixture::start(build_spec(1)).await;
    fixture
        .session
        .write(build_upsert(2), build_write_id(2))
        .await
        .unwrap();
    let session = fixture.session.with_timeout(SHORT_TIMEOUT);
    assert!(
        session
            .write(build_upsert(1), build_write_id(1))
            .await
            .is_err()
    );
    assert_eq!(
        list_ids(&list_items(&fixture.open_new_session()).await.unwrap()),
        [2]
    );
}
