//! The steps of a quarantine on a node whose memory is full.

use raftvec_api::write_request::Operation;
use raftvec_api::{MoveStep, QuarantineAction, QuarantineStep, move_step, quarantine_action};
use raftvec_client::ShardCaller;
use raftvec_server::Quarantine;

use super::*;

#[tokio::test]
async fn full_node_fences_a_tenant_and_keeps_its_copy() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    let (item_count, refusal) = fill_memory(&session).await?;
    ensure!(refusal.code() == ErrorCode::MemoryFull, "{refusal}");

    let client = cluster.connect()?;
    let collection = (client.fetch_collection("a").await?).context("no collection")?;
    let caller = ShardCaller::new(&client, "a", &collection.uuid, "").await?;
    for kind in [
        quarantine_action::Kind::Fence(true),
        quarantine_action::Kind::Refuse("a test".into()),
    ] {
        let step = QuarantineStep {
            fence_id: 1,
            actions: [(String::new(), QuarantineAction { kind: Some(kind) })].into(),
        };
        let operation = Operation::MoveStep(MoveStep {
            layout_version: 0,
            kind: Some(move_step::Kind::Quarantine(step)),
        });
        caller.write(0, &operation, TIMEOUT).await?;
    }
    assert_eq!(
        session.count(None).await.unwrap_err().code(),
        ErrorCode::FailedPrecondition
    );
    let quarantine = Quarantine::open(&client, &collection).await?;
    let mut tenant = quarantine.list_tenants(None).await?.remove(0);
    quarantine
        .keep_copies(&[(tenant.name, tenant.copies.remove(0))])
        .await?;
    assert_eq!(session.count(None).await?, item_count);
    check_peak_usage(&cluster)
}
