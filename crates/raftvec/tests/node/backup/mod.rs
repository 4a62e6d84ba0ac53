mod added_shards;
mod bucket;
mod bucket_damage;
mod bucket_owner;
mod concurrent_changes;
mod connector;
mod consistency;
mod continuous;
mod erasures;
mod exports;
mod faults;
mod items;
mod old_commands;
mod point_times;
mod removals;
mod retention;
mod s3_proxy;
mod versions;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_api::generation_change::Kind;
use raftvec_api::{
    CollectionSpec, Describe, Description, ErrorCode, Filter, GenerationSpec, Item,
    PayloadFieldType, Projection, Scroll, Vector,
};
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::{BINARY, assert_command_fails, run_command};

const TIMEOUT: Duration = Duration::from_secs(120);
const DIMENSION: usize = 16;

/// The collection's UUID, its specification and its manifests.
type Record = (String, Vec<u8>, Vec<raftvec_snapshot::Manifest>);

struct Fixture {
    cluster: LocalCluster,
    directory: tempfile::TempDir,
}

impl Fixture {
    async fn start(shard_count: u32) -> Result<Self> {
        Self::start_with_generation(shard_count, "v1").await
    }

    async fn start_with_generation(shard_count: u32, generation: &str) -> Result<Self> {
        Self::start_with_spec(create_collection_spec(shard_count, generation)).await
    }

    async fn start_with_spec(spec: CollectionSpec) -> Result<Self> {
        let cluster = start_cluster().await?;
        cluster.connect()?.create_collection(spec).await?;
        Ok(Self {
            cluster,
            directory: tempfile::tempdir()?,
        })
    }

    fn open_session(&self, collection: &str) -> Result<Session> {
        let client = self.cluster.connect()?;
        Ok(client.open_session(collection).with_timeout(TIMEOUT))
    }

    /// Appends the directory and the address of a running node to `command`.
    fn complete_command(&self, command: &str) -> String {
        let mut nodes = self.cluster.nodes.iter();
        let node = nodes.find(|node| node.get_pid().is_some()).unwrap();
        let directory = self.directory.path().display();
        format!("{command} {directory} --url http://{}", node.http_address)
    }

    async fn run_command(&self, command: &str) -> Result<String> {
        run_command(&self.complete_command(command)).await
    }

    async fn run_client_command(&self, command: &str) -> Result<String> {
        let address = &self.cluster.nodes[0].http_address;
        run_command(&format!("{command} --url http://{address}")).await
    }

    fn list_files(&self, extension: &str) -> Vec<PathBuf> {
        walkdir::WalkDir::new(self.directory.path())
            .sort_by_file_name()
            .into_iter()
            .map(|entry| entry.unwrap().into_path())
            .filter(|path| path.extension().is_some_and(|actual| actual == extension))
            .collect()
    }

    fn find_data_file(&self, magic: &[u8]) -> PathBuf {
        let mut paths = self.list_files("data").into_iter();
        paths
            .rfind(|path| fs::read(path).unwrap().starts_with(magic))
            .unwrap()
    }
}

async fn start_cluster() -> Result<LocalCluster> {
    LocalCluster::start(ClusterOptions::new(BINARY, 3)).await
}

fn create_collection_spec(shard_count: u32, generation: &str) -> CollectionSpec {
    CollectionSpec {
        name: "passages".into(),
        shard_count,
        multi_tenant: true,
        generations: vec![create_generation(generation)],
        ..CollectionSpec::default()
    }
}

fn create_generation(name: &str) -> GenerationSpec {
    GenerationSpec {
        name: name.into(),
        dimension: DIMENSION as u32,
        ..GenerationSpec::default()
    }
}

fn create_items(ids: std::ops::Range<u64>) -> Vec<Item> {
    let create_item = |id: u64| Item {
        id: Some(id.into()),
        vectors: vec![Vector::new(
            "v1",
            &StdRng::seed_from_u64(id).random::<[f32; DIMENSION]>(),
        )],
        payload: format!(r#"{{"number":{id}}}"#).into(),
        ..Item::default()
    };
    ids.map(create_item).collect()
}

/// Returns the generation state and every item, versions included.
async fn read_contents(session: &Session) -> Result<(Description, Vec<Item>)> {
    let mut description = session.describe(Describe { list_tenants: true }).await?;
    for status in &mut description.generations {
        status.unlinked_count = 0;
    }
    let mut items = Vec::new();
    for tenant in &description.tenants {
        let scroll = Scroll {
            limit: 100_000,
            projection: Some(Projection::new(true, true)),
            ..Scroll::default()
        };
        items.extend(
            session
                .with_tenant(&tenant.name)
                .scroll(scroll)
                .await?
                .items,
        );
    }
    assert_eq!(items.len() as u64, description.item_count);
    Ok((description, items))
}

async fn check_graphs_are_linked(cluster: &LocalCluster) -> Result<()> {
    for node in &cluster.nodes {
        let replicas = node.get_status().await?.replicas;
        ensure!(
            replicas.iter().all(|replica| replica.unlinked_count == 0),
            "{replicas:?}"
        );
    }
    Ok(())
}

/// A second call repairs the file.
fn flip_bit(path: &Path) -> Result<()> {
    let mut bytes = fs::read(path)?;
    bytes[20] ^= 1;
    Ok(fs::write(path, bytes)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn new_cluster_gets_items_layouts_generations_and_indexes() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let source = fixture.open_session("passages")?;
    let layout = source.with_tenant("large").declare_tenant_shards(2).await?;
    source
        .with_tenant("large")
        .upsert(create_items(0..40_000))
        .await?;
    source
        .with_tenant("small")
        .upsert(create_items(0..50))
        .await?;
    source.with_tenant("small").delete(vec![7.into()]).await?;
    source
        .create_payload_index("number", PayloadFieldType::Integer)
        .await?;
    for name in ["dropped", "v2"] {
        source
            .change_generation(Kind::Add(create_generation(name)))
            .await?;
    }
    source
        .change_generation(Kind::Drop("dropped".into()))
        .await?;
    source.with_tenant("migrated").create_tenant().await?;
    source
        .with_tenant("migrated")
        .change_generation(Kind::Activate("v2".into()))
        .await?;
    wait_until(TIMEOUT, || check_graphs_are_linked(&fixture.cluster)).await?;
    let expected_contents = read_contents(&source).await?;
    fixture.run_command("backup passages").await?;
    for _ in 0..50 {
        source
            .with_tenant("small")
            .upsert(create_items(0..1))
            .await?;
    }
    let source_token = source.get_token().unwrap();

    fixture.cluster = start_cluster().await?;
    fixture.run_command("restore").await?;
    check_graphs_are_linked(&fixture.cluster).await?;
    let restored = fixture.open_session("passages")?;
    restored.merge_token(&source_token);
    assert!(read_contents(&restored).await? == expected_contents);
    assert_eq!(
        restored
            .with_tenant("large")
            .declare_tenant_shards(2)
            .await?,
        layout
    );
    let filter = Filter::match_any("number", [6_i64, 7, 8]);
    assert_eq!(restored.with_tenant("small").count(Some(filter)).await?, 2);
    let reuse = restored.change_generation(Kind::Add(create_generation("dropped")));
    assert_eq!(
        reuse.await.unwrap_err().code(),
        ErrorCode::FailedPrecondition
    );

    let token = restored
        .with_tenant("small")
        .upsert(create_items(0..1))
        .await?
        .token
        .unwrap();
    assert_ne!(token.collection_uuid, source_token.collection_uuid);
    assert!(token.positions.values().min() > source_token.positions.values().max());
    let expected_contents = read_contents(&restored).await?;
    assert_command_fails(
        &fixture.complete_command("restore"),
        "already exists; if this repeats an interrupted restore, that has finished",
    )
    .await;

    for node in &mut fixture.cluster.nodes {
        node.kill()?;
        assert!(!fs::read_to_string(&node.log_path)?.contains("linked again"));
    }
    fs::remove_dir_all(&fixture.cluster.nodes[0].data_directory)?;
    fixture.cluster.start_nodes()?;
    fixture.cluster.wait_until_ready().await?;
    fixture.run_command("backup passages").await?;
    fixture
        .run_command("restore --collection copy --replication-factor 1")
        .await?;
    assert!(read_contents(&fixture.open_session("copy")?).await? == expected_contents);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_under_writes_is_a_prefix_with_every_earlier_acknowledged_write() -> Result<()> {
    let mut fixture = Fixture::start(1).await?;
    let session = fixture.open_session("passages")?.with_tenant("acme");
    session.upsert(create_items(0..40_000)).await?;
    let acknowledged_count = AtomicU64::new(40_000);
    // In one of these rounds, the stopped node has the replica that a backup tries first.
    for node_index in 0..3 {
        fixture.cluster.nodes[node_index].kill()?;
        let minimum_count = acknowledged_count.load(Ordering::Relaxed);
        let write_forever = async {
            for first_id in (minimum_count..).step_by(10) {
                session
                    .upsert(create_items(first_id..first_id + 10))
                    .await?;
                acknowledged_count.store(first_id + 10, Ordering::Relaxed);
            }
            anyhow::Ok(())
        };
        tokio::select! {
            result = write_forever => result?,
            result = fixture.run_command("backup --keep 2 passages") => drop(result?),
        }
        fixture.cluster.start_nodes()?;
        fixture.cluster.wait_until_ready().await?;
        let name = format!("copy{node_index}");
        fixture
            .run_command(&format!("restore --collection {name}"))
            .await?;
        let (Description { item_count, .. }, items) =
            read_contents(&fixture.open_session(&name)?).await?;
        assert!(item_count >= minimum_count && item_count.is_multiple_of(10));
        assert!(
            items
                .into_iter()
                .map(|item| item.id)
                .eq((0..item_count).map(|id| Some(id.into())))
        );
    }
    assert_eq!(fixture.list_files("backup").len(), 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn later_backups_copy_only_changed_or_damaged_files_and_keep_earlier_ones() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    session
        .with_tenant("acme")
        .upsert(create_items(0..500))
        .await?;
    let expected_contents = read_contents(&session).await?;
    fixture.run_command("backup passages").await?;
    let [item_path, vector_path] =
        [b"RVECITEM", b"RVECVECT"].map(|magic| fixture.find_data_file(magic));
    let modification_time = fs::metadata(&item_path)?.modified()?;
    flip_bit(&vector_path)?;
    fixture.run_command("backup passages").await?;
    assert_eq!(fs::metadata(&item_path)?.modified()?, modification_time);

    session
        .with_tenant("acme")
        .upsert(create_items(0..40_000))
        .await?;
    for timeout_ms in [20, 40, 80, 160] {
        // The timeout kills the process.
        let backup = fixture.run_command("backup passages");
        _ = tokio::time::timeout(Duration::from_millis(timeout_ms), backup).await;
    }
    wait_until(TIMEOUT, || fixture.run_command("backup passages")).await?;
    let oldest_path = fixture.list_files("backup").remove(0);
    let oldest_id = oldest_path.file_stem().unwrap().display();
    fixture
        .run_command(&format!(
            "restore --collection oldest --backup-id {oldest_id}"
        ))
        .await?;
    assert!(read_contents(&fixture.open_session("oldest")?).await? == expected_contents);

    fixture.run_command("backup --keep 1 passages").await?;
    assert!(!oldest_path.exists() && !vector_path.exists());
    assert_eq!(fixture.list_files("partial"), Vec::<PathBuf>::new());
    fixture.run_command("restore --collection newest").await?;
    assert!(
        read_contents(&fixture.open_session("newest")?).await? == read_contents(&session).await?
    );
    assert_command_fails(
        &fixture.complete_command("backup newest"),
        "use another directory",
    )
    .await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_restore_stays_hidden_and_resumes_after_a_full_restart() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    assert_command_fails(&fixture.complete_command("restore"), "no complete backup").await;
    let session = fixture.open_session("passages")?;
    session.with_tenant("acme").declare_tenant_shards(3).await?;
    session
        .with_tenant("acme")
        .upsert(create_items(0..500))
        .await?;
    let expected_contents = read_contents(&session).await?;
    fixture.run_command("backup passages").await?;
    let segment_path = fixture.find_data_file(b"RVECVECT");
    flip_bit(&segment_path)?;
    for name in ["abandoned", "copy"] {
        let command = fixture.complete_command(&format!("restore --collection {name}"));
        assert_command_fails(&command, "the backup is damaged").await;
        let read = fixture
            .open_session(name)?
            .describe(Describe::default())
            .await;
        assert_eq!(read.unwrap_err().code(), ErrorCode::NotFound);
    }
    assert_eq!(fixture.list_files("partial"), Vec::<PathBuf>::new());
    flip_bit(&segment_path)?;

    for node in &mut fixture.cluster.nodes {
        node.restart()?;
    }
    fixture.cluster.wait_until_ready().await?;
    fixture.run_command("restore --collection copy").await?;
    assert!(read_contents(&fixture.open_session("copy")?).await? == expected_contents);

    fixture.run_command("backup --keep 1 passages").await?;
    let command = fixture.complete_command("restore --collection abandoned");
    assert_command_fails(&command, "has an unfinished restore").await;
    assert!(
        fixture
            .cluster
            .connect()?
            .delete_collection("abandoned")
            .await?
    );
    flip_bit(&fixture.find_data_file(b"RVECGIDX"))?;
    run_command(&command).await?;
    assert!(read_contents(&fixture.open_session("abandoned")?).await? == expected_contents);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_during_moves_has_each_item_once() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let source = fixture.open_session("passages")?.with_tenant("moved");
    source.upsert(create_items(0..3_000)).await?;
    let url = format!("--url http://{}", fixture.cluster.nodes[0].http_address);
    let reshard =
        async |arguments: String| run_command(&format!("reshard {arguments} {url}")).await;
    reshard("add-shards passages --shard-count 4".into()).await?;
    reshard("move passages --tenant moved --shards 1".into()).await?;
    let (_, expected_items) = read_contents(&fixture.open_session("passages")?).await?;

    let moves = async {
        for shards in ["1,2", "0", "2,1"].into_iter().cycle() {
            reshard(format!("move passages --tenant moved --shards {shards}")).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        result = moves => result?,
        result = fixture.run_command("backup passages") => drop(result?),
    }
    fixture.run_command("restore --collection copy").await?;
    let restored = fixture.open_session("copy")?;
    assert!(read_contents(&restored).await?.1 == expected_items);
    // The restored collection first ends the move that the backup interrupted.
    wait_until(TIMEOUT, || {
        reshard("move copy --tenant moved --shards 3".into())
    })
    .await?;
    assert!(read_contents(&restored).await?.1 == expected_items);
    let status = reshard("status copy".into()).await?;
    assert!(status.contains("to [3], finished"), "{status}");
    Ok(())
}
