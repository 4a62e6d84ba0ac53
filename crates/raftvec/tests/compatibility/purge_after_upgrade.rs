//! The purge of data that release 0.1.0 deleted.

use anyhow::{Result, ensure};
use raftvec_api::{CollectionSpec, Item};
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use serde_json::json;

use crate::releases::{RELEASE_0_1, find_release_binary};
use crate::version_2::{PURGED_TEXT, contains_purged_tenant, wait_until_purged};
use crate::writer::{build_generation, build_items};
use crate::{BINARY, TIMEOUT};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn collection_that_release_0_1_deleted_leaves_the_log_files() -> Result<()> {
    let previous_binary = find_release_binary(RELEASE_0_1.name)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(previous_binary, 1)).await?;
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        name: "deleted".into(),
        replication_factor: 1,
        generations: vec![build_generation("v1")],
        ..CollectionSpec::default()
    };
    client.create_collection(spec).await?;
    let item = Item {
        payload: json!({"text": PURGED_TEXT}).to_string().into(),
        ..build_items(0..1, 0, &["v1"]).remove(0)
    };
    let session = client.open_session("deleted").with_timeout(TIMEOUT);
    session.upsert(vec![item]).await?;
    let data_directory = cluster.nodes[0].data_directory.clone();
    let replica_directory = data_directory.join("snapshots/group-1");
    assert!(replica_directory.exists());
    client.delete_collection("deleted").await?;
    wait_until(TIMEOUT, async || {
        ensure!(!replica_directory.exists());
        Ok(())
    })
    .await?;
    assert!(contains_purged_tenant(&data_directory));

    cluster.nodes[0].binary = BINARY.into();
    cluster.nodes[0].restart()?;
    cluster.wait_until_ready().await?;
    wait_until_purged(&cluster).await?;
    assert!(!contains_purged_tenant(&data_directory));
    Ok(())
}
