//! Backups and restores beside a faulty clock, disk or store.

use axum::http::{Method, StatusCode};
use jiff::Timestamp;
use raftvec_faults::Preload;
use raftvec_harness::LocalS3;
use raftvec_snapshot::{
    FileRef, OsFileSystem, SnapshotFile, format_data_file_name, read_record, write_record,
};

use super::bucket::{BucketFixture, URL};
use super::s3_proxy::S3Proxy;
use super::*;

/// Starts a continuous backup, and returns each node's faults.
async fn start_with_preloads() -> Result<(BucketFixture, Vec<Preload>)> {
    let server = LocalS3::start().await?;
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 3))?;
    let mut preloads = Vec::new();
    for node in &mut cluster.nodes {
        let preload = Preload::create(node.data_directory.parent().unwrap())?;
        node.environment = server.list_environment()?;
        (node.environment).extend(preload.build_environment(&node.data_directory));
        preloads.push(preload);
    }
    cluster.start_nodes()?;
    cluster.initialize().await?;
    (cluster
        .connect()?
        .create_collection(create_collection_spec(1, "v1")))
    .await?;
    let fixture = BucketFixture { cluster, server };
    fixture.start_backup(300).await?;
    fixture.wait_for_point().await?;
    Ok((fixture, preloads))
}

#[tokio::test(flavor = "multi_thread")]
async fn fast_clock_of_the_catalog_leader_neither_misdates_nor_expires_a_point() -> Result<()> {
    let (fixture, preloads) = start_with_preloads().await?;
    let first_key = fixture.list_keys(".backup").await?.remove(0);
    let leader_index = wait_until(TIMEOUT, || fixture.find_catalog_leader_index()).await?;
    for (offset_s, retention_s) in [(600, 301), (0, 300)] {
        preloads[leader_index].shift_clocks(offset_s, 0);
        // The new job starts with an expiry.
        fixture.start_backup(retention_s).await?;
        let time = fixture.wait_for_point().await?;
        assert!(time <= Timestamp::now(), "{time}");
        (fixture.wait_for_backup(|backup| backup.purged_before_time_s > 0)).await?;
        assert_eq!(fixture.list_keys(".backup").await?[0], first_key);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn points_continue_from_another_replica_while_the_disk_of_their_source_hangs() -> Result<()> {
    let (fixture, preloads) = start_with_preloads().await?;
    let topology = fixture.cluster.connect()?.get_topology().await?;
    let source_id = topology.collections[0].shards[0].node_ids.last();
    let source = topology
        .nodes
        .iter()
        .find(|node| Some(&node.id) == source_id);
    let mut nodes = fixture.cluster.nodes.iter();
    let index = nodes.position(|node| node.name == source.unwrap().name);
    preloads[index.unwrap()].set_disk_conditions(false, 300_000);
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..10)).await?;
    fixture.wait_for_point().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn store_without_a_feature_is_reported_with_its_name() -> Result<()> {
    let (proxy, fixture) = S3Proxy::start_with_fixture().await?;
    let command = format!("backup --keep 1 passages {URL}");
    fixture.run_command(&command).await?;
    for (method, suffix, expected_text) in [
        (Method::PUT, ".keep", "If-None-Match"),
        (Method::POST, "?delete", "s3:DeleteObject"),
    ] {
        proxy.refuse_requests(method, suffix, StatusCode::NOT_IMPLEMENTED);
        let result = fixture.run_with_environment(&command, proxy.environment.clone());
        let error = result.await.unwrap_err().to_string();
        assert!(error.contains(expected_text), "{error}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_exceeds_a_disk_is_refused_before_it_copies_a_file() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    fixture.run_command("backup passages").await?;
    let path = fixture.list_files("backup").remove(0);
    let mut record: Record = read_record(&OsFileSystem, &path, 2)?.unwrap();
    // Each has 1 GiB.
    let files = (0..20_000).map(|hash| SnapshotFile {
        file: FileRef {
            hash,
            length: 1 << 30,
        },
        is_derived: true,
    });
    record.2[0].contents.files.extend(files);
    write_record(&OsFileSystem, &path, 2, &record)?;
    let command = fixture.complete_command("restore --collection copy");
    assert_command_fails(&command, "MiB on the node's disk").await;
    assert!(fixture.cluster.connect()?.delete_collection("copy").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_frees_the_files_of_an_interrupted_run_before_it_copies() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..10)).await?;
    fixture.run_command("backup passages").await?;
    let listed_paths = fixture.list_files("data");
    let name = format_data_file_name(FileRef::compute(&[b"abandoned"]));
    let abandoned_path = listed_paths[0].with_file_name(name);
    fs::write(&abandoned_path, "abandoned")?;

    // Unlike the command, this function removes nothing after the backup.
    let addresses = vec![fixture.cluster.nodes[0].grpc_address.to_string()];
    let connection = raftvec_backup::ClusterConnection::new(addresses, Default::default())?;
    let store = raftvec_backup::BackupStore::open_directory_for_writing(fixture.directory.path())?;
    let collection = &connection.client.get_topology().await?.collections[0];
    tenant.upsert(create_items(0..500)).await?;
    let progress = indicatif::ProgressBar::hidden();
    raftvec_backup::create_backup(&connection, collection, &store, &progress).await?;
    assert!(!abandoned_path.exists() && listed_paths.iter().all(|path| path.exists()));
    Ok(())
}
