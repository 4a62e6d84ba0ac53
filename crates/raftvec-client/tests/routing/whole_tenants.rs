//! Creations, deletions and activations of an explicit tenant on two shards.

use std::sync::Arc;

use raftvec_api::generation_change::Kind;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use raftvec_client::Session;

use crate::mock::{Call, MockCluster, build_description};

/// `get_activation` returns whether `v1` is active on the shard, or `None` for a deleted tenant.
async fn open_split_tenant(
    get_activation: impl Fn(&Call<ReadRequest>) -> Option<bool> + Send + Sync + 'static,
) -> (Arc<MockCluster>, Session) {
    let (cluster, session) = MockCluster::new(2)
        .with_tenants()
        .script_reads(move |call| {
            let is_active = get_activation(call).ok_or_else(|| Error::not_found("deleted"))?;
            Ok(ReadResult::Description(Description {
                has_explicit_tenants: true,
                tenants: vec![TenantStatus {
                    name: "acme".into(),
                    ..Default::default()
                }],
                ..build_description(0, is_active, 0)
            }))
        })
        .open_session();
    let session = session.with_tenant("acme");
    let declaration = Operation::DeclareTenant(DeclareTenant {
        expected_item_count: 0,
        shard_indexes: vec![0, 1],
        ..Default::default()
    });
    session.write(declaration, None).await.unwrap();
    cluster.reads.lock().clear();
    cluster.writes.lock().clear();
    (cluster, session)
}

#[tokio::test(start_paused = true)]
async fn change_that_leaves_a_tenants_shards_different_is_not_acknowledged() {
    let deactivation = Operation::ChangeGeneration(GenerationChange {
        kind: Some(Kind::Deactivate("v1".into())),
        ..Default::default()
    });
    for (operation, activations) in [
        (
            Operation::CreateTenant(CreateTenant::default()),
            [Some(true), None],
        ),
        (
            Operation::DeleteTenant(Default::default()),
            [Some(true), None],
        ),
        (deactivation, [Some(false), Some(true)]),
    ] {
        let (_, session) =
            open_split_tenant(move |call| activations[call.route.shard_index as usize]).await;
        let error = session.write(operation, None).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::OutcomeUnknown);
        assert!(error.message.contains("opposite change"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn creation_or_deletion_that_changes_nothing_is_not_sent() {
    let (cluster, session) = open_split_tenant(|_| Some(true)).await;
    let creation = Operation::CreateTenant(CreateTenant::default());
    let response = session.write(creation, None).await.unwrap();
    assert_eq!(response.token.unwrap().positions.len(), 2);
    assert!(cluster.writes.lock().is_empty());

    let (cluster, session) = open_split_tenant(|_| None).await;
    let deletion = Operation::DeleteTenant(Default::default());
    let error = session.write(deletion, None).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::NotFound);
    assert!(cluster.writes.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn creation_waits_for_a_deletion_in_progress() {
    // The deletion reaches shard 1 before the third pair of reads, and the creation follows that.
    let (cluster, session) = open_split_tenant(|call| {
        (call.index >= 6 || call.index < 4 && call.route.shard_index == 1).then_some(true)
    })
    .await;
    let creation = Operation::CreateTenant(CreateTenant::default());
    session.write(creation, None).await.unwrap();
    assert!(cluster.writes.lock()[0].arrival_time > cluster.reads.lock()[5].arrival_time);
}
