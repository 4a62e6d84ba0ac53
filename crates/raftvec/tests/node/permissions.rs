//! API keys over gRPC. tests/test_api_keys.py covers every HTTP route.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_api::data_client::DataClient;
use raftvec_api::generation_change::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use raftvec_client::{Client, GrpcConfig, Session, build_channel};
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use tempfile::NamedTempFile;

use crate::BINARY;

const TIMEOUT: Duration = Duration::from_mins(2);
const KEYS: &str = r#"
admin   {"role": "admin"}
writer  {"role": "read-write"}
reader  {"role": "read-only"}
limited {"role": "read-only", "max_requests_per_s": 2}
key-a   {"role": "admin", "tenants": ["a"]}
key-b   {"role": "read-write", "tenants": ["b"]}
"#;

struct Fixture {
    cluster: LocalCluster,
    key_file: NamedTempFile,
}

impl Fixture {
    /// Starts a cluster with the collection `c`, whose tenants share one shard.
    async fn start() -> Result<Self> {
        let key_file = NamedTempFile::new()?;
        fs::write(&key_file, KEYS)?;
        let mut cluster = LocalCluster::create(ClusterOptions {
            arguments: vec![format!("--api-key-file={}", key_file.path().display())],
            ..ClusterOptions::new(BINARY, 3)
        })?;
        cluster.start_nodes()?;
        let fixture = Self { cluster, key_file };
        let admin = fixture.connect("admin")?;
        wait_until(TIMEOUT, || async { Ok(admin.init_cluster().await?) }).await?;
        fixture.cluster.wait_until_ready().await?;
        let spec = CollectionSpec {
            name: "c".to_owned(),
            multi_tenant: true,
            generations: vec![GenerationSpec {
                dimension: 1,
                ..Default::default()
            }],
            ..Default::default()
        };
        admin.create_collection(spec).await?;
        Ok(fixture)
    }

    fn connect(&self, key: &str) -> Result<Client> {
        let config = GrpcConfig {
            api_key: Some(key.to_owned()),
            ..GrpcConfig::default()
        };
        Ok(Client::new(self.cluster.list_grpc_addresses(), config)?)
    }

    fn open_session(&self, key: &str, tenant: &str) -> Result<Session> {
        let session = self.connect(key)?.open_session("c");
        Ok(session.with_tenant(tenant).with_timeout(TIMEOUT))
    }
}

fn build_upsert() -> Operation {
    let item = Item {
        id: Some(1.into()),
        vectors: vec![Vector::new("", &[1.0])],
        ..Item::default()
    };
    Operation::Upsert(Upsert { items: vec![item] })
}

fn build_request<T>(key: &str, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request
        .metadata_mut()
        .insert(API_KEY_HEADER, key.parse().unwrap());
    request
}

fn build_count(tenant: &str, route: Option<ShardRoute>) -> ReadRequest {
    ReadRequest {
        target: Some(Target {
            collection: "c".to_owned(),
            tenant: tenant.to_owned(),
            route,
        }),
        operation: Some(read_request::Operation::Count(Count::default())),
        ..ReadRequest::default()
    }
}

#[track_caller]
fn assert_denied<T>(result: Result<T, impl Into<Error>>) {
    let code = result.err().map(|error| error.into().code());
    assert_eq!(code, Some(ErrorCode::PermissionDenied));
}

#[tokio::test(flavor = "multi_thread")]
async fn client_is_limited_to_the_role_and_tenants_of_its_key() -> Result<()> {
    let fixture = Fixture::start().await?;
    fixture
        .open_session("key-b", "b")?
        .write(build_upsert(), None)
        .await?;
    let reader = fixture.open_session("reader", "b")?;
    assert_denied(reader.delete_tenant().await);
    for tenant in ["b", ""] {
        let session = fixture.open_session("key-a", tenant)?;
        assert_denied(session.describe(Describe { list_tenants: true }).await);
        assert_denied(
            session
                .change_generation(Kind::Deactivate(String::new()))
                .await,
        );
    }
    assert_denied(fixture.open_session("key-a", "b")?.delete_tenant().await);

    let address = &fixture.cluster.list_grpc_addresses()[0];
    for key in ["writer", "key-a"] {
        let client = fixture.connect(key)?;
        let spec = client.get_topology().await?.collections[0].spec.clone();
        assert_denied(client.create_collection(spec.unwrap()).await);
        assert_denied(client.delete_collection("c").await);
        assert_denied(client.init_cluster().await);
        assert_denied(client.save_snapshots(address).await);
        assert_denied(client.drain_node(Default::default()).await);
        assert_denied(client.configure_placement(Default::default()).await);
        assert_denied(client.remove_node(Default::default()).await);
        assert_denied(client.recover_cluster(Default::default()).await);
        assert_denied(client.force_rejoin(Default::default()).await);
    }
    assert_denied(fixture.connect("key-a")?.get_cluster_status().await);
    assert_denied(fixture.connect("key-a")?.get_node_status(address).await);
    fixture.connect("reader")?.get_cluster_status().await?;
    assert_eq!(reader.count(None).await, Ok(1));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn unary_calls_are_checked_with_and_without_a_route() -> Result<()> {
    let fixture = Fixture::start().await?;
    let topology = fixture.connect("admin")?.refresh_topology().await?;
    let route = ShardRoute::new(&topology.collections[0].uuid, 0);
    let address = &fixture.cluster.list_grpc_addresses()[0];
    let mut client = DataClient::new(build_channel(address, None, None)?);
    for route in [None, Some(route)] {
        for tenant in ["b", ""] {
            let read = build_count(tenant, route.clone());
            let write = WriteRequest {
                target: read.target.clone(),
                write_id: None,
                operation: Some(build_upsert()),
                timeout_ms: None,
            };
            assert_denied(client.read(build_request("key-a", read)).await);
            assert_denied(client.write(build_request("key-a", write)).await);
        }
    }
    let error = wait_until(TIMEOUT, || async {
        let result = client
            .clone()
            .read(build_request("limited", build_count("a", None)))
            .await;
        ensure!(result.is_err(), "the rate limit refused nothing");
        Ok(Error::from(result.unwrap_err()))
    })
    .await?;
    assert!(error.message.contains("max_requests_per_s of 2"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn write_id_deduplicates_only_within_a_tenant() -> Result<()> {
    let fixture = Fixture::start().await?;
    let write_id = Some(WriteId {
        client_id: vec![7; 16].into(),
        sequence: 1,
        ..WriteId::default()
    });
    for (key, tenant) in [
        ("key-a", "a"),
        ("key-b", "b"),
        ("writer", "c"),
        ("writer", "d"),
    ] {
        let session = fixture.open_session(key, tenant)?;
        session.write(build_upsert(), write_id.clone()).await?;
        assert_eq!(session.delete_tenant().await?.affected_count, 1, "{key}");
        session.write(build_upsert(), write_id.clone()).await?;
        let admin_session = fixture.open_session("admin", tenant)?;
        admin_session
            .write(build_upsert(), write_id.clone())
            .await?;
        // The retry's token is that of the first attempt, which precedes the deletion.
        let linearizable_session = admin_session.with_linearizable_reads();
        assert_eq!(linearizable_session.count(None).await, Ok(0), "{key}");
        assert_eq!(session.count(None).await, Ok(0), "{key}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_applies_to_a_connected_client() -> Result<()> {
    let fixture = Fixture::start().await?;
    let node_id = fixture.connect("admin")?.get_topology().await?.nodes[0].id;
    let session = fixture.open_session("reader", "a")?.with_read_node(node_id);
    wait_until(TIMEOUT, || async { Ok(session.count(None).await?) }).await?;
    fs::write(&fixture.key_file, KEYS.replace("reader", "#reader"))?;
    wait_until(TIMEOUT, || async {
        let result = session.count(None).await.map_err(|error| error.code());
        ensure!(result == Err(ErrorCode::Unauthenticated), "{result:?}");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn term_statistics_have_only_the_tenant_of_the_key() -> Result<()> {
    let fixture = Fixture::start().await?;
    let admin = fixture.connect("admin")?;
    let mut spec = admin.get_topology().await?.collections[0]
        .spec
        .clone()
        .unwrap();
    spec.name = "sparse".into();
    spec.sparse_fields = vec![SparseFieldSpec {
        name: "text".into(),
        modifier: SparseModifier::Idf.into(),
        ..SparseFieldSpec::default()
    }];
    admin.create_collection(spec).await?;
    let vector = SparseVector::new("text", vec![7], vec![1.0]);
    for (tenant, item_count) in [("a", 2), ("b", 5)] {
        let items = (0..item_count).map(|id| Item {
            id: Some(id.into()),
            vectors: vec![Vector::new("", &[1.0])],
            sparse_vectors: vec![vector.clone()],
            ..Item::default()
        });
        let session = admin.open_session("sparse").with_timeout(TIMEOUT);
        session.with_tenant(tenant).upsert(items.collect()).await?;
    }
    let query = Query {
        sparse_vector: Some(vector.into()),
        only_statistics: true,
        ..Query::default()
    };
    let session = fixture
        .connect("key-a")?
        .open_session("sparse")
        .with_timeout(TIMEOUT);
    assert_denied(session.with_tenant("b").query(query.clone()).await);
    let statistics = session
        .with_tenant("a")
        .query(query)
        .await?
        .statistics
        .unwrap();
    assert_eq!(
        (statistics.item_count, statistics.document_frequencies),
        (2, vec![2])
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn key_of_a_tenant_merges_it_only_after_its_deletion() -> Result<()> {
    let fixture = Fixture::start().await?;
    let (admin, session) = (
        fixture.connect("admin")?,
        fixture.open_session("admin", "b")?,
    );
    session.write(build_upsert(), None).await?;
    let request = AddShardsRequest {
        collection: "c".into(),
        shard_count: 3,
    };
    let collection = admin.add_shards(request).await?;
    let wait_for_shards = async |expected: &[u32]| {
        let check_layout = || async {
            let session = session.with_tenant("");
            let description = session.describe(Describe { list_tenants: true });
            let placement = description.await?.placements.remove(0);
            let is_finished = placement
                .tenant_move
                .is_some_and(|known| !known.is_running());
            let layout = placement.layout.unwrap_or_default();
            ensure!(
                is_finished && layout.shard_indexes == expected,
                "{layout:?}"
            );
            Ok(())
        };
        wait_until(TIMEOUT, check_layout).await
    };
    session.move_tenant(vec![1, 2]).await?;
    wait_for_shards(&[1, 2]).await?;

    let merge = WriteRequest {
        target: Some(Target {
            collection: "other".into(),
            tenant: "b".into(),
            route: Some(ShardRoute::new(collection.uuid, 0)),
        }),
        operation: Some(Operation::MergeDeletedTenant(MergeDeletedTenant {
            deleted_layout_version: Some(0),
        })),
        ..WriteRequest::default()
    };
    let send_merge = || async {
        let mut errors = Vec::new();
        for address in fixture.cluster.list_grpc_addresses() {
            let mut client = DataClient::new(build_channel(&address, None, None)?);
            match client.write(build_request("key-b", merge.clone())).await {
                Ok(_) => return Ok(()),
                Err(error) => errors.push(error),
            }
        }
        anyhow::bail!("{errors:?}")
    };
    wait_until(TIMEOUT, send_merge).await?;
    wait_for_shards(&[1, 2]).await?;

    let deletion = Operation::DeleteTenant(DeleteTenant {
        prevents_revival: true,
        ..DeleteTenant::default()
    });
    let own_session = fixture.open_session("key-b", "b")?;
    own_session.write(deletion, None).await?;
    let merge = Operation::MergeDeletedTenant(MergeDeletedTenant::default());
    own_session.write(merge, None).await?;
    wait_for_shards(&[0]).await
}
