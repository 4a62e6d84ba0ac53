//! HTTP reads without a token, of tenants that move.

use std::collections::BTreeMap;
use std::time::Duration;

use raftvec_api::generation_change::Kind;
use raftvec_api::sharding::{get_home_shard, get_item_shard};
use raftvec_api::{CollectionSpec, GenerationSpec, Item, Metric, Vector};
use raftvec_client::{Client, GrpcConfig, Session};
use raftvec_faults::Step::{AwaitRecovery, Heal, Inject, Wait};
use raftvec_faults::{
    Fault, FaultCluster, FaultKind, HttpRead, HttpReader, LIVENESS_TIMEOUT, WorkloadOptions,
    run_plan,
};
use raftvec_harness::{build_http_client, wait_until};

use crate::fixture::Fixture;

#[tokio::test(flavor = "multi_thread")]
async fn http_reads_during_moves_break_no_promise_under_faults() {
    let fixture = Fixture::create(4).await;
    let wait = Wait(Duration::from_secs(2));
    let faults = [FaultKind::BlockInbound, FaultKind::Pause, FaultKind::Kill];
    let rounds = faults.into_iter().enumerate().map(|(node_index, kind)| {
        let fault = Fault::new(kind, node_index);
        [wait, Inject(fault), wait, Heal(fault), AwaitRecovery]
    });
    let options = WorkloadOptions {
        has_moves: true,
        has_http_reads: true,
        ..1.into()
    };
    let plan = Vec::from_iter(rounds.flatten());
    let report = run_plan(&fixture.config, options, &plan).await.unwrap();
    assert!(report.valid, "{report}");
    for name in ["http_reads", "tenant_moves"] {
        assert!(report.verdict.statistics.counts[name] > 0, "{report}");
    }
}

fn build_generation(name: &str) -> GenerationSpec {
    GenerationSpec {
        name: name.into(),
        dimension: 2,
        metric: Metric::Euclidean.into(),
        ..GenerationSpec::default()
    }
}

fn build_item(id: u64) -> Item {
    Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("required", &[id as f32, 0.0])],
        payload: format!(r#"{{"bucket":{}}}"#, id % 16).into(),
        version: 0,
        sparse_vectors: Vec::new(),
    }
}

async fn split_tenant(session: &Session) -> anyhow::Result<()> {
    wait_until(LIVENESS_TIMEOUT, || async {
        let tenant_move = session.move_tenant(vec![0, 1]).await?;
        anyhow::ensure!(!tenant_move.is_running(), "{tenant_move}");
        Ok(())
    })
    .await
}

/// Splits a tenant, and deletes an item on each shard without node 0. Describes the first read
/// through that node that the checker rejects.
async fn find_stale_read(mutation: &str) -> anyhow::Result<Option<String>> {
    let mut fixture = Fixture::create(3).await;
    fixture.config.environment = vec![("RAFTVEC_MUTATION".to_owned(), mutation.to_owned())];
    let mut cluster = FaultCluster::start(&fixture.config).await?;
    let spec = CollectionSpec {
        name: "passages".into(),
        shard_count: 2,
        multi_tenant: true,
        generations: vec![build_generation("required")],
        ..CollectionSpec::default()
    };
    cluster.get_client().create_collection(spec).await?;
    let session = cluster.get_client().open_session("passages");
    let session = session.with_timeout(LIVENESS_TIMEOUT);
    let addition = Kind::Add(build_generation("optional"));
    session.change_generation(addition).await?;
    let session = session.with_tenant("acme");
    let mut items = BTreeMap::from_iter((0..32).map(|id| (id, build_item(id))));
    session.upsert(items.values().cloned().collect()).await?;
    split_tenant(&session).await?;

    let node = cluster.get_node_status(0).await?.node.unwrap_or_default();
    let node_session = Client::new([node.grpc_address], GrpcConfig::default())?
        .open_session("passages")
        .with_tenant("acme")
        .with_read_node(node.id);
    wait_until(LIVENESS_TIMEOUT, || async {
        Ok(node_session.count(None).await?)
    })
    .await?;
    let isolation = Fault::new(FaultKind::Isolate, 0);
    cluster.inject_fault(isolation).await?;
    let find_id = |items: &BTreeMap<u64, Item>, shard_index| {
        let mut ids = items.keys().copied();
        ids.find(|&id| get_item_shard(&id.into(), &[0, 1]) == shard_index)
            .unwrap()
    };
    for shard_index in [0, 1] {
        let id = find_id(&items, shard_index);
        session.delete(vec![id.into()]).await?;
        items.remove(&id);
    }
    // The node can now forward reads, but its replicas stay behind.
    let lag = Fault::new(FaultKind::BlockInbound, 0);
    cluster.inject_fault(lag).await?;
    cluster.heal_fault(isolation)?;

    let reader = HttpReader {
        client: &build_http_client()?,
        address: &node.http_address,
        collection: "passages",
        tenant: "acme",
        other_tenant: "absent",
        timeout: LIVENESS_TIMEOUT,
    };
    // The answer of the added shard has an old position of the home shard.
    let id = find_id(&items, 1 - get_home_shard("acme", 2));
    // The router prefers its own replica until a linearizable read has stalled there.
    for read in std::iter::repeat_n(HttpRead::QueryById, 8).chain(HttpRead::ALL) {
        let result = wait_until(LIVENESS_TIMEOUT, || async {
            let result = reader.check_read(read, id, &items).await;
            anyhow::ensure!(result != Ok(false), "{read:?} was not answered");
            Ok(result)
        });
        if let Err(message) = result.await? {
            return Ok(Some(message));
        }
    }
    Ok(None)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_http_read_of_a_split_tenant_is_current_on_a_lagging_node() {
    assert_eq!(find_stale_read("").await.unwrap(), None);
}

#[cfg(debug_assertions)]
#[tokio::test(flavor = "multi_thread")]
async fn http_read_that_reuses_a_response_token_is_caught() {
    let message = find_stale_read("ReuseResponseToken").await.unwrap();
    assert!(message.expect("a read is stale").starts_with("QueryById"));
}
