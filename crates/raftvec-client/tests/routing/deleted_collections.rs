//! No request finds a collection after one has reported its absence.

use std::time::Duration;

use raftvec_api::*;

use crate::mock::*;

#[tokio::test(start_paused = true)]
async fn absent_collection_invalidates_the_token() {
    let (cluster, session) = MockCluster::new(1).open_session();
    cluster.topology.lock().collections.clear();
    session.merge_token(&SessionToken::new(UUID, 0, LOG_INDEX));
    let error = session.count(None).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::NotFound);
    let expected_token = Some(SessionToken::for_linearizable_reads());
    assert_eq!(error.token.map(|token| *token), expected_token);
    let expected_token = SessionToken {
        other_tokens: vec![SessionToken::new(UUID, 0, LOG_INDEX)],
        ..SessionToken::for_linearizable_reads()
    };
    assert_eq!(session.get_token(), Some(expected_token));
}

#[tokio::test(start_paused = true)]
async fn collection_is_absent_only_after_its_deletion_has_finished() {
    let (cluster, session) = MockCluster::new(1).open_session();
    cluster.topology.lock().collections.clear();
    cluster.topology.lock().deleting_collections = vec!["items".into()];
    let error = session.count(None).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unavailable);

    let finish_deletion = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let mut topology = cluster.topology.lock();
        topology.deleting_collections.clear();
        topology.version += 1;
    };
    let (result, ()) = tokio::join!(session.count(None), finish_deletion);
    assert_eq!(result.unwrap_err().code(), ErrorCode::NotFound);
}
