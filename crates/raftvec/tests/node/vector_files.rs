//! Nodes whose original vectors or payloads exceed their memory.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::{CollectionSpec, GenerationSpec, IdList, Item, Projection, Query, Vector};
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::BINARY;

const TIMEOUT: Duration = Duration::from_mins(3);
const DIMENSION: usize = 1_024;
const BATCH_ITEM_COUNT: u64 = 100;

fn create_vector(id: u64) -> Vector {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(id);
    Vector::new(
        "",
        &[(); DIMENSION].map(|()| random.random_range(-1.0..1.0)),
    )
}

/// Stores items until their vectors have `vector_mib`, and returns their number.
async fn start_cluster(
    options: ClusterOptions,
    on_disk: bool,
    vector_mib: u64,
) -> Result<(LocalCluster, Session, u64)> {
    let mut cluster = LocalCluster::create(options)?;
    crate::assign_two_cores(&mut cluster)?;
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        name: "a".into(),
        generations: vec![GenerationSpec {
            dimension: DIMENSION as u32,
            metric: raftvec_api::Metric::Euclidean.into(),
            on_disk,
            ..GenerationSpec::default()
        }],
        ..CollectionSpec::default()
    };
    client.create_collection(spec).await?;
    let session = client.open_session("a").with_timeout(TIMEOUT);
    let item_count = (vector_mib << 20) / size_of::<[f32; DIMENSION]>() as u64;
    for first_id in (0..item_count).step_by(BATCH_ITEM_COUNT as usize) {
        let items = (first_id..first_id + BATCH_ITEM_COUNT).map(|id| Item {
            id: Some(id.into()),
            vectors: vec![create_vector(id)],
            ..Item::default()
        });
        // A refusal for lack of memory ends with the next snapshot.
        wait_until(TIMEOUT, || async {
            Ok(session.upsert(items.clone().collect()).await?)
        })
        .await?;
    }
    Ok((cluster, session, item_count))
}

async fn check_queries(session: &Session, item_count: u64) -> Result<()> {
    for id in (0..item_count).step_by(item_count as usize / 10) {
        let query = Query {
            vector: Some(create_vector(id)),
            k: 1,
            projection: Some(Projection::new(false, true)),
            ..Query::default()
        };
        let hit = session.query(query).await?.hits.remove(0);
        assert_eq!(
            (hit.score, hit.item.unwrap().vectors),
            (0.0, vec![create_vector(id)])
        );
    }
    Ok(())
}

/// Opens each large file of a paused node that starts with `magic`. Fails if the node has a lease on
/// one: a blocking call would wait until the kernel revokes that, and the node would then abort.
fn open_large_files(node: &LocalNode, magic: &[u8]) -> Result<Vec<File>> {
    let mut options = File::options();
    options.write(true).custom_flags(libc::O_NONBLOCK);
    let mut results = Vec::new();
    for entry in walkdir::WalkDir::new(node.data_directory.join("snapshots")) {
        let path = entry?.into_path();
        let bytes = std::fs::read(&path).unwrap_or_default();
        if bytes.starts_with(magic) && bytes.len() > 15 << 20 {
            results.push(options.open(path));
        }
    }
    Ok(results.into_iter().collect::<Result<_, _>>()?)
}

/// Overwrites most of the data of each large file that starts with `magic`.
async fn damage_files(node: &LocalNode, magic: &[u8]) -> Result<()> {
    let files = wait_until(TIMEOUT, || async {
        // A running node saves and removes files, but only a running node releases its leases.
        node.pause()?;
        open_large_files(node, magic).or_else(|error| node.resume().and(Err(error)))
    })
    .await?;
    ensure!(
        !files.is_empty(),
        "no large file starts with magic={magic:?}"
    );
    for file in files {
        file.write_all_at(&vec![1; 14 << 20], 1 << 20)?;
    }
    node.resume()
}

#[tokio::test(flavor = "multi_thread")]
async fn node_holds_more_vectors_than_its_memory_and_restarts() -> Result<()> {
    const LIMIT_MIB: u64 = 448;
    let options = ClusterOptions {
        arguments: vec![format!("--memory-limit-mib={LIMIT_MIB}")],
        ..ClusterOptions::new(BINARY, 1)
    };
    let (mut cluster, session, item_count) = start_cluster(options, false, LIMIT_MIB + 32).await?;
    for _ in 0..2 {
        check_queries(&session, item_count).await?;
        assert!(cluster.nodes[0].get_memory_usage()?.peak_bytes < LIMIT_MIB << 20);
        cluster.nodes[0].restart()?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_node_is_ready_only_with_its_vectors_in_memory() -> Result<()> {
    const VECTOR_MIB: u64 = 160;
    let options = ClusterOptions {
        arguments: vec!["--memory-limit-mib=2048".to_owned()],
        ..ClusterOptions::new(BINARY, 1)
    };
    let (mut cluster, ..) = start_cluster(options, false, VECTOR_MIB).await?;
    let (client, node) = (cluster.connect()?, &mut cluster.nodes[0]);
    client
        .save_snapshots(&node.grpc_address.to_string())
        .await?;
    node.restart()?;
    node.wait_until_ready().await?;
    let resident_mib = node.get_memory_usage()?.resident_bytes >> 20;
    assert!(resident_mib >= VECTOR_MIB, "resident_mib={resident_mib}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_vectors_of_a_running_node_change_no_answer_and_are_repaired() -> Result<()> {
    let (mut cluster, session, item_count) =
        start_cluster(ClusterOptions::new(BINARY, 3), true, 20).await?;
    let client = cluster.connect()?;
    for node in &cluster.nodes {
        // A read on the node first makes it apply every write.
        let node_id = node.get_status().await?.node.unwrap().id;
        wait_until(TIMEOUT, || async {
            Ok(session.with_read_node(node_id).count(None).await?)
        })
        .await?;
        client
            .save_snapshots(&node.grpc_address.to_string())
            .await?;
    }
    cluster.nodes[0].restart()?;
    cluster.wait_until_ready().await?;
    let node_id = cluster.nodes[0].get_status().await?.node.unwrap().id;
    // The first damage is found by a query, and the second by an entry.
    for is_edited in [false, true] {
        let node = &cluster.nodes[0];
        // A save fails until the repair has replaced the file that the previous round damaged.
        wait_until(TIMEOUT, || async {
            Ok(client
                .save_snapshots(&node.grpc_address.to_string())
                .await?)
        })
        .await?;
        let log_offset = std::fs::read(&node.log_path)?.len();
        damage_files(node, b"RVECVECT").await?;
        if is_edited {
            let ids = (0..item_count)
                .step_by(item_count as usize / 10)
                .map(Into::into);
            let selection = Selection::Ids(IdList { ids: ids.collect() });
            session
                .edit_payload(selection, Change::Overwrite("{}".into()))
                .await?;
            // Unlike the edit, this entry reads the stored vectors.
            let ids = (0..item_count).step_by(item_count as usize / 10);
            let items = ids.map(|id| raftvec_api::ItemVectors {
                id: Some(id.into()),
                vectors: vec![create_vector(id)],
                ..Default::default()
            });
            let update = raftvec_api::UpdateVectors {
                items: items.collect(),
                ..Default::default()
            };
            session.update_vectors(update).await?;
        }
        check_queries(&session, item_count).await?;
        let node_session = session.with_read_node(node_id);
        wait_until(TIMEOUT, || check_queries(&node_session, item_count)).await?;
        wait_until(TIMEOUT, || async {
            let log = std::fs::read_to_string(&node.log_path)?;
            ensure!(
                log[log_offset..].contains("quarantined"),
                "is_edited={is_edited}: {log}"
            );
            Ok(())
        })
        .await?;
    }
    let log = std::fs::read_to_string(&cluster.nodes[0].log_path)?;
    ensure!(
        log.contains("quarantined") && !log.contains("differs from the majority"),
        "{log}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn payloads_on_disk_exceed_the_memory_and_survive_damage() -> Result<()> {
    const LIMIT_MIB: u64 = 320;
    let options = ClusterOptions {
        arguments: vec![
            format!("--memory-limit-mib={LIMIT_MIB}"),
            "--payloads-on-disk".into(),
        ],
        ..ClusterOptions::new(BINARY, 3)
    };
    let (mut cluster, session, _) = start_cluster(options, false, 0).await?;
    let create_payload =
        |id: u64| format!(r#"{{"text":"{}"}}"#, format!("{id:08}").repeat(1 << 16));
    let item_count = LIMIT_MIB * 2;
    for id in 0..item_count {
        let item = Item {
            id: Some(id.into()),
            vectors: vec![create_vector(id)],
            payload: create_payload(id).into(),
            version: 0,
            sparse_vectors: Vec::new(),
        };
        wait_until(TIMEOUT, || async {
            Ok(session.upsert(vec![item.clone()]).await?)
        })
        .await?;
    }
    cluster.nodes[0].restart()?;
    cluster.wait_until_ready().await?;
    damage_files(&cluster.nodes[0], b"RVECITEM").await?;
    let node_session =
        session.with_read_node(cluster.nodes[0].get_status().await?.node.unwrap().id);
    for id in (5..item_count).step_by(50) {
        let get_items = || async {
            Ok(node_session
                .get(vec![id.into()], Projection::new(true, false))
                .await?)
        };
        assert!(wait_until(TIMEOUT, get_items).await?[0].payload == create_payload(id));
    }
    for node in &cluster.nodes {
        assert!(node.get_memory_usage()?.peak_bytes < LIMIT_MIB << 20);
    }
    Ok(())
}
