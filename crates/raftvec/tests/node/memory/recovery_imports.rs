//! The copy of a lost move's rows after `force-rejoin`, on a target whose memory is nearly full.

use raftvec_api::write_request::Operation;
use raftvec_api::{MoveStep, RowImport, move_step};
use raftvec_client::ShardCaller;

use super::*;

#[tokio::test]
async fn recovery_import_is_exempt_from_the_memory_reserve_of_moves() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    let (_, refusal) = fill_memory(&session).await?;
    ensure!(refusal.code() == ErrorCode::MemoryFull, "{refusal}");

    let client = cluster.connect()?;
    let collection = client
        .fetch_collection("a")
        .await?
        .context("no collection")?;
    let caller = ShardCaller::new(&client, "a", &collection.uuid, "").await?;
    let import = Operation::MoveStep(MoveStep {
        layout_version: 1,
        kind: Some(move_step::Kind::Import(RowImport {
            items: vec![Item {
                id: Some(0.into()),
                ..Item::default()
            }],
            is_recovery: true,
            ..RowImport::default()
        })),
    });
    // The shard refuses the import as unprepared, or as it would a client's write, but not for the reserve.
    let error = (caller.write(0, &import, TIMEOUT).await).unwrap_err();
    ensure!(!error.message.contains("a move must leave"), "{error}");
    Ok(())
}
