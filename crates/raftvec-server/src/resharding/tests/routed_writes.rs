//! A router sends each kind of write, and keyed retries of earlier ones, before each call of a move.

mod interruptions;
mod model;
mod network;

use std::sync::Arc;

use futures::future::join_all;
use raftvec_client::{Client, Session};

use self::model::{CollectionModel, KeyedWrite, list_writes};
use self::network::{CALL_INTERVAL, TestNetwork};
use super::*;

const RETRIED_WRITE_COUNT: usize = 3;

async fn send_write(session: &Session, write: &KeyedWrite) -> Result<WriteResponse> {
    let session = session.with_tenant(write.tenant);
    session
        .write(write.operation.clone(), Some(write.id.clone()))
        .await
}

/// Starts `writes[write_index]` before the call `call_index` of a move. Returns whether the move had
/// that call.
async fn check_overlap(
    writes: &[KeyedWrite],
    write_index: usize,
    call_index: u32,
    is_router_stale: bool,
) -> bool {
    let case = format!(
        "write_index={write_index}, call_index={call_index}, is_router_stale={is_router_stale}"
    );
    let [home, source, target] = list_shard_indexes();
    let network = Arc::new(TestNetwork::new());
    let [writer, reader] = [(); 2].map(|()| {
        let session = Client::with_connector(["node"], network.clone()).open_session("items");
        session
            .with_tenant(TENANT)
            .with_timeout(Duration::from_mins(1))
    });
    let mut model = CollectionModel::new();
    for write in &writes[..write_index] {
        send_write(&writer, write).await.expect(&case);
        model.apply_write(write);
    }
    network.shards.move_tenant(&[source]).await;
    if !is_router_stale {
        model.assert_matches(&writer, &case).await;
    }

    let write = &writes[write_index];
    let send_writes = async {
        tokio::time::sleep(CALL_INTERVAL * call_index + CALL_INTERVAL / 2).await;
        let is_moving = network.shards.0.lock().get_move().is_running();
        // The router may refuse a retry that a later schema contradicts. None may change the state.
        let retries = writes[..write_index].iter().rev().take(RETRIED_WRITE_COUNT);
        let retries = join_all(retries.map(|write| send_write(&writer, write)));
        let (result, _) = tokio::join!(send_write(&writer, write), retries);
        result.expect(&case);
        is_moving
    };
    let targets = [target, home];
    let (is_moving, ()) = tokio::join!(
        send_writes,
        network.shards.move_tenant_through(&*network, &targets)
    );
    model.apply_write(write);
    model.assert_matches(&reader, &case).await;

    let next_write = &writes[write_index + 1];
    send_write(&writer, next_write).await.expect(&case);
    model.apply_write(next_write);
    _ = send_write(&reader, write).await;
    model.assert_matches(&reader, &case).await;
    is_moving
}

#[tokio::test(start_paused = true)]
async fn each_write_and_retry_at_each_call_of_a_move_matches_the_model() {
    let writes = list_writes();
    for write_index in 1..writes.len() - 1 {
        for is_router_stale in [false, true] {
            let mut call_index = 0;
            while check_overlap(&writes, write_index, call_index, is_router_stale).await {
                call_index += 1;
            }
            assert!(call_index as usize > CALL_COUNT, "{call_index}");
        }
    }
}
