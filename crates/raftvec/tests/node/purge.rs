//! Searches the nodes' disks for the text of deleted data.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_api::{
    CollectionSpec, DrainNodeRequest, Filter, GenerationSpec, Item, PayloadFieldType,
    RemoveNodeRequest, Vector,
};
use raftvec_client::{Client, Session};
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};

use crate::{BINARY, run_command};

const TIMEOUT: Duration = Duration::from_mins(5);
const DELETED_TEXT: &str = "confidential";
const KEPT_TEXT: &str = "retained";

struct Fixture {
    cluster: LocalCluster,
    client: Client,
}

impl Fixture {
    async fn start(arguments: &[&str]) -> Result<Self> {
        let cluster = LocalCluster::start(ClusterOptions {
            arguments: Vec::from_iter(arguments.iter().map(ToString::to_string)),
            ..ClusterOptions::new(BINARY, 3)
        })
        .await?;
        let client = cluster.connect()?;
        Ok(Self { cluster, client })
    }

    /// Returns a session of the tenant `kept`.
    async fn create_collection(&self, name: &str) -> Result<Session> {
        let spec = CollectionSpec {
            name: name.into(),
            multi_tenant: true,
            generations: vec![GenerationSpec {
                dimension: 4,
                ..GenerationSpec::default()
            }],
            ..CollectionSpec::default()
        };
        self.client.create_collection(spec).await?;
        let session = self.client.open_session(name).with_timeout(TIMEOUT);
        (session.create_payload_index("text", PayloadFieldType::Keyword)).await?;
        Ok(session.with_tenant("kept"))
    }

    /// Saves snapshots until every node has `text` in a payload index, besides the segments.
    async fn save_payload_indexes(&self, text: &str) -> Result<()> {
        for node in &self.cluster.nodes {
            wait_until(TIMEOUT, || async {
                (self.client.save_snapshots(&node.grpc_address.to_string())).await?;
                let files = read_files_with_text(&node.data_directory.join("snapshots"), text);
                ensure!(files.iter().any(|bytes| !bytes.starts_with(b"RVECITEM")));
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    fn count_nodes_with_text(&self, text: &str) -> usize {
        let nodes = self.cluster.nodes.iter();
        nodes
            .filter(|node| has_text(&node.data_directory, text))
            .count()
    }

    async fn run_command(&self, command: &str) -> Result<String> {
        let address = self.cluster.nodes[0].http_address;
        run_command(&format!("{command} --url http://{address}")).await
    }

    async fn wait_for_status(&self, expected_text: &str) -> Result<()> {
        wait_until(TIMEOUT, || async {
            let status = self.run_command("cluster status").await?;
            ensure!(status.contains(expected_text), "{status}");
            Ok(())
        })
        .await
    }
}

fn read_files_with_text(directory: &Path, text: &str) -> Vec<Vec<u8>> {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    let files = entries.flat_map(|entry| std::fs::read(entry.path()));
    Vec::from_iter(files.filter(|bytes| String::from_utf8_lossy(bytes).contains(text)))
}

fn has_text(directory: &Path, text: &str) -> bool {
    !read_files_with_text(directory, text).is_empty()
}

async fn upsert_text(session: &Session, ids: Range<u64>, text: &str) -> Result<()> {
    let items = ids.map(|id| Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0, id as f32, 2.0, 3.0])],
        payload: format!(r#"{{"text":"{text} {id}"}}"#).into(),
        version: 0,
        sparse_vectors: Vec::new(),
    });
    session.upsert(items.collect()).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_tenant_leaves_every_disk_later_backups_and_new_nodes() -> Result<()> {
    let mut fixture = Fixture::start(&[]).await?;
    let kept = fixture.create_collection("passages").await?;
    let deleted = kept.with_tenant("deleted");
    upsert_text(&kept, 0..1_000, KEPT_TEXT).await?;
    upsert_text(&deleted, 0..50, DELETED_TEXT).await?;
    upsert_text(&kept, 1_000..2_000, KEPT_TEXT).await?;
    fixture.save_payload_indexes(DELETED_TEXT).await?;

    fixture.cluster.nodes[2].kill()?;
    deleted.delete_tenant().await?;
    fixture.wait_for_status("the node is unreachable").await?;
    fixture.cluster.nodes[2].start()?;
    fixture.wait_for_status("Purge: complete").await?;
    assert_eq!(fixture.count_nodes_with_text(DELETED_TEXT), 0);
    assert_eq!(fixture.count_nodes_with_text(KEPT_TEXT), 3);

    let backup = tempfile::tempdir()?;
    let command = format!("backup passages {}", backup.path().display());
    fixture.run_command(&command).await?;
    assert!(has_text(backup.path(), KEPT_TEXT) && !has_text(backup.path(), DELETED_TEXT));

    upsert_text(&kept, 2_000..2_001, KEPT_TEXT).await?;
    fixture.cluster.add_node()?.start()?;
    let name = fixture.cluster.nodes[1].name.clone();
    wait_until(TIMEOUT, || async {
        let (name, cancel) = (name.clone(), false);
        let response = fixture
            .client
            .drain_node(DrainNodeRequest { name, cancel })
            .await?;
        ensure!(response.remaining_replica_count == 0);
        Ok(())
    })
    .await?;
    fixture
        .client
        .remove_node(RemoveNodeRequest { name })
        .await?;
    assert!(!has_text(
        &fixture.cluster.nodes[1].data_directory,
        KEPT_TEXT
    ));
    assert!(has_text(
        &fixture.cluster.nodes[3].data_directory,
        KEPT_TEXT
    ));
    assert_eq!(fixture.count_nodes_with_text(DELETED_TEXT), 0);

    for index in [0, 2, 3] {
        fixture.cluster.nodes[index].restart()?;
    }
    let filter = Filter::match_any("text", [format!("{KEPT_TEXT} 1500")]);
    assert_eq!(kept.count(Some(filter)).await?, 1);
    assert_eq!(kept.count(None).await?, 2_001);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_items_and_collections_leave_every_disk_of_an_idle_cluster() -> Result<()> {
    let fixture = Fixture::start(&["--purge-interval-s=1"]).await?;
    let session = fixture.create_collection("passages").await?;
    upsert_text(&session, 0..2, DELETED_TEXT).await?;
    upsert_text(&session, 2..1_000, KEPT_TEXT).await?;
    fixture.save_payload_indexes(DELETED_TEXT).await?;
    session.delete(vec![0.into()]).await?;
    upsert_text(&session, 1..2, KEPT_TEXT).await?;
    wait_until(TIMEOUT, || async {
        ensure!(fixture.count_nodes_with_text(DELETED_TEXT) == 0);
        Ok(())
    })
    .await?;

    let other_session = fixture.create_collection("other").await?;
    upsert_text(&other_session, 0..10, DELETED_TEXT).await?;
    fixture.client.delete_collection("other").await?;
    fixture.wait_for_status("Purge: complete").await?;
    assert_eq!(fixture.count_nodes_with_text(DELETED_TEXT), 0);
    assert_eq!(session.count(None).await?, 999);
    Ok(())
}
