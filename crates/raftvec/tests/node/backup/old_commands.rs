//! The commands of releases before 0.3.0 are refused, and their backups restore.

use prost::Message;
use raftvec_api::{CaptureRequest, Datatype, ShardRoute, ShardSnapshot};
use raftvec_backup::messages::encode_snapshot;
use raftvec_client::{GrpcConfig, GrpcConnector};
use raftvec_snapshot::{OsFileSystem, read_record, write_record};
use tonic::{Code, Status};

use super::*;

async fn start_with_float16_vectors() -> Result<Fixture> {
    let mut spec = create_collection_spec(1, "v1");
    spec.generations[0].set_datatype(Datatype::Float16);
    spec.generations[0].on_disk = true;
    Fixture::start_with_spec(spec).await
}

fn check_refusal(status: &Status, command: &str) -> Result<()> {
    let expected = format!("`raftvec {command}` of a release before 0.3.0 is not supported");
    ensure!(
        status.code() == Code::FailedPrecondition && status.message().contains(&expected),
        "{status}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_commands_before_0_3_are_refused() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let topology = fixture.cluster.connect()?.refresh_topology().await?;
    let service =
        GrpcConnector::new(GrpcConfig::default())?.get_backup_client(&topology.nodes[0])?;
    let route = ShardRoute {
        collection_uuid: topology.collections[0].uuid.clone(),
        ..ShardRoute::default()
    };
    let result = service.clone().pin_snapshot(route.clone()).await;
    check_refusal(&result.unwrap_err(), "backup")?;
    // A replica that does not serve yet gives another error.
    wait_until(TIMEOUT, || async {
        let requests = [false, false, true].map(|save| CaptureRequest {
            route: Some(route.clone()),
            save,
            ..CaptureRequest::default()
        });
        let requests = futures::stream::iter(requests);
        let response = service.clone().capture_snapshot(requests).await?;
        let mut responses = response.into_inner();
        let read_responses = async {
            responses.message().await?;
            responses.message().await
        };
        check_refusal(&read_responses.await.unwrap_err(), "backup")
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_recovers_the_storage_options_that_a_record_lacks() -> Result<()> {
    let fixture = start_with_float16_vectors().await?;
    wait_until(TIMEOUT, || fixture.run_command("backup passages")).await?;
    let path = fixture.list_files("backup").remove(0);
    let mut record: Record = read_record(&OsFileSystem, &path, 2)?.unwrap();
    let mut spec = CollectionSpec::decode(&*record.1)?;
    let expected = std::mem::replace(&mut spec.generations, vec![create_generation("v1")]);
    record.1 = spec.encode_to_vec();
    write_record(&OsFileSystem, &path, 1, &record)?;
    fixture.run_command("restore --collection copy").await?;
    let client = fixture.cluster.connect()?;
    let fetch_spec = || async {
        let topology = client.refresh_topology().await?;
        let mut specs = topology.collections.iter().flat_map(|known| &known.spec);
        let spec = specs.find(|spec| spec.name == "copy").cloned();
        spec.ok_or_else(|| anyhow::anyhow!("the topology lacks the restored collection"))
    };
    assert_eq!(wait_until(TIMEOUT, fetch_spec).await?.generations, expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_command_before_0_3_is_refused_and_loads_nothing() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..5)).await?;
    fixture.run_command("backup passages").await?;
    let path = fixture.list_files("backup").remove(0);
    let record: Record = read_record(&OsFileSystem, &path, 2)?.unwrap();
    let client = fixture.cluster.connect()?;
    let spec = CollectionSpec {
        name: "copy".into(),
        backup_id: "old".into(),
        ..CollectionSpec::decode(&*record.1)?
    };
    let collection = client.create_collection(spec).await?;
    let node = &client.refresh_topology().await?.nodes[0].clone();
    let mut service = GrpcConnector::new(GrpcConfig::default())?.get_backup_client(node)?;
    let snapshot = ShardSnapshot {
        route: Some(ShardRoute {
            collection_uuid: collection.uuid,
            ..ShardRoute::default()
        }),
        max_item_version: 0,
        ..encode_snapshot(&record.0, &record.2[0])
    };
    let result = service.begin_restore(snapshot.clone()).await;
    check_refusal(&result.unwrap_err(), "restore")?;
    check_refusal(
        &service.finish_restore(snapshot).await.unwrap_err(),
        "restore",
    )?;
    assert_eq!(client.refresh_topology().await?.collections.len(), 1);
    for replica in fixture.cluster.nodes[0].get_status().await?.replicas {
        assert!(
            replica.collection != "copy" || replica.applied_index == 0,
            "{replica:?}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_skips_the_versions_of_a_moved_tenant() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let read_newest_record = || -> Result<(PathBuf, Record)> {
        let path = fixture.list_files("backup").pop().unwrap();
        let record = read_record(&OsFileSystem, &path, 2)?.unwrap();
        Ok((path, record))
    };
    let upsert_item = async |collection| {
        let tenant = fixture.open_session(collection)?.with_tenant("acme");
        tenant.upsert(create_items(0..1)).await?;
        versions::read_version(&tenant).await
    };
    // This gives collection "source" versions that exceed the current time.
    upsert_item("passages").await?;
    fixture.run_command("backup passages").await?;
    let (path, mut record) = read_newest_record()?;
    let mut spec = CollectionSpec::decode(&*record.1)?;
    (spec.name, spec.item_version_offset) = ("source".into(), 1 << 60);
    record.1 = spec.encode_to_vec();
    write_record(&OsFileSystem, &path, 2, &record)?;
    fixture.run_command("restore").await?;
    for command in [
        "reshard add-shards source --shard-count 2",
        "reshard move source --tenant acme --shards 1",
    ] {
        wait_until(TIMEOUT, || fixture.run_client_command(command)).await?;
    }

    fixture.run_command("backup source").await?;
    let source_version = upsert_item("source").await?;
    fixture.run_command("restore --collection copy").await?;
    let version = wait_until(TIMEOUT, || upsert_item("copy")).await?;
    assert!(
        version > source_version + (1 << 32),
        "{version}, {source_version}"
    );
    Ok(())
}
