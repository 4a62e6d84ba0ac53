//! A restored collection is a state that could have existed.

use raftvec_api::sharding::get_home_shard;
use raftvec_api::write_request::Operation;
use raftvec_api::{GenerationChange, ShardRoute, Target, Upsert, WriteId, WriteRequest};
use raftvec_client::{Client, GrpcConfig, GrpcConnector, NodeConnector};
use raftvec_snapshot::{OsFileSystem, read_record, write_record};

use super::*;

const SHARD_COUNT: u32 = 3;
const SPANNED_SHARD_COUNT: u32 = 3;

impl Fixture {
    /// Restores, as `name`, the backup that version 0.1.0 writes if it captures the shards in
    /// `early_shard_indexes` at the time of the first backup, and the others at that of the second.
    async fn restore_mixed_backup(
        &self,
        name: &str,
        early_shard_indexes: &[u32],
    ) -> Result<Session> {
        let paths = self.list_files("backup");
        let read_path = |path| -> Result<Record> {
            let read_version = |version| read_record(&OsFileSystem, path, version);
            Ok(read_version(2).or_else(|_| read_version(1))?.unwrap())
        };
        let (early, mut record) = (read_path(&paths[0])?, read_path(&paths[1])?);
        for &index in early_shard_indexes {
            record.2[index as usize] = early.2[index as usize].clone();
        }
        let path = self.directory.path().join(format!("{name}.backup"));
        write_record(&OsFileSystem, &path, 1, &record)?;
        self.run_command(&format!("restore --collection {name} --backup-id {name}"))
            .await?;
        self.open_session(name)
    }
}

/// Applies `change` on shard 0 alone, as a router does before it sends it to the others.
pub async fn begin_change(client: &Client, change: Kind) -> Result<()> {
    let topology = client.get_topology().await?;
    let route = ShardRoute::new(&topology.collections[0].uuid, 0);
    let request = WriteRequest {
        target: Some(Target {
            collection: "passages".into(),
            tenant: String::new(),
            route: Some(route),
        }),
        operation: Some(Operation::ChangeGeneration(GenerationChange {
            kind: Some(change),
            ..Default::default()
        })),
        ..WriteRequest::default()
    };
    let connector = GrpcConnector::new(GrpcConfig::default())?;
    wait_until(TIMEOUT, || async {
        let writes = topology
            .nodes
            .iter()
            .map(|node| connector.write(node, request.clone()));
        Ok(futures::future::select_ok(writes).await.map(drop)?)
    })
    .await
}

fn create_migrated_items(ids: std::ops::Range<u64>, generations: &[&str]) -> Vec<Item> {
    let mut items = create_items(ids);
    for item in &mut items {
        let values = item.vectors[0].to_floats();
        item.vectors = generations
            .iter()
            .map(|name| Vector::new(*name, &values))
            .collect();
    }
    items
}

/// Returns each generation's name, whether it is active, and how many items lack it.
async fn list_generations(session: &Session) -> Result<Vec<(String, bool, u64)>> {
    let statuses = session.describe(Describe::default()).await?.generations;
    let mut generations = Vec::from_iter(statuses.into_iter().map(|status| {
        (
            status.spec.unwrap().name,
            status.active,
            status.missing_count,
        )
    }));
    generations.sort();
    Ok(generations)
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_is_the_state_of_all_shards_at_one_instant() -> Result<()> {
    let fixture = Fixture::start(SHARD_COUNT).await?;
    let session = fixture.open_session("passages")?;
    let sequence = session.with_tenant("sequence");
    sequence.declare_tenant_shards(SPANNED_SHARD_COUNT).await?;
    sequence.upsert(create_items(0..1)).await?;
    // Each write begins after the previous one was acknowledged, usually by another shard.
    let write_sequence = async {
        for id in 1.. {
            sequence.upsert(create_items(id..id + 1)).await?;
        }
        anyhow::Ok(())
    };
    let declare_tenants = async {
        for number in 0.. {
            let tenant = session.with_tenant(format!("tenant{number}"));
            tenant.declare_tenant_shards(SPANNED_SHARD_COUNT).await?;
            tenant.upsert(create_items(0..20)).await?;
        }
        anyhow::Ok(())
    };
    let back_up = async {
        for _ in 0..3 {
            fixture.run_command("backup passages").await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        result = write_sequence => result?,
        result = declare_tenants => result?,
        result = back_up => result?,
    }
    for (index, path) in fixture.list_files("backup").iter().enumerate() {
        let id = path.file_stem().unwrap().display();
        fixture
            .run_command(&format!(
                "restore --collection copy{index} --backup-id {id}"
            ))
            .await?;
        let restored = fixture.open_session(&format!("copy{index}"))?;
        // This fails if a tenant has items that its layout does not reach.
        read_contents(&restored).await?;
        let sequence = restored.with_tenant("sequence");
        let ids = Vec::from_iter((0..sequence.count(None).await?).map(Into::into));
        let items = sequence.get(ids.clone(), Projection::default()).await?;
        assert_eq!(
            items.len(),
            ids.len(),
            "the ids are no prefix of the sequence"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_finishes_a_drop_in_progress_and_recognizes_earlier_write_ids() -> Result<()> {
    let fixture = Fixture::start(SHARD_COUNT).await?;
    let session = fixture.open_session("passages")?;
    let tenant = session.with_tenant("acme");
    tenant.declare_tenant_shards(SPANNED_SHARD_COUNT).await?;
    session
        .change_generation(Kind::Add(create_generation("v2")))
        .await?;
    let upsert = Operation::Upsert(Upsert {
        items: create_items(0..20),
    });
    let write_id = Some(WriteId {
        client_id: vec![7; 16].into(),
        ..WriteId::default()
    });
    let response = tenant.write(upsert.clone(), write_id.clone()).await?;
    tenant.delete(vec![7.into()]).await?;
    fixture.run_command("backup passages").await?;
    fixture.run_command("restore --collection retried").await?;
    let restored = fixture.open_session("retried")?.with_tenant("acme");
    let token = restored
        .write(upsert.clone(), write_id.clone())
        .await?
        .token
        .unwrap();
    assert_eq!(restored.count(None).await?, 19);
    assert_ne!(
        token.collection_uuid,
        response.token.unwrap().collection_uuid
    );

    begin_change(&fixture.cluster.connect()?, Kind::Drop("v2".into())).await?;
    fixture.run_command("backup passages").await?;
    fixture.run_command("restore --collection dropped").await?;
    let restored = fixture.open_session("dropped")?.with_tenant("acme");
    assert_eq!(list_generations(&restored).await?, [("v1".into(), true, 0)]);
    restored.write(upsert, write_id).await?;
    assert_eq!(restored.count(None).await?, 19);
    let upsert = restored.upsert(create_migrated_items(0..20, &["v1", "v2"]));
    assert_eq!(upsert.await.unwrap_err().code(), ErrorCode::NotFound);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn old_backup_that_overlaps_a_declaration_revives_no_deleted_item() -> Result<()> {
    let fixture = Fixture::start(SHARD_COUNT).await?;
    let session = fixture.open_session("passages")?;
    let earlier = session.with_tenant("earlier");
    earlier.declare_tenant_shards(SPANNED_SHARD_COUNT).await?;
    earlier.upsert(create_items(0..50)).await?;
    let expected_contents = read_contents(&session).await?;
    fixture.run_command("backup passages").await?;
    let tenant = session.with_tenant("acme");
    tenant.declare_tenant_shards(SPANNED_SHARD_COUNT).await?;
    tenant.upsert(create_items(0..50)).await?;
    fixture.run_command("backup passages").await?;

    let home_shard = get_home_shard("acme", SHARD_COUNT);
    let restored = fixture.restore_mixed_backup("copy", &[home_shard]).await?;
    assert!(read_contents(&restored).await? == expected_contents);
    let tenant = restored.with_tenant("acme");
    tenant.declare_tenant_shards(SPANNED_SHARD_COUNT).await?;
    assert_eq!(tenant.count(None).await?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn old_backup_that_overlaps_a_migration_keeps_every_vector_and_can_repeat_it() -> Result<()> {
    let fixture = Fixture::start(SHARD_COUNT).await?;
    let session = fixture.open_session("passages")?;
    let tenant = session.with_tenant("acme");
    tenant.declare_tenant_shards(SPANNED_SHARD_COUNT).await?;
    tenant.upsert(create_items(0..60)).await?;
    fixture.run_command("backup passages").await?;
    let migrate = async |session: &Session| {
        for name in ["abandoned", "v2"] {
            _ = session
                .change_generation(Kind::Add(create_generation(name)))
                .await;
        }
        let items = create_migrated_items(0..60, &["v1", "v2"]);
        session.with_tenant("acme").upsert(items).await?;
        for change in [
            Kind::Drop("abandoned".into()),
            Kind::Activate("v2".into()),
            Kind::Deactivate("v1".into()),
            Kind::Drop("v1".into()),
        ] {
            session.change_generation(change).await?;
        }
        session
            .create_payload_index("number", PayloadFieldType::Integer)
            .await?;
        assert_eq!(list_generations(session).await?, [("v2".into(), true, 0)]);
        anyhow::Ok(())
    };
    migrate(&session).await?;
    fixture.run_command("backup passages").await?;

    for (name, early_shard_indexes) in [("first", &[0][..]), ("others", &[1, 2])] {
        let restored = fixture
            .restore_mixed_backup(name, early_shard_indexes)
            .await?;
        let (description, items) = read_contents(&restored).await?;
        assert_eq!(description.payload_indexes, []);
        assert!(items.len() == 60 && items.iter().all(|item| item.vectors.len() == 1));
        let early_count = items
            .iter()
            .filter(|item| item.find_vector("v1").is_some())
            .count() as u64;
        assert_eq!(
            list_generations(&restored).await?,
            [
                ("v1".into(), false, 60 - early_count),
                ("v2".into(), false, early_count)
            ]
        );
        let reuse = restored.change_generation(Kind::Add(create_generation("abandoned")));
        assert_eq!(
            reuse.await.unwrap_err().code(),
            ErrorCode::FailedPrecondition
        );
        migrate(&restored).await?;
    }
    Ok(())
}
