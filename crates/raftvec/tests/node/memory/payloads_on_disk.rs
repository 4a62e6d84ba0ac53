//! A shard whose payloads exceed the memory of nodes with `--payloads-on-disk`.

use super::*;
use crate::run_command;

const ITEM_COUNT: u64 = 9_000;

async fn start_filled_cluster(node_count: usize) -> Result<(LocalCluster, Session)> {
    let limit = format!("--memory-limit-mib={LIMIT_MIB}");
    let arguments = [
        limit,
        "--payloads-on-disk".into(),
        "--replace-delay-s=5".into(),
    ];
    let (cluster, session) = start_nodes(node_count, &arguments).await?;
    upsert_batches_with_retries(&session, ITEM_COUNT).await?;
    Ok((cluster, session))
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_is_repaired_only_on_a_node_that_leaves_payloads_on_disk() -> Result<()> {
    let (mut cluster, session) = start_filled_cluster(3).await?;
    cluster.nodes[2].kill()?;
    for keeps_payloads_on_disk in [false, true] {
        let node = cluster.add_node()?;
        (node.arguments)
            .retain(|argument| keeps_payloads_on_disk || argument != "--payloads-on-disk");
        node.start()?;
        node.wait_until_ready().await?;
    }
    wait_until(TIMEOUT, || async {
        let replicas = cluster.nodes[4].get_status().await?.replicas;
        let item_counts = Vec::from_iter(replicas.iter().map(|replica| replica.item_count));
        ensure!(item_counts.contains(&ITEM_COUNT), "{item_counts:?}");
        Ok(())
    })
    .await?;
    let replicas = cluster.nodes[3].get_status().await?.replicas;
    assert!(replicas.iter().all(|replica| replica.item_count == 0));
    assert_eq!(session.count(None).await?, ITEM_COUNT);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_is_restored_on_a_node_that_leaves_payloads_on_disk() -> Result<()> {
    let (cluster, _) = start_filled_cluster(1).await?;
    let directory = tempfile::tempdir()?;
    let (path, address) = (
        directory.path().join("backups"),
        &cluster.nodes[0].http_address,
    );
    let arguments = format!("{} --url=http://{address}", path.display());
    run_command(&format!("backup a {arguments}")).await?;
    run_command(&format!("restore {arguments} --collection=b")).await?;
    let session = cluster.connect()?.open_session("b").with_timeout(TIMEOUT);
    let filter = Filter::match_any("group", [0]);
    assert_eq!(session.count(Some(filter)).await?, ITEM_COUNT / 8);
    check_peak_usage(&cluster)
}
