//! The reads of one request share a collection, an admission rank and one view of each shard.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use raftvec_api::*;
use raftvec_client::{PinnedViews, Session, ViewScope};
use tokio::time::{Instant, sleep, sleep_until};

use crate::mock::*;

fn pin_views(session: &Session, scope: ViewScope) -> (Arc<PinnedViews>, Session) {
    let views = Arc::new(PinnedViews::new(scope, std::time::Instant::now()));
    (views.clone(), session.clone().with_pinned_views(views))
}

/// Only the first replica that is asked has a view at the position that it returns.
fn create_cluster() -> MockCluster {
    let mut cluster = MockCluster::new(1).with_tenants();
    cluster.get_view_position = |call| Some(LOG_INDEX + call.node_id);
    cluster.script_reads(|_| Ok(read_response::Result::Page(ItemPage::default())))
}

async fn read_item(session: &Session, tenant: &str) -> Result<Vec<Item>> {
    let session = session.with_tenant(tenant).with_linearizable_reads();
    session.get(build_ids([1]), Projection::default()).await
}

#[tokio::test(start_paused = true)]
async fn concurrent_reads_of_tenants_use_the_view_of_the_first() {
    let (cluster, session) = create_cluster().open_session();
    let scope = ViewScope {
        covers_all_tenants: true,
        ..ViewScope::default()
    };
    let (_, session) = pin_views(&session, scope);
    let tenants = Vec::from_iter((0..30).map(|index| format!("t{index}")));
    (try_join_all(tenants.iter().map(|name| read_item(&session, name))).await).unwrap();
    let reads = cluster.reads.lock();
    let first_pin = reads[0].request.view_pin.unwrap();
    assert!(first_pin.covers_all_tenants && first_pin.position.is_none());
    assert!(reads[0].request.tokens.is_empty());
    assert_eq!(reads.len(), tenants.len());
    for call in &reads[1..] {
        let position = call.request.view_pin.unwrap().position;
        assert_eq!(position, Some(LOG_INDEX + reads[0].node_id));
        assert_eq!(call.node_id, reads[0].node_id);
    }
}

#[tokio::test(start_paused = true)]
async fn views_of_one_tenant_serve_no_other() {
    let (_, session) = create_cluster().open_session();
    let (views, session) = pin_views(&session, ViewScope::default());
    read_item(&session, "acme").await.unwrap();
    assert!(read_item(&session, "globex").await.is_err() && views.is_lost());
}

#[tokio::test(start_paused = true)]
async fn view_on_a_silent_replica_is_reported_as_lost() {
    let (cluster, session) = create_cluster().open_session();
    let (views, session) = pin_views(&session, ViewScope::default());
    read_item(&session, "acme").await.unwrap();
    let node_id = cluster.reads.lock()[0].node_id;
    cluster.silent_node_ids.lock().push(node_id);
    let start_time = Instant::now();
    assert!(read_item(&session, "acme").await.is_err() && views.is_lost());
    assert!(start_time.elapsed() < Duration::from_millis(500));
}

#[tokio::test(start_paused = true)]
async fn view_is_renewed_until_the_request_ends() {
    let (cluster, session) = create_cluster().open_session();
    let start_time = std::time::Instant::now() - Duration::from_secs(5);
    let views = Arc::new(PinnedViews::new(ViewScope::default(), start_time));
    let session = session.with_pinned_views(views);
    read_item(&session, "acme").await.unwrap();
    let node_id = cluster.reads.lock()[0].node_id;
    for _ in 0..6 {
        cluster.reads.lock().clear();
        sleep(Duration::from_millis(400)).await;
        let reads = cluster.reads.lock();
        let renewal = reads.last().expect("no renewal within 400 ms");
        let pin = renewal.request.view_pin.unwrap();
        assert_eq!(renewal.node_id, node_id);
        assert_eq!(pin.position, Some(LOG_INDEX + node_id));
        assert_eq!(pin.retention_ms, 2_000);
    }
    drop(session);
    cluster.reads.lock().clear();
    sleep(Duration::from_secs(1)).await;
    assert!(cluster.reads.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn long_request_waits_for_a_paused_replica_with_the_view() {
    for (pause_s, is_lost) in [(1, false), (60, true)] {
        let (mut cluster, start_time) = (create_cluster(), Instant::now());
        let pause_time = start_time + Duration::from_secs(3);
        // Only node 1 answers the first read.
        let first_stall = start_time..start_time + Duration::from_secs(2);
        cluster.stalls =
            [first_stall.clone(), first_stall.clone(), first_stall].map(|stall| vec![stall]);
        cluster.stalls[0] = vec![pause_time..pause_time + Duration::from_secs(pause_s)];
        let (cluster, session) = cluster.open_session();
        let (views, session) = pin_views(&session, ViewScope::default());
        read_item(&session, "acme").await.unwrap();
        sleep_until(pause_time).await;
        let pins = Vec::from_iter(
            cluster
                .reads
                .lock()
                .iter()
                .map(|call| call.request.view_pin),
        );
        assert_eq!(pins.last().unwrap().unwrap().position, Some(LOG_INDEX + 1));
        assert_eq!(read_item(&session, "acme").await.is_err(), is_lost);
        assert_eq!(views.is_lost(), is_lost);
        assert!(pause_time.elapsed() < Duration::from_millis(2_100));
    }
}

#[tokio::test(start_paused = true)]
async fn slow_replica_with_the_view_is_awaited() {
    let (cluster, session) = create_cluster().open_session();
    let (_, session) = pin_views(&session, ViewScope::default());
    read_item(&session, "acme").await.unwrap();
    // Its reads wait, and it still answers pings.
    let node_id = cluster.reads.lock()[0].node_id;
    *cluster.busy_node.lock() = Some((node_id, Duration::from_secs(2)));
    read_item(&session, "acme").await.unwrap();
    assert!(
        cluster
            .reads
            .lock()
            .iter()
            .any(|call| call.request.is_hedge)
    );
}

#[tokio::test(start_paused = true)]
async fn nodes_that_pin_no_view_still_answer() {
    let mut cluster = create_cluster();
    cluster.get_view_position = |_| None;
    let (_, session) = pin_views(&cluster.open_session().1, ViewScope::default());
    for _ in 0..3 {
        read_item(&session, "acme").await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn later_answer_without_a_view_counts_only_during_an_upgrade() {
    for cluster_version in [CLUSTER_VERSION_4, CLUSTER_VERSION_5] {
        let mut cluster = create_cluster();
        cluster.topology.lock().cluster_version = cluster_version;
        cluster.get_view_position = |call| (call.index == 0).then_some(LOG_INDEX);
        let (_, session) = pin_views(&cluster.open_session().1, ViewScope::default());
        read_item(&session, "acme").await.unwrap();
        let result = read_item(&session, "acme").await;
        assert_eq!(result.is_ok(), cluster_version == CLUSTER_VERSION_4);
    }
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_request_have_one_admission_rank() {
    let (cluster, session) = create_cluster().open_session();
    let session = session.with_shared_admission_rank();
    for session in [&session, &session, &session.open_related_session("items")] {
        read_item(session, "acme").await.unwrap();
    }
    let reads = cluster.reads.lock();
    let ranks = HashSet::<_>::from_iter(reads.iter().map(|call| call.request.admission_rank));
    assert_eq!(ranks.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn request_does_not_continue_in_a_collection_of_the_same_name() {
    let stop_at_deletion = |index: usize, route: &ShardRoute| match &*route.collection_uuid {
        UUID if index > 0 => Err(Error::new(ErrorCode::StaleTopology, "no such replica")),
        _ => Ok(()),
    };
    let cluster =
        MockCluster::new(1).script_writes(move |call| stop_at_deletion(call.index, &call.route));
    let (cluster, session) = cluster.open_session();
    let pinned_session = session.clone().with_pinned_collection();
    pinned_session.delete(build_ids([1])).await.unwrap();
    cluster.topology.lock().collections[0].uuid = "second".into();
    cluster.topology.lock().version += 1;
    let error = pinned_session.delete(build_ids([2])).await.unwrap_err();
    assert!(
        error.message.contains("deleted during the request"),
        "{error}"
    );
    assert!(pinned_session.count(None).await.is_err());
    session.delete(build_ids([2])).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn tenant_is_refused_only_by_a_collection_that_the_catalog_confirms() {
    for (has_catalog, expected_code) in [
        (true, ErrorCode::InvalidArgument),
        (false, ErrorCode::Unavailable),
    ] {
        let mut cluster = MockCluster::new(1);
        cluster.has_catalog = has_catalog;
        let error = read_item(&cluster.open_session().1, "acme")
            .await
            .unwrap_err();
        assert_eq!(error.code(), expected_code);
    }
}
