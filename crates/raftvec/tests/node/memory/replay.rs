//! Small log entries that copy much data, which a restart or a follower applies without a pause.

use futures::{StreamExt, TryStreamExt};
use raftvec_api::IdList;

use super::sparse_vectors::{build_item, build_vector, create_sparse_collection};
use super::*;

/// No snapshot shortens the replay.
const RECOVERY_BUDGET: &str = "--recovery-budget-ms=3600000";

/// Deletes the even ids in an order that spreads each request over all segments.
async fn delete_even_ids(session: &Session, item_count: u64) -> Result<()> {
    const REQUEST_COUNT: usize = 100;
    let delete_ids = |index| {
        let ids = (2 * index as u64..item_count).step_by(2 * REQUEST_COUNT);
        let ids = Vec::from_iter(ids.map(raftvec_api::ItemId::from));
        async move { wait_until(TIMEOUT, || async { Ok(session.delete(ids.clone()).await?) }).await }
    };
    let deletes = futures::stream::iter(0..REQUEST_COUNT).map(delete_ids);
    deletes.buffer_unordered(32).try_collect::<Vec<_>>().await?;
    Ok(())
}

async fn check_odd_ids(session: &Session, item_count: u64) -> Result<()> {
    assert_eq!(session.count(None).await?, item_count / 2);
    let odd_groups = Filter::match_any("group", [1, 3, 5, 7]);
    assert_eq!(session.count(Some(odd_groups)).await?, item_count / 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn replay_of_edits_of_items_with_sparse_vectors_stays_within_the_limit() -> Result<()> {
    const FREQUENT_COUNT: u64 = 40;
    const EDIT_COUNT: u64 = 60;
    // The edits run without a limit, so that none is refused.
    let (mut cluster, _) = start_nodes(1, &[RECOVERY_BUDGET.into()]).await?;
    let mut sessions = Vec::new();
    for name in ["b", "c", "d", "e"] {
        let session = create_sparse_collection(&cluster, name).await?;
        let items = (0..FREQUENT_COUNT + EDIT_COUNT).map(build_item);
        session.upsert(items.collect()).await?;
        // The other item keeps the segment of each edit's postings alive.
        for rare_id in FREQUENT_COUNT..FREQUENT_COUNT + EDIT_COUNT {
            let ids = (0..FREQUENT_COUNT).chain([rare_id]).map(Into::into);
            let change = Change::Overwrite(json!({"last_id": rare_id}).to_string().into());
            let selection = Selection::Ids(IdList { ids: ids.collect() });
            session.edit_payload(selection, change).await?;
        }
        sessions.push(session);
    }
    let node = &mut cluster.nodes[0];
    node.arguments
        .push(format!("--memory-limit-mib={LIMIT_MIB}"));
    node.restart()?;
    cluster.wait_until_ready().await?;
    for session in &sessions {
        for id in [0, FREQUENT_COUNT, FREQUENT_COUNT + EDIT_COUNT - 1] {
            let query = Query {
                sparse_vector: Some(build_vector(id).into()),
                k: 10,
                ..Query::default()
            };
            let hits = session.query(query).await?.hits;
            let ids = Vec::from_iter(hits.into_iter().flat_map(|hit| hit.item?.id));
            assert_eq!(ids, [id.into()]);
        }
    }
    check_peak_usage(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn deletes_and_their_replay_leave_payloads_on_disk() -> Result<()> {
    const ITEM_COUNT: u64 = 20_000;
    let limit = format!("--memory-limit-mib={LIMIT_MIB}");
    let arguments = [limit, "--payloads-on-disk".into(), RECOVERY_BUDGET.into()];
    let (mut cluster, session) = start_nodes(1, &arguments).await?;
    upsert_batches_with_retries(&session, ITEM_COUNT).await?;
    let address = &cluster.list_grpc_addresses()[0];
    cluster.connect()?.save_snapshots(address).await?;
    delete_even_ids(&session, ITEM_COUNT).await?;
    // The last start loads the merged segments from their own files.
    for _ in 0..2 {
        check_peak_usage(&cluster)?;
        cluster.nodes[0].restart()?;
        cluster.wait_until_ready().await?;
        check_odd_ids(&session, ITEM_COUNT).await?;
        cluster.connect()?.save_snapshots(address).await?;
    }
    check_peak_usage(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn full_follower_applies_a_batch_of_deletes_within_its_limit() -> Result<()> {
    const LIMIT_BYTES: u64 = 600 << 20;
    let limit = format!("--memory-limit-mib={}", LIMIT_BYTES >> 20);
    let (cluster, session) = start_cluster(&[limit, RECOVERY_BUDGET.into()]).await?;
    let mut item_count = 0;
    while upsert_batch(&session, item_count).await.is_ok() {
        item_count += BATCH_ITEM_COUNT;
        ensure!(
            item_count * (PAYLOAD_BYTES as u64) < LIMIT_BYTES,
            "no write was refused"
        );
    }
    let follower = &cluster.nodes[usize::from(is_leader(&cluster.nodes[0]).await?)];
    follower.pause()?;
    delete_even_ids(&session, item_count).await?;
    follower.resume()?;
    check_odd_ids(&session, item_count).await?;
    for node in &cluster.nodes {
        wait_until(TIMEOUT, || async {
            let status = node.get_status().await?;
            let is_current =
                |replica: &raftvec_api::ReplicaStatus| replica.item_count == item_count / 2;
            ensure!(
                status.replicas.iter().any(is_current),
                "{:?}",
                status.replicas
            );
            let memory = status.memory.context("no memory usage")?;
            ensure!(
                memory.used_bytes < memory.growth_limit_bytes / 10 * 9,
                "{memory:?}"
            );
            Ok(())
        })
        .await?;
        let peak_bytes = node.get_memory_usage()?.peak_bytes;
        assert!(peak_bytes < LIMIT_BYTES, "peak_bytes={peak_bytes}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_applies_missed_edits_of_payloads_that_exceed_its_memory() -> Result<()> {
    const ITEM_COUNT: u64 = 15_000;
    let arguments = ["--payloads-on-disk".into(), RECOVERY_BUDGET.into()];
    let (mut cluster, session) = start_cluster(&arguments).await?;
    upsert_batches_with_retries(&session, ITEM_COUNT).await?;
    for address in cluster.list_grpc_addresses() {
        cluster.connect()?.save_snapshots(&address).await?;
    }
    let follower_index = usize::from(is_leader(&cluster.nodes[0]).await?);
    cluster.nodes[follower_index].kill()?;
    for first_id in (0..ITEM_COUNT).step_by(BATCH_ITEM_COUNT as usize) {
        let ids = Vec::from_iter((first_id..first_id + BATCH_ITEM_COUNT).map(Into::into));
        let change = Change::Set(SetPayload {
            payload: json!({"group": 8}).to_string().into(),
            key: String::new(),
        });
        (session.edit_payload(Selection::Ids(IdList { ids }), change)).await?;
    }
    // The follower's item count shows when it has applied all edits.
    upsert_batch(&session, ITEM_COUNT).await?;
    let follower = &mut cluster.nodes[follower_index];
    (follower.arguments).push(format!("--memory-limit-mib={LIMIT_MIB}"));
    follower.start()?;
    wait_until(TIMEOUT, || async {
        let replicas = follower.get_status().await?.replicas;
        let item_counts = Vec::from_iter(replicas.iter().map(|replica| replica.item_count));
        let expected_count = ITEM_COUNT + BATCH_ITEM_COUNT;
        ensure!(item_counts.contains(&expected_count), "{item_counts:?}");
        Ok(())
    })
    .await?;
    let peak_mib = follower.get_memory_usage()?.peak_bytes >> 20;
    assert!(peak_mib < LIMIT_MIB, "peak_mib={peak_mib}");
    let filter = Filter::match_any("group", [8]);
    assert_eq!(session.count(Some(filter)).await?, ITEM_COUNT);
    Ok(())
}
