//! A backup has every shard that holds items, whatever topology its command has.

use indicatif::ProgressBar;
use raftvec_backup::{BackupStore, ClusterConnection, create_backup};
use raftvec_client::GrpcConfig;
use raftvec_snapshot::{OsFileSystem, read_record, write_record};

use super::*;

impl Fixture {
    async fn move_tenant_to_added_shard(&self) -> Result<()> {
        let session = self.open_session("passages")?;
        for tenant in ["acme", "globex"] {
            session
                .with_tenant(tenant)
                .upsert(create_items(0..20))
                .await?;
        }
        for command in [
            "reshard add-shards passages --shard-count 2",
            "reshard move passages --tenant acme --shards 1",
        ] {
            self.run_client_command(command).await?;
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_with_an_outdated_topology_has_the_added_shards() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let topology = fixture.cluster.connect()?.refresh_topology().await?;
    fixture.move_tenant_to_added_shard().await?;
    let addresses = fixture.cluster.list_grpc_addresses();
    let mut connection = ClusterConnection::new(addresses, GrpcConfig::default())?;
    connection.client = fixture.connect_intercepted(connector::Interception {
        topology: Some((*topology).clone()),
        ..Default::default()
    })?;
    let directory = BackupStore::open_directory_for_writing(fixture.directory.path())?;
    let (collection, progress) = (&topology.collections[0], ProgressBar::hidden());
    let report = create_backup(&connection, collection, &directory, &progress).await?;
    assert_eq!(report.log_indexes.len(), 2);
    let options = raftvec_backup::RestoreOptions {
        collection: Some("copy".into()),
        ..Default::default()
    };
    connection.client = fixture.cluster.connect()?;
    raftvec_backup::restore_backup(&connection, &directory, options, &progress).await?;
    let (_, expected_items) = read_contents(&fixture.open_session("passages")?).await?;
    assert!(read_contents(&fixture.open_session("copy")?).await?.1 == expected_items);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_of_a_backup_without_an_added_shard_names_what_is_missing() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    fixture.move_tenant_to_added_shard().await?;
    fixture.run_command("backup passages").await?;
    let path = fixture.list_files("backup").remove(0);
    let mut record: Record = read_record(&OsFileSystem, &path, 2)?.unwrap();
    record.2.truncate(1);
    write_record(&OsFileSystem, &path, 2, &record)?;
    assert_command_fails(
        &fixture.complete_command("restore --collection copy"),
        r#"lacks the shards from index 1, and its tenants are on the shards {"acme": [1]}"#,
    )
    .await;
    Ok(())
}
