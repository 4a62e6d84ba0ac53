//! `force-rejoin` shortens a log, and affects only the writes in the lost entries.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use raftvec_api::*;
use raftvec_client::Session;
use raftvec_harness::wait_until;

use crate::fixture::*;

/// Continues from node 0, which is stopped, while the other two nodes lose their disks.
async fn override_from_first_node(fixture: &mut Fixture, shard_count: usize) {
    for node in &mut fixture.cluster.nodes[1..] {
        node.kill().unwrap();
        node.wipe_disk().unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    let force_rejoin = || async {
        // An override has no effect on a replica that has not finished its first poll.
        for node in &fixture.cluster.nodes[1..] {
            let status = node.get_status().await?;
            let replicas = status.replicas.iter().chain(&status.catalog_replica);
            let has_polled = |replica: &&ReplicaStatus| {
                replica.phase == "serving" || !replica.waiting_for.is_empty()
            };
            ensure!(
                replicas.filter(has_polled).count() == shard_count + 1,
                "{status:?}"
            );
        }
        for collection in ["", COLLECTION] {
            let request = ForceRejoinRequest {
                collection: collection.into(),
                accept_data_loss: true,
                ..ForceRejoinRequest::default()
            };
            fixture.cluster.connect()?.force_rejoin(request).await?;
        }
        let status = fixture.cluster.connect()?.get_cluster_status().await?;
        ensure!(status.outages.is_empty(), "{:?}", status.outages);
        Ok(())
    };
    wait_until(TIMEOUT, force_rejoin).await.unwrap();
    fixture.cluster.wait_until_ready().await.unwrap();
}

/// Upserts the only item, and reads its version in the fixture's session.
async fn upsert_item(fixture: &Fixture, revision: u64) -> u64 {
    let items = build_items(0..1, revision, &["v1"]);
    fixture.session.upsert(items).await.unwrap();
    list_items(&fixture.session).await.unwrap()[0].version
}

#[tokio::test]
async fn session_continues_with_greater_item_versions_after_an_override() {
    let mut fixture = Fixture::start(build_spec(1)).await;
    upsert_item(&fixture, 0).await;
    let check_item = || async {
        ensure!(fixture.get_replica_status(0).await.item_count == 1);
        Ok(())
    };
    wait_until(TIMEOUT, check_item).await.unwrap();
    fixture.cluster.nodes[0].kill().unwrap();
    let mut lost_version = 0;
    for revision in 1..50 {
        lost_version = upsert_item(&fixture, revision).await;
    }
    override_from_first_node(&mut fixture, 1).await;
    let new_session = fixture.open_new_session().with_timeout(SHORT_TIMEOUT);
    assert_eq!(retry_until_ok(|| new_session.count(None)).await, 1);
    let new_version = upsert_item(&fixture, 50).await;
    assert!(
        new_version > lost_version,
        "{new_version} <= {lost_version}"
    );

    fixture.trim_logs().await;
    fixture.restart_cluster().await;
    assert!(upsert_item(&fixture, 51).await > new_version);
}

#[tokio::test]
async fn replica_that_missed_an_override_refuses_a_later_token() {
    check_token_after_missed_override("").await;
}

#[tokio::test]
async fn replica_that_missed_an_override_refuses_the_token_of_a_tenant_that_moved_later() {
    check_token_after_missed_override("acme").await;
}

/// The disks from before the override stand for a replica that is cut off during it. A `tenant` with
/// a name leaves its home shard after the override.
async fn check_token_after_missed_override(tenant: &str) {
    let shard_count = if tenant.is_empty() { 1 } else { 2 };
    let home_shard = sharding::get_home_shard(tenant, shard_count);
    let spec = CollectionSpec {
        multi_tenant: !tenant.is_empty(),
        ..build_spec(shard_count)
    };
    let mut fixture = Fixture::start(spec).await;
    fixture.session = fixture.session.with_tenant(tenant);
    upsert_item(&fixture, 0).await;
    fixture.cluster.nodes[0].kill().unwrap();
    for revision in 1..50 {
        upsert_item(&fixture, revision).await;
    }
    let lost_token = fixture.session.get_token().unwrap();
    let mut old_disks = Vec::new();
    for node in &mut fixture.cluster.nodes {
        node.kill().unwrap();
        old_disks.push(node.copy_disk().unwrap());
    }
    override_from_first_node(&mut fixture, shard_count as usize).await;
    let mover = fixture.open_new_session().with_tenant(tenant);
    if !tenant.is_empty() {
        let finish_move = || async {
            let tenant_move = mover.move_tenant(vec![1 - home_shard]).await?;
            ensure!(tenant_move.state() == TenantMoveState::Finished);
            Ok(())
        };
        wait_until(TIMEOUT, finish_move).await.unwrap();
    }
    // Once its router knows the layout, a new session hears only from the tenant's new shard.
    let client = fixture.cluster.connect().unwrap();
    let open_session = || client.open_session(COLLECTION).with_tenant(tenant);
    let (reader, writer) = (open_session(), open_session());
    retry_until_ok(|| reader.count(None)).await;
    retry_until_ok(|| writer.delete(build_ids([0]))).await;
    let later_token = writer.get_token().unwrap();
    assert!(later_token.positions[&home_shard] < lost_token.positions[&home_shard]);

    for (node, disk) in fixture.cluster.nodes.iter_mut().zip(&old_disks) {
        node.kill().unwrap();
        node.restore_disk(disk).unwrap();
        node.simulate_reboot().unwrap();
    }
    fixture.start_stopped_nodes().await;
    let (client, node_id) = (
        fixture.cluster.connect().unwrap(),
        fixture.get_node_id(2).await,
    );
    let [earlier_reader, later_reader] = [lost_token, later_token].map(|token| {
        let session = client.open_session(COLLECTION).with_read_node(node_id);
        session.merge_token(&token);
        session
            .with_tenant(tenant)
            .with_max_staleness(Duration::from_hours(1))
    });
    assert_eq!(retry_until_ok(|| earlier_reader.count(None)).await, 1);
    for node in &mut fixture.cluster.nodes[..2] {
        node.kill().unwrap();
    }
    assert_eq!(retry_until_ok(|| earlier_reader.count(None)).await, 1);
    let result = later_reader.with_timeout(SHORT_TIMEOUT).count(None).await;
    assert_error(result, ErrorCode::Unavailable);
}

#[tokio::test]
async fn router_discards_the_layouts_that_an_override_has_lost() {
    let spec = CollectionSpec {
        multi_tenant: true,
        ..build_spec(2)
    };
    let mut fixture = Fixture::start(spec).await;
    let upsert_ids = async |session: &Session, ids: Range<u64>| {
        retry_until_ok(|| session.upsert(build_items(ids.clone(), 0, &["v1"]))).await;
    };
    let tenants = ["kept", "declared", "moved"];
    let sessions = tenants.map(|tenant| fixture.session.with_tenant(tenant));
    let [kept, declared, moved] = &sessions;
    retry_until_ok(|| kept.declare_tenant_shards(2)).await;
    upsert_ids(kept, 0..8).await;
    let check_items = || async {
        let replicas = fixture.cluster.nodes[0].get_status().await?.replicas;
        ensure!(
            replicas
                .iter()
                .filter(|replica| replica.item_count > 0)
                .count()
                == 2
        );
        Ok(())
    };
    wait_until(TIMEOUT, check_items).await.unwrap();
    fixture.cluster.nodes[0].kill().unwrap();

    retry_until_ok(|| declared.declare_tenant_shards(2)).await;
    upsert_ids(moved, 0..1).await;
    let finish_move = || async {
        ensure!(moved.move_tenant(vec![0, 1]).await?.state() == TenantMoveState::Finished);
        Ok(())
    };
    wait_until(TIMEOUT, finish_move).await.unwrap();
    upsert_ids(moved, 0..1).await;

    override_from_first_node(&mut fixture, 2).await;
    for (tenant, session) in tenants.into_iter().zip(&sessions) {
        upsert_ids(session, 0..16).await;
        let new_session = fixture.open_new_session().with_tenant(tenant);
        let items = retry_until_ok(|| list_items(&new_session)).await;
        assert_eq!(list_ids(&items), Vec::from_iter(0..16), "{tenant}");
    }
}

/// Stops node 0 once it has applied all entries of the only shard.
async fn stop_first_node_after_catch_up(fixture: &mut Fixture) {
    let check_positions = || async {
        let first_index = fixture.get_replica_status(0).await.applied_index;
        for node_index in 1..3 {
            ensure!(fixture.get_replica_status(node_index).await.applied_index == first_index);
        }
        Ok(())
    };
    wait_until(TIMEOUT, check_positions).await.unwrap();
    fixture.cluster.nodes[0].kill().unwrap();
}

#[tokio::test]
async fn override_of_the_only_shard_ends_markers_and_cached_layouts() {
    let spec = CollectionSpec {
        multi_tenant: true,
        ..build_spec(1)
    };
    let mut fixture = Fixture::start(spec).await;
    let [marked, declared] = ["marked", "declared"].map(|name| fixture.session.with_tenant(name));
    let write_marked_item = |mode: UpsertMode| {
        let mut items = build_items(7..8, 0, &["v1"]);
        items[0].version = 12_345;
        let upsert = ConditionalUpsert {
            items,
            mode: mode.into(),
            ..ConditionalUpsert::default()
        };
        marked.write(write_request::Operation::ConditionalUpsert(upsert), None)
    };
    retry_until_ok(|| marked.upsert(build_items(0..1, 0, &["v1"]))).await;
    write_marked_item(UpsertMode::MarkAbsent).await.unwrap();
    stop_first_node_after_catch_up(&mut fixture).await;

    // The lost declaration gets a greater log index than its repetition.
    for _ in 0..50 {
        retry_until_ok(|| marked.delete(build_ids([7]))).await;
    }
    retry_until_ok(|| declared.declare_tenant_shards(1)).await;
    retry_until_ok(|| declared.upsert(build_items(0..1, 0, &["v1"]))).await;
    override_from_first_node(&mut fixture, 1).await;

    let new_session = fixture.open_new_session().with_tenant("declared");
    retry_until_ok(|| new_session.declare_tenant_shards(1)).await;
    let result = write_marked_item(UpsertMode::InsertMarked).await;
    assert_error(result, ErrorCode::FailedPrecondition);
    assert_eq!(list_ids(&list_items(&marked).await.unwrap()), [0]);
    retry_until_ok(|| declared.upsert(build_items(1..2, 0, &["v1"]))).await;
}
