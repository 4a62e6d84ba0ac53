//! The archives of three killed nodes and their bucket, with the state that cluster version 4 added:
//! a sparse field, an alias, a deleted shard key, a quarantine and a recovery point.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, LocalS3, wait_until};

use crate::archive::{extract_archive, pack_files};
use crate::quarantine_after_upgrade::{LostMove, check_quarantine};
use crate::sparse_fields::{build_sparse_items, build_sparse_spec};
use crate::writer::build_items;
use crate::{BINARY, COLLECTION, TIMEOUT, open_session};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/compatibility/clusters");
const ALIAS: &str = "current";
const BUCKET_URL: &str = "s3://backups/passages";
const DELETED_TENANT: &str = "deleted";
const ITEM_COUNT: u64 = 40;

fn create_cluster(binary: &Path, server: &LocalS3) -> Result<LocalCluster> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(binary, 3))?;
    for node in &mut cluster.nodes {
        node.environment = server.list_environment()?;
    }
    Ok(cluster)
}

async fn run_command(node: &LocalNode, arguments: &[&str]) -> Result<()> {
    let output = tokio::process::Command::new(&node.binary)
        .args(arguments)
        .arg(format!("--url=http://{}", node.http_address))
        .envs(node.environment.clone())
        .kill_on_drop(true)
        .output()
        .await?;
    ensure!(output.status.success(), "{arguments:?}: {output:?}");
    Ok(())
}

async fn wait_for_point(cluster: &LocalCluster, after_time_ms: u64) -> Result<()> {
    wait_until(TIMEOUT, || async {
        let backups = cluster.connect()?.get_cluster_status().await?.backups;
        let has_point = |backup: &ContinuousBackup| backup.newest_point_time_ms > after_time_ms;
        ensure!(backups.iter().any(has_point), "{backups:?}");
        Ok(())
    })
    .await
}

pub async fn write_cluster_archive(release: &str, binary: &Path) -> Result<()> {
    let path = Path::new(DIRECTORY).join(format!("{release}.tar.gz"));
    ensure!(!path.exists(), "{path:?} exists, and must not change");
    let server = LocalS3::start().await?;
    let mut cluster = create_cluster(binary, &server)?;
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let lost_move = LostMove::create(&mut cluster, None).await?;
    lost_move.override_home_shard(&mut cluster).await?;
    check_quarantine(&cluster, false).await?;

    let client = cluster.connect()?;
    client.create_collection(build_sparse_spec()).await?;
    let changes = vec![AliasChange {
        alias: ALIAS.into(),
        kind: Some(alias_change::Kind::Collection(COLLECTION.into())),
    }];
    (client.update_aliases(UpdateAliasesRequest { changes })).await?;
    let session = open_session(&cluster)?;
    let deleted = session.with_tenant(DELETED_TENANT);
    deleted.upsert(build_items(0..5, 0, &["v1"])).await?;
    let deletion = DeleteTenant {
        prevents_revival: true,
        ..DeleteTenant::default()
    };
    (deleted.write(Operation::DeleteTenant(deletion), None)).await?;
    // Snapshots have the first half, and only the logs have the second.
    let (tenant, half) = (session.with_tenant("acme"), ITEM_COUNT / 2);
    tenant.upsert(build_sparse_items(0..half)).await?;
    for address in cluster.list_grpc_addresses() {
        client.save_snapshots(&address).await?;
    }
    tenant.upsert(build_sparse_items(half..ITEM_COUNT)).await?;
    let arguments = ["continuous-backup", "start", COLLECTION, BUCKET_URL];
    run_command(&cluster.nodes[0], &arguments).await?;
    wait_for_point(&cluster, 0).await?;

    cluster.nodes.iter_mut().try_for_each(LocalNode::kill)?;
    let directory = tempfile::tempdir()?;
    fs::create_dir(directory.path().join("data"))?;
    for node in &cluster.nodes {
        let target = directory.path().join("data").join(&node.name);
        fs::rename(&node.data_directory, target)?;
    }
    for key in server.list_keys(COLLECTION).await? {
        let object_path = directory.path().join("bucket").join(&key);
        fs::create_dir_all(object_path.parent().unwrap())?;
        fs::write(object_path, server.read_object(&key).await?)?;
    }
    fs::create_dir_all(DIRECTORY)?;
    pack_files(&path, directory.path(), &["data", "bucket"])?;
    check_cluster_archive(&path).await
}

async fn check_contents(cluster: &LocalCluster, collection: &str) -> Result<()> {
    let session = cluster.connect()?.open_session(collection);
    let session = session.with_timeout(TIMEOUT);
    let (tenant, expected) = (
        session.with_tenant("acme"),
        build_sparse_items(0..ITEM_COUNT),
    );
    let ids = (0..ITEM_COUNT).map(ItemId::from).collect();
    let mut items = tenant.get(ids, Projection::new(true, true)).await?;
    items.iter_mut().for_each(|item| item.version = 0);
    assert_eq!(items, expected);
    let query = Query {
        sparse_vector: Some(expected[7].sparse_vectors[0].clone().into()),
        k: 1,
        ..Query::default()
    };
    let hit = tenant.query(query).await?.hits.remove(0);
    assert_eq!(hit.item.unwrap().id, expected[7].id);
    let deleted = session.with_tenant(DELETED_TENANT);
    let result = deleted.upsert(build_items(0..1, 0, &["v1"])).await;
    assert_eq!(result.unwrap_err().code(), ErrorCode::NotFound);
    Ok(())
}

async fn check_cluster_archive(path: &Path) -> Result<()> {
    let (directory, server) = (extract_archive(path)?, LocalS3::start().await?);
    let bucket_directory = directory.path().join("bucket");
    for entry in walkdir::WalkDir::new(&bucket_directory) {
        let entry = entry?;
        if entry.file_type().is_file() {
            let key = entry.path().strip_prefix(&bucket_directory)?;
            let bytes = fs::read(entry.path())?;
            server.write_object(&key.to_string_lossy(), bytes).await?;
        }
    }
    let mut cluster = create_cluster(BINARY.as_ref(), &server)?;
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let client = cluster.connect()?;
    wait_until(TIMEOUT, || async {
        Ok(client.fetch_current_topology().await?)
    })
    .await?;
    run_command(&cluster.nodes[0], &["restore", BUCKET_URL]).await?;
    check_contents(&cluster, COLLECTION).await?;

    cluster = create_cluster(BINARY.as_ref(), &server)?;
    for node in &mut cluster.nodes {
        node.data_directory = directory.path().join("data").join(&node.name);
    }
    let start_time_ms = jiff::Timestamp::now().as_millisecond() as u64;
    cluster.start_nodes()?;
    cluster.wait_until_ready().await?;
    check_contents(&cluster, ALIAS).await?;
    check_quarantine(&cluster, true).await?;
    wait_for_point(&cluster, start_time_ms).await?;
    let arguments = ["restore", BUCKET_URL, "--collection=copy"];
    run_command(&cluster.nodes[0], &arguments).await?;
    check_contents(&cluster, "copy").await
}

#[tokio::test(flavor = "multi_thread")]
async fn clusters_and_buckets_of_released_versions_open_whole() -> Result<()> {
    let entries: Vec<_> = fs::read_dir(DIRECTORY)?.collect::<Result<_, _>>()?;
    assert!(!entries.is_empty());
    for entry in entries {
        check_cluster_archive(&entry.path()).await?;
    }
    Ok(())
}
