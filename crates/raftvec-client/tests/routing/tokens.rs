//! No path discards a position that a response has revealed.

use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::write_request::Operation;
use raftvec_api::*;

use crate::mock::*;

#[tokio::test(start_paused = true)]
async fn token_of_a_repeated_tenant_deletion_covers_every_shard() {
    let (_, session) = MockCluster::new(2)
        .with_tenants()
        .script_reads(|_| Ok(ReadResult::Description(Description::default())))
        .script_writes(
            |call| match (&call.request.operation, call.route.shard_index) {
                (Some(Operation::DeleteTenant(_)), 0) => {
                    Err(Error::not_found("deleted").add_token(&SessionToken::new(UUID, 0, 77)))
                }
                _ => Ok(()),
            },
        )
        .open_session();
    let session = session.with_tenant("acme");
    session.declare_tenant_shards(2).await.unwrap();
    let token = session.delete_tenant().await.unwrap().token.unwrap();
    assert_eq!(token.positions, [(0, 77), (1, LOG_INDEX)].into());
}

#[tokio::test(start_paused = true)]
async fn truncated_error_token_is_replaced_by_current_positions() {
    let (_, session) = MockCluster::new(2)
        .script_reads(|_| Ok(ReadResult::Description(Description::default())))
        .script_writes(|_| {
            let error = (0..1_024).fold(Error::not_found("id 7"), |error, shard_index| {
                error.add_token(&SessionToken::new(UUID, shard_index, 1))
            });
            Err(tonic::Status::from(error).into())
        })
        .open_session();
    session.merge_token(&SessionToken::new(UUID, 0, 1));
    let error = session.delete(build_ids([7])).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::NotFound);
    let positions = session.get_token().unwrap().positions;
    assert_eq!(positions, [(0, LOG_INDEX), (1, LOG_INDEX)].into());
}

#[tokio::test(start_paused = true)]
async fn position_survives_the_sessions_of_other_collections_and_their_text_form() {
    const OWN_POSITION: u64 = LOG_INDEX + 100;
    for other_count in [1, 16, 17] {
        let mut text = SessionToken::new(UUID, 0, OWN_POSITION).to_string();
        for index in 0..other_count {
            let cluster = MockCluster::new(1);
            cluster.topology.lock().collections[0].uuid = format!("other{index}");
            let (_, session) = cluster.open_session();
            session.merge_token(&text.parse().unwrap());
            session.count(None).await.unwrap();
            text = session.get_token().unwrap().to_string();
        }
        // Each response has an older position, as that of a moved tenant's dependency is.
        let (cluster, session) = MockCluster::new(1).open_session();
        session.merge_token(&text.parse().unwrap());
        for _ in 0..2 {
            session.count(None).await.unwrap();
        }
        let reads = cluster.reads.lock();
        let positions = (reads.iter()).map(|call| call.request.get_token_position(UUID, 0));
        let expected_position = (other_count <= 16).then_some(OWN_POSITION);
        assert_eq!(Vec::from_iter(positions), [None, expected_position]);
    }
}
