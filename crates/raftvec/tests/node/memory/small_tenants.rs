//! Tenants with one vector, whose index takes several times the bytes of their rows and files.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_api::{CollectionSpec, Datatype, Error, ErrorCode, GenerationSpec, Item, Vector};
use raftvec_client::Session;
use raftvec_harness::{LocalCluster, wait_until};
use serde_json::json;

use super::{LIMIT_MIB, TIMEOUT, start_limited_cluster, start_nodes, upsert_batch};
use crate::{assert_command_fails, run_command};

/// The index of each tenant takes 32 KiB.
const DIMENSION: usize = 4_096;
const TENANT_COUNT: usize = 6_200;
/// The growth limit is 448 MiB. That suffices for the restore of [`create_backup`], or to cache the
/// vectors of [`upsert_large_vectors`], but not for both.
const CACHE_LIMIT_ARGUMENT: &str = "--memory-limit-mib=640";

fn create_item(id: u64) -> Item {
    Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0; DIMENSION])],
        ..Item::default()
    }
}

async fn upsert_item(session: &Session, tenant_index: usize, item: Item) -> Result<(), Error> {
    let tenant = session.with_tenant(format!("t{tenant_index}"));
    tenant.upsert(vec![item]).await.map(drop)
}

async fn create_tenants(
    cluster: &LocalCluster,
    tenant_count: usize,
    datatype: Datatype,
) -> Result<Session> {
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        name: "tenants".into(),
        multi_tenant: true,
        generations: vec![GenerationSpec {
            dimension: DIMENSION as u32,
            datatype: datatype.into(),
            ..GenerationSpec::default()
        }],
        ..CollectionSpec::default()
    };
    client.create_collection(spec).await?;
    let session = client.open_session("tenants").with_timeout(TIMEOUT);
    stream::iter(0..tenant_count)
        .map(|tenant_index| upsert_item(&session, tenant_index, create_item(0)))
        .buffer_unordered(32)
        .try_collect::<()>()
        .await?;
    Ok(session)
}

fn format_arguments(directory: &Path, cluster: &LocalCluster) -> String {
    let address = cluster.nodes[0].http_address;
    format!("{} --url=http://{address}", directory.display())
}

/// Returns a backup of about 75 MiB, whose restore takes 190 MiB.
async fn create_backup() -> Result<tempfile::TempDir> {
    let (cluster, _) = start_nodes(1, &[]).await?;
    create_tenants(&cluster, TENANT_COUNT, Datatype::Float16).await?;
    let directory = tempfile::tempdir()?;
    let arguments = format_arguments(directory.path(), &cluster);
    run_command(&format!("backup tenants {arguments}")).await?;
    Ok(directory)
}

fn find_vector_file(directory: &Path) -> Result<(PathBuf, Vec<u8>)> {
    for entry in std::fs::read_dir(directory.join("shard-0"))? {
        let path = entry?.path();
        let bytes = std::fs::read(&path)?;
        if bytes.windows(8).any(|window| window == b"RVECVECT") {
            return Ok((path, bytes));
        }
    }
    None.context("the backup has no vector file")
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_is_refused_if_its_files_fit_and_its_indexes_do_not() -> Result<()> {
    let directory = create_backup().await?;
    let (cluster, session) = start_limited_cluster(1).await?;
    let arguments = format_arguments(directory.path(), &cluster);
    assert_command_fails(&format!("restore {arguments}"), "is full").await;
    Ok(upsert_batch(&session, 0).await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_holds_its_memory_until_it_is_loaded_or_deleted() -> Result<()> {
    let directory = create_backup().await?;
    let limit = format!("--memory-limit-mib={}", 2 * LIMIT_MIB);
    let (cluster, session) = start_nodes(3, &[limit]).await?;
    let arguments = format_arguments(directory.path(), &cluster);
    let [first_restore, second_restore] = ["b", "c"]
        .map(|name| format!("restore {arguments} --replication-factor=3 --collection={name}"));

    let (path, bytes) = find_vector_file(directory.path())?;
    std::fs::write(&path, vec![0; bytes.len()])?;
    assert_command_fails(&first_restore, "the backup is damaged").await;
    std::fs::write(&path, bytes)?;
    assert_command_fails(&second_restore, "another unfinished restore").await;
    upsert_batch(&session, 0).await?;

    cluster.connect()?.delete_collection("b").await?;
    wait_until(TIMEOUT, || run_command(&second_restore)).await?;
    // With the indexes in memory, a reservation that remained would exceed the rest.
    wait_until(TIMEOUT, || async { Ok(upsert_batch(&session, 0).await?) }).await
}

/// Stores 192 MiB of vectors, in tenants that are too small for a graph.
async fn upsert_large_vectors(cluster: &LocalCluster) -> Result<()> {
    let session = create_tenants(cluster, 0, Datatype::Float32).await?;
    for tenant_index in 0..192 {
        let tenant = session.with_tenant(format!("t{tenant_index}"));
        // A refusal for lack of memory ends with the next snapshot.
        wait_until(TIMEOUT, || async {
            Ok(tenant.upsert((0..64).map(create_item).collect()).await?)
        })
        .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_evicts_cached_vectors() -> Result<()> {
    let directory = create_backup().await?;
    let (cluster, _) = start_nodes(1, &[CACHE_LIMIT_ARGUMENT.into()]).await?;
    upsert_large_vectors(&cluster).await?;
    let arguments = format_arguments(directory.path(), &cluster);
    let restore = format!("restore {arguments} --collection=b --revive-all-tenants");
    wait_until(TIMEOUT, || run_command(&restore)).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_vectors_leave_the_memory_of_an_interrupted_restore() -> Result<()> {
    let directory = create_backup().await?;
    let (cluster, _) = start_nodes(1, &[CACHE_LIMIT_ARGUMENT.into()]).await?;
    let arguments = format_arguments(directory.path(), &cluster);
    let restore = format!("restore {arguments} --collection=b --revive-all-tenants");
    let (path, bytes) = find_vector_file(directory.path())?;
    std::fs::write(&path, vec![0; bytes.len()])?;
    assert_command_fails(&restore, "the backup is damaged").await;
    std::fs::write(&path, bytes)?;

    upsert_large_vectors(&cluster).await?;
    run_command(&restore).await?;
    Ok(())
}

/// Adds 1 MB to each of the tenants in turn, and returns the MiB that the first refused write needs.
async fn measure_write_charge(
    session: &Session,
    tenant_indexes: impl Iterator<Item = usize>,
) -> Result<f64> {
    for (id, tenant_index) in (0..LIMIT_MIB).zip(tenant_indexes) {
        let item = Item {
            payload: json!({"text": "x".repeat(1_000_000)}).to_string().into(),
            ..create_item(id)
        };
        if let Err(error) = upsert_item(session, tenant_index, item).await {
            assert_eq!(error.code(), ErrorCode::MemoryFull, "{error}");
            let mut words = error.message.split(' ').skip_while(|&word| word != "needs");
            return Ok(words.nth(1).context("the error has no size")?.parse()?);
        }
    }
    None.context("no write was refused")
}

#[tokio::test(flavor = "multi_thread")]
async fn first_write_of_a_tenant_is_charged_for_its_index() -> Result<()> {
    let (cluster, _) = start_limited_cluster(1).await?;
    let session = create_tenants(&cluster, 1, Datatype::Float32).await?;
    let existing_tenant_mib = measure_write_charge(&session, std::iter::repeat(0)).await?;
    let new_tenant_mib = measure_write_charge(&session, 1..).await?;
    assert!(new_tenant_mib > existing_tenant_mib, "{new_tenant_mib}");
    Ok(())
}
