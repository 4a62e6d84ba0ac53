//! The commands of earlier releases omit the fields that they do not know.

use std::sync::Arc;

use prost::Message;
use raftvec_api::{Datatype, FileChunk, ShardRoute, ShardSnapshot};
use raftvec_backup::file_stream::FileSource;
use raftvec_backup::messages::{decode_file_id, encode_snapshot};
use raftvec_client::{GrpcConfig, GrpcConnector};
use raftvec_snapshot::{OsFileSystem, Repository, read_record, write_record};

use super::*;

async fn start_with_float16_vectors() -> Result<Fixture> {
    let mut spec = create_collection_spec(1, "v1");
    spec.generations[0].set_datatype(Datatype::Float16);
    spec.generations[0].on_disk = true;
    Fixture::start_with_spec(spec).await
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_command_that_would_drop_fields_of_the_specification_is_refused() -> Result<()> {
    let fixture = start_with_float16_vectors().await?;
    let topology = fixture.cluster.connect()?.refresh_topology().await?;
    let service =
        GrpcConnector::new(GrpcConfig::default())?.get_backup_client(&topology.nodes[0])?;
    let route = ShardRoute {
        collection_uuid: topology.collections[0].uuid.clone(),
        ..ShardRoute::default()
    };
    // A replica that does not serve yet gives another error.
    wait_until(TIMEOUT, || async {
        let error = service
            .clone()
            .pin_snapshot(route.clone())
            .await
            .unwrap_err();
        ensure!(error.message().contains("datatype"), "{error}");
        Ok(())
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

impl Fixture {
    /// Restores `record` as "copy", without `ShardSnapshot.max_item_version`.
    async fn restore_like_version_2(&self, record: &Record) -> Result<()> {
        let client = self.cluster.connect()?;
        let spec = CollectionSpec {
            name: "copy".into(),
            backup_id: "old".into(),
            added_shard_count: record.2.len() as u32 - 1,
            ..CollectionSpec::decode(&*record.1)?
        };
        let collection = client.create_collection(spec).await?;
        let node = &client.refresh_topology().await?.nodes[0].clone();
        let service = GrpcConnector::new(GrpcConfig::default())?.get_backup_client(node)?;
        for (shard_index, manifest) in (0..).zip(&record.2) {
            let path = self.directory.path().join(format!("shard-{shard_index}"));
            let repository = Repository::open_backup(Arc::new(OsFileSystem), &path)?;
            let snapshot = ShardSnapshot {
                route: Some(ShardRoute {
                    collection_uuid: collection.uuid.clone(),
                    shard_index,
                    ..ShardRoute::default()
                }),
                ..encode_snapshot(&record.0, manifest)
            };
            let begin_restore =
                || async { Ok(service.clone().begin_restore(snapshot.clone()).await?) };
            let state = wait_until(TIMEOUT, begin_restore).await?.into_inner();
            for file in state.missing_files.into_iter().map(Some) {
                let mut source = FileSource::new(repository.clone(), decode_file_id(file.clone())?);
                let chunk = FileChunk {
                    route: snapshot.route.clone(),
                    file,
                    data: source.read_chunk(usize::MAX).await?,
                    ..FileChunk::default()
                };
                // The first request only names the file.
                let requests = futures::stream::iter([chunk.clone(), chunk]);
                let mut responses = service.clone().write_file(requests).await?.into_inner();
                while responses.message().await?.is_some() {}
            }
            service.clone().finish_restore(snapshot).await?;
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_without_max_item_version_skips_the_versions_of_a_moved_tenant() -> Result<()> {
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
    fixture
        .restore_like_version_2(&read_newest_record()?.1)
        .await?;
    let version = wait_until(TIMEOUT, || upsert_item("copy")).await?;
    assert!(
        version > source_version + (1 << 32),
        "{version}, {source_version}"
    );
    Ok(())
}
