//! Writes the archives of a release: a data directory, its backup, a cluster with a whole log, and
//! a cluster with its bucket.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use raftvec_api::generation_change::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use rand::prelude::*;
use serde_json::json;

use crate::archive::{ARCHIVE_DIRECTORY, extract_archive, pack_archive, pack_files};
use crate::backups::write_backup;
use crate::contents::{Contents, build_indexed_filter};
use crate::log_archive::write_log_archive;
use crate::releases::find_release_binary;
use crate::snapshots::compute_row_digests;
use crate::version_2::{self, MOVED_TENANT, SPLIT_TENANT};
use crate::version_4::write_cluster_archive;
use crate::versioned_writes::send_versioned_writes;
use crate::{COLLECTION, TIMEOUT, check_archive, open_session};

pub const SHARD_COUNT: u32 = 3;
pub const GRAPH_TENANT: &str = "graph";
pub const DROPPED_GENERATION: &str = "dropped";
const SPANNING_TENANT: &str = "spanning";
const STRING_ID_TENANT: &str = "string-ids";
/// Just enough for a graph.
const GRAPH_ITEM_COUNT: u64 = 2_800;
pub const DIMENSION: usize = 8;
pub const MANUAL_SNAPSHOTS_ARGUMENT: &str = "--recovery-budget-ms=86400000";
/// Gives [`GRAPH_TENANT`] its graph.
pub const GRAPH_ARGUMENT: &str = "--graph-threshold=2560";

#[tokio::test]
#[ignore = "adds archives to the repository; run it once for each release"]
async fn write_data_directory() -> Result<()> {
    let release = std::env::var("RAFTVEC_RELEASE").context("RAFTVEC_RELEASE is not set")?;
    let file_name = format!("{release}.tar.gz");
    let path = Path::new(ARCHIVE_DIRECTORY).join(&file_name);
    ensure!(!path.exists(), "{path:?} exists, and must not change");
    let (binary, directory) = (find_release_binary(&release)?, tempfile::tempdir()?);
    let mut cluster = start_cluster(&binary, &directory.path().join("data")).await?;
    write_collection(&cluster).await?;

    let positions = Contents::read(&cluster).await?.positions;
    version_2::start_purge(&cluster).await?;
    cluster.nodes[0].kill()?;
    let copy_path = directory.path().join("data.tar.gz");
    pack_files(&copy_path, directory.path(), &["data"])?;

    // The remaining steps finish the purge and save snapshots, so they follow the copy.
    cluster.start_nodes()?;
    cluster.wait_until_ready().await?;
    let mut expected = Contents::read(&cluster).await?;
    expected.digests = Some(compute_row_digests(&cluster, 0, &expected).await?);
    expected.positions = positions;
    write_backup(&cluster, &file_name).await?;
    cluster.nodes[0].kill()?;
    pack_archive(&path, extract_archive(&copy_path)?.path(), &expected)?;
    check_archive(&path).await
}

#[tokio::test]
#[ignore = "adds an archive to the repository; run it once for each release"]
async fn write_logs() -> Result<()> {
    let release = std::env::var("RAFTVEC_RELEASE").context("RAFTVEC_RELEASE is not set")?;
    write_log_archive(&release, &find_release_binary(&release)?).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "adds an archive to the repository; run it once for each release"]
async fn write_cluster() -> Result<()> {
    let release = std::env::var("RAFTVEC_RELEASE").context("RAFTVEC_RELEASE is not set")?;
    write_cluster_archive(&release, &find_release_binary(&release)?).await
}

async fn write_collection(cluster: &LocalCluster) -> Result<()> {
    let session = open_session(cluster)?;
    let cluster_version = cluster
        .connect()?
        .refresh_topology()
        .await?
        .get_cluster_version();
    session.change_generation(Kind::Rename("v1".into())).await?;
    load_tenants(&session).await?;
    version_2::load_moved_tenants(cluster).await?;
    delete_spanning_tenant(&session).await?;
    version_2::wait_until_purged(cluster).await?;

    // The second snapshot has delta files, and lets the log be trimmed to the first.
    wait_until(TIMEOUT, || check_indexed(cluster)).await?;
    save_snapshots(cluster).await?;
    send_every_operation(&session, 1).await?;
    send_versioned_writes(&session, cluster_version, 1).await?;
    wait_until(TIMEOUT, || check_indexed(cluster)).await?;
    wait_until(TIMEOUT, || save_payload_indexes(cluster)).await?;
    wait_until(TIMEOUT, || check_trimmed(cluster)).await?;

    // Only the source of this split purges, so its targets keep the entries in their logs.
    version_2::move_tenant(cluster, SPLIT_TENANT, &[0, 1]).await?;
    send_every_operation(&session, 2).await?;
    send_versioned_writes(&session, cluster_version, 2).await?;
    Ok(())
}

/// Declares, fills and deletes a tenant with several shards.
pub async fn delete_spanning_tenant(session: &Session) -> Result<()> {
    let session = session.with_tenant("deleted");
    session.declare_tenant_shards(2).await?;
    session.upsert(build_items(0..5, 0, &["v1"])).await?;
    session.delete_tenant().await?;
    Ok(())
}

/// Starts a node whose catalog has a snapshot and later entries, and whose shards save only on request.
async fn start_cluster(binary: &Path, data_directory: &Path) -> Result<LocalCluster> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(binary, 1))?;
    cluster.nodes[0].data_directory = data_directory.to_owned();
    cluster.nodes[0].arguments = vec!["--recovery-budget-ms=1".to_owned()];
    cluster.start_nodes()?;
    cluster.initialize().await?;
    cluster
        .connect()?
        .create_collection(CollectionSpec {
            generations: vec![build_generation("")],
            ..build_spec(COLLECTION)
        })
        .await?;
    // Only the recovery budget makes the catalog save a snapshot.
    let catalog_directory = data_directory.join("snapshots/group-0");
    while catalog_directory
        .read_dir()?
        .flatten()
        .all(|entry| entry.path().extension() != Some("manifest".as_ref()))
    {
        change_catalog(&cluster).await?;
    }
    cluster.nodes[0].arguments = [MANUAL_SNAPSHOTS_ARGUMENT, GRAPH_ARGUMENT]
        .map(String::from)
        .into();
    cluster.nodes[0].restart()?;
    cluster.wait_until_ready().await?;
    change_catalog(&cluster).await?;
    Ok(cluster)
}

async fn change_catalog(cluster: &LocalCluster) -> Result<()> {
    let client = cluster.connect()?;
    client.create_collection(build_spec("deleted")).await?;
    client.delete_collection("deleted").await?;
    Ok(())
}

pub fn build_spec(name: &str) -> CollectionSpec {
    CollectionSpec {
        name: name.into(),
        shard_count: SHARD_COUNT,
        multi_tenant: true,
        generations: vec![build_generation("v1")],
        ..CollectionSpec::default()
    }
}

pub async fn load_tenants(session: &Session) -> Result<()> {
    session
        .create_payload_index("language", PayloadFieldType::Keyword)
        .await?;
    session
        .create_payload_index("group", PayloadFieldType::Integer)
        .await?;
    let second_generation = GenerationSpec {
        metric: Metric::Cosine.into(),
        ..build_generation("v2")
    };
    for change in [
        Kind::Add(build_generation(DROPPED_GENERATION)),
        Kind::Add(second_generation),
        Kind::Drop(DROPPED_GENERATION.into()),
    ] {
        session.change_generation(change).await?;
    }
    session
        .with_tenant(GRAPH_TENANT)
        .upsert(build_items(0..GRAPH_ITEM_COUNT, 0, &["v1"]))
        .await?;
    let spanning = session.with_tenant(SPANNING_TENANT);
    spanning.declare_tenant_shards(3).await?;
    spanning.upsert(build_items(0..120, 0, &["v1"])).await?;
    send_identified_write(session).await?;
    session
        .with_tenant(STRING_ID_TENANT)
        .delete(vec![0.into()])
        .await?;
    Ok(())
}

/// Upserts id 0 of [`STRING_ID_TENANT`], always with the same write id.
pub async fn send_identified_write(session: &Session) -> Result<()> {
    let write_id = WriteId {
        client_id: vec![7; limits::CLIENT_ID_BYTES].into(),
        sequence: 1,
        lowest_outstanding_sequence: 1,
        ..WriteId::default()
    };
    let items = build_items(0..1, 0, &["v1", "v2"]);
    session
        .with_tenant(STRING_ID_TENANT)
        .write(Operation::Upsert(Upsert { items }), Some(write_id))
        .await?;
    Ok(())
}

/// Each `revision` changes other ids, so the effects of all remain visible.
async fn send_every_operation(session: &Session, revision: u64) -> Result<()> {
    let first_id = 30 * revision;
    for tenant in [GRAPH_TENANT, SPANNING_TENANT, MOVED_TENANT, SPLIT_TENANT] {
        let session = session.with_tenant(tenant);
        for operation in list_item_operations(first_id, revision) {
            assert!(session.write(operation, None).await?.affected_count > 0);
        }
        let missing_items = session.list_missing("v2", None, 20).await?.items;
        let vectors = (first_id..)
            .zip(missing_items)
            .map(|(seed, item)| BackfillVector {
                id: item.id,
                version: item.version,
                vector: Some(build_vector("v2", seed)),
                ..Default::default()
            });
        session.backfill(vectors.collect()).await?;
    }
    let mut items = build_items(first_id..first_id + 20, revision, &["v1", "v2"]);
    for (number, item) in (first_id..).zip(&mut items) {
        item.id = Some(format!("artikel/größe-{number}").into());
    }
    let string_ids = session.with_tenant(STRING_ID_TENANT);
    string_ids.upsert(items).await?;
    string_ids
        .change_generation(Kind::Activate("v2".into()))
        .await?;
    session
        .create_payload_index(format!("key{revision}"), PayloadFieldType::Keyword)
        .await?;
    Ok(())
}

pub fn list_item_operations(first_id: u64, revision: u64) -> [Operation; 6] {
    let select_ids = |part: u64| first_id + 5 * part..first_id + 5 * (part + 1);
    let list_ids = |part| select_ids(part).map(ItemId::from);
    let updates = build_items(select_ids(4), revision, &["v1"]).into_iter();
    [
        Operation::Upsert(Upsert {
            items: build_items(select_ids(0), revision, &["v1", "v2"]),
        }),
        Operation::Delete(list_ids(1).collect()),
        Operation::DeleteByFilter(Filter::has_id(list_ids(2))),
        Operation::ConditionalUpsert(ConditionalUpsert {
            delete_filter: None,
            items: build_items(select_ids(3), revision, &["v1"]),
            condition: Some(!build_indexed_filter()),
            mode: UpsertMode::UpdateOnly.into(),
            ticket: None,
        }),
        Operation::UpdateVectors(UpdateVectors {
            items: updates
                .map(|Item { id, vectors, .. }| ItemVectors {
                    id,
                    vectors,
                    sparse_vectors: Vec::new(),
                })
                .collect(),
            removes_omitted_vectors: true,
            ..UpdateVectors::default()
        }),
        Operation::EditPayload(PayloadEdit {
            selection: Some(payload_edit::Selection::Ids(list_ids(5).collect())),
            change: Some(payload_edit::Change::Set(SetPayload {
                payload: r#"{"language":"de","group":3}"#.into(),
                key: String::new(),
            })),
            requires_existing_ids: true,
            is_dry_run: false,
        }),
    ]
}

pub async fn check_indexed(cluster: &LocalCluster) -> Result<()> {
    let replicas = cluster.nodes[0].get_status().await?.replicas;
    ensure!(
        replicas.iter().all(|replica| replica.unlinked_count == 0)
            && replicas
                .iter()
                .any(|replica| replica.measured_recall.is_some()),
        "the graph is not linked and calibrated: {replicas:?}"
    );
    Ok(())
}

async fn check_trimmed(cluster: &LocalCluster) -> Result<()> {
    let replicas = cluster.nodes[0].get_status().await?.replicas;
    ensure!(replicas.iter().all(|replica| replica.trimmed_index > 0));
    Ok(())
}

/// Fails while the snapshots have no payload index, which background threads build.
async fn save_payload_indexes(cluster: &LocalCluster) -> Result<()> {
    save_snapshots(cluster).await?;
    let mut files = read_files(&cluster.nodes[0].data_directory);
    ensure!(
        files.any(|bytes| bytes.starts_with(b"RVECPIDX")),
        "no payload index was saved"
    );
    Ok(())
}

pub fn read_files(directory: &Path) -> impl Iterator<Item = Vec<u8>> {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    entries.flat_map(|entry| std::fs::read(entry.path()))
}

pub async fn save_snapshots(cluster: &LocalCluster) -> Result<()> {
    cluster
        .connect()?
        .save_snapshots(&cluster.nodes[0].grpc_address.to_string())
        .await?;
    Ok(())
}

pub fn build_generation(name: &str) -> GenerationSpec {
    GenerationSpec {
        name: name.into(),
        dimension: DIMENSION as u32,
        metric: Metric::Euclidean.into(),
        ..Default::default()
    }
}

/// Small integers keep the archive small.
fn build_vector(generation: &str, seed: u64) -> Vector {
    let values: [i8; DIMENSION] = StdRng::seed_from_u64(seed).random();
    Vector::new(generation, &values.map(f32::from))
}

pub fn build_items(ids: Range<u64>, revision: u64, generations: &[&str]) -> Vec<Item> {
    let build_item = |id: u64| {
        let language = ["de", "en", "fr"][id as usize % 3];
        let payload = json!({"language": language, "group": id % 10, "revision": revision});
        Item {
            id: Some(id.into()),
            vectors: generations
                .iter()
                .map(|name| build_vector(name, revision << 32 | id))
                .collect(),
            payload: payload.to_string().into(),
            version: 0,
            sparse_vectors: Vec::new(),
        }
    };
    ids.map(build_item).collect()
}

pub fn build_query(seed: u64) -> Query {
    Query {
        vector: Some(build_vector("v1", u64::MAX - seed)),
        k: 10,
        ..Query::default()
    }
}
