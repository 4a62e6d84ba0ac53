//! Opens the data directories that released versions wrote. See `docs/reference/file-formats.md`.
//!
//! Each archive has `data/`, from a node that was killed, and `expected.json`, which is what that
//! node answered. An archive never changes: if this test fails, the product must read the old format.

mod archive;
mod backups;
mod checked_client;
mod contents;
mod full_stop_upgrade;
mod log_archive;
mod old_router;
mod quarantine_after_upgrade;
mod releases;
mod replay;
mod request_meanings;
mod snapshots;
mod sparse_fields;
mod stopped_node_during_upgrade;
mod upgrade;
mod version_2;
mod version_4;
mod versioned_writes;
mod writer;

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use raftvec_api::generation_change::Kind;
use raftvec_api::{CLUSTER_VERSION_2, ErrorCode, Query};
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode};

use crate::archive::{ARCHIVE_DIRECTORY, unpack_archive};
use crate::contents::{Contents, query_ids};
use crate::writer::{
    DROPPED_GENERATION, GRAPH_TENANT, build_generation, build_items, build_query,
    send_identified_write,
};

const BINARY: &str = env!("CARGO_BIN_EXE_raftvec");
const COLLECTION: &str = "passages";
const TIMEOUT: Duration = Duration::from_mins(2);
const EXPECTED_WARNINGS: [&str; 5] = [
    // Zeros follow a killed node's last batch. The contents show whether more was truncated.
    "Truncating log file",
    // These depend on the privileges of the user who runs the test.
    "cannot be mapped safely",
    "failed to raise a resource limit",
    "cannot raise the limit of open files",
    "cannot lower the priority",
];

fn open_session(cluster: &LocalCluster) -> Result<Session> {
    Ok(cluster
        .connect()?
        .open_session(COLLECTION)
        .with_timeout(TIMEOUT))
}

#[tokio::test]
async fn data_directories_of_released_versions_open_without_loss_or_rebuild() -> Result<()> {
    let mut archive_count = 0;
    for entry in fs::read_dir(ARCHIVE_DIRECTORY)? {
        check_archive(&entry?.path()).await?;
        archive_count += 1;
    }
    assert!(archive_count > 0);
    Ok(())
}

async fn check_archive(path: &Path) -> Result<()> {
    eprintln!("opening {path:?}");
    let (directory, expected) = unpack_archive(path)?;
    snapshots::check_snapshots(&directory.path().join("data"), &expected)?;
    let has_version_2 = expected.cluster_version >= CLUSTER_VERSION_2;
    assert_eq!(
        version_2::contains_purged_tenant(&directory.path().join("data")),
        has_version_2
    );

    let (directory, expected) = unpack_archive(path)?;
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 1))?;
    cluster.nodes[0].data_directory = directory.path().join("data");
    cluster.start_nodes()?;
    cluster.wait_until_ready().await?;
    let session = open_session(&cluster)?;
    // Its item was deleted later, and would reappear if the deduplication table were lost.
    send_identified_write(&session).await?;
    if has_version_2 {
        version_2::retry_keyed_write(&cluster).await?;
        version_2::check_unnamed_alias(&cluster).await?;
        version_2::wait_until_purged(&cluster).await?;
        assert!(!version_2::contains_purged_tenant(
            &cluster.nodes[0].data_directory
        ));
        let digests = snapshots::compute_row_digests(&cluster, 0, &expected).await?;
        assert_eq!(Some(digests), expected.digests);
    }
    Contents::read(&cluster).await?.assert_matches(&expected);
    check_recall(&session.with_tenant(GRAPH_TENANT)).await?;
    let reuse = session.change_generation(Kind::Add(build_generation(DROPPED_GENERATION)));
    assert_eq!(
        reuse.await.unwrap_err().code(),
        ErrorCode::FailedPrecondition
    );
    check_nothing_repaired(&cluster.nodes[0], expected.positions.len()).await?;

    // The next snapshot combines the old files with new ones.
    session
        .with_tenant(GRAPH_TENANT)
        .upsert(build_items(0..10, 9, &["v1"]))
        .await?;
    let expected = Contents::read(&cluster).await?;
    writer::save_snapshots(&cluster).await?;
    cluster.nodes[0].restart()?;
    cluster.wait_until_ready().await?;
    Contents::read(&cluster).await?.assert_matches(&expected);
    check_nothing_repaired(&cluster.nodes[0], expected.positions.len()).await
}

async fn check_recall(session: &Session) -> Result<()> {
    let (mut found_count, mut expected_count) = (0, 0);
    for seed in 0..100 {
        let ids = query_ids(session, build_query(seed)).await?;
        let exact_ids = query_ids(
            session,
            Query {
                exact: true,
                ..build_query(seed)
            },
        )
        .await?;
        found_count += ids.iter().filter(|id| exact_ids.contains(id)).count();
        expected_count += exact_ids.len();
    }
    assert_eq!(expected_count, 1_000);
    assert!(found_count >= 950, "found_count={found_count}");
    Ok(())
}

/// A node warns whenever it discards a file or rebuilds an index.
async fn check_nothing_repaired(node: &LocalNode, shard_count: usize) -> Result<()> {
    let log = fs::read_to_string(&node.log_path)?;
    let is_expected = |line: &str| EXPECTED_WARNINGS.iter().any(|text| line.contains(text));
    let is_problem =
        |line: &str| line.contains("ERROR") || line.contains("WARN") && !is_expected(line);
    assert!(!log.lines().any(is_problem), "{log}");
    let client = reqwest::Client::builder().no_proxy().build()?;
    let response = client
        .get(format!("http://{}/metrics", node.http_address))
        .send()
        .await?;
    let metrics = response.text().await?;
    let repair_counts = metrics
        .lines()
        .filter(|line| line.starts_with("raftvec_replica_repairs"))
        .filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
    assert_eq!(Vec::from_iter(repair_counts), vec![0.0; shard_count]);
    Ok(())
}
