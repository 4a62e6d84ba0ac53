//! After `force-rejoin`, a tenant is served from one copy or refused, and no copy is lost.

use std::time::Duration;

use anyhow::ensure;
use raftvec_api::generation_change::Kind::{Activate, Add, Deactivate, Drop};
use raftvec_api::sharding::{get_home_shard, get_item_shard};
use raftvec_api::*;
use raftvec_client::{Session, ShardCaller};
use raftvec_harness::{DiskCopy, wait_until};
use serde_json::Value;

use crate::fixture::*;

/// An override has no effect on a replica that has not finished its first poll.
const OVERRIDE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Starts three nodes with one single-replica shard each.
async fn start_fixture() -> Fixture {
    Fixture::start(CollectionSpec {
        multi_tenant: true,
        replication_factor: 1,
        ..build_spec(3)
    })
    .await
}

async fn find_node_index(fixture: &Fixture, shard_index: u32) -> usize {
    let mut node_index = None;
    for (index, node) in fixture.cluster.nodes.iter().enumerate() {
        let replicas = node.get_status().await.unwrap().replicas;
        assert_eq!(replicas.len(), 1);
        node_index = node_index.or((replicas[0].shard_index == shard_index).then_some(index));
    }
    node_index.unwrap()
}

/// Returns before the shard has recovered.
async fn override_shard(fixture: &Fixture, node_index: usize) {
    let client = fixture.cluster.connect().unwrap();
    let check_serving = || async {
        let status = fixture.cluster.nodes[node_index].get_status().await?;
        let is_serving = |replica: &ReplicaStatus| replica.phase == "serving";
        ensure!(status.replicas.iter().any(is_serving), "{status:?}");
        Ok(())
    };
    let force_rejoin = || async {
        let request = ForceRejoinRequest {
            collection: COLLECTION.into(),
            accept_data_loss: true,
            ..ForceRejoinRequest::default()
        };
        client.force_rejoin(request).await?;
        wait_until(OVERRIDE_RETRY_INTERVAL, check_serving).await
    };
    wait_until(TIMEOUT, force_rejoin).await.unwrap();
}

pub fn list_tenant_names(home_shard: u32) -> impl Iterator<Item = String> {
    let names = (0..).map(|number| format!("tenant{number}"));
    names.filter(move |name| get_home_shard(name, 3) == home_shard)
}

pub async fn run_command(fixture: &Fixture, arguments: &str) -> anyhow::Result<String> {
    let url = format!("--url=http://{}", fixture.cluster.nodes[0].http_address);
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_raftvec"));
    let output = command.args(arguments.split(' ')).arg(url).output().await?;
    ensure!(output.status.success(), String::from_utf8(output.stderr)?);
    Ok(String::from_utf8(output.stdout)?)
}

/// Returns the id and the item count of each copy of the only quarantined tenant.
pub async fn list_copies(fixture: &Fixture, collection: &str) -> Vec<(String, u64)> {
    let output = run_command(fixture, &format!("quarantine list {collection} --json")).await;
    let tenants: Vec<Value> = serde_json::from_str(&output.unwrap()).unwrap();
    assert_eq!(tenants.len(), 1, "{tenants:?}");
    Vec::from_iter(tenants[0]["copies"].as_array().unwrap().iter().map(|copy| {
        let id = copy["id"].as_str().unwrap().to_owned();
        (id, copy["item_count"].as_u64().unwrap())
    }))
}

pub async fn move_tenant(fixture: &Fixture, tenant: &str, shards: impl std::fmt::Display) {
    let command = format!("reshard move {COLLECTION} --tenant={tenant} --shards={shards}");
    run_command(fixture, &command).await.unwrap();
}

pub async fn copy_disk(fixture: &mut Fixture, shard_index: u32) -> (usize, Option<DiskCopy>) {
    let node_index = find_node_index(fixture, shard_index).await;
    let node = &mut fixture.cluster.nodes[node_index];
    node.kill().unwrap();
    let disk_copy = node.copy_disk().unwrap();
    fixture.start_stopped_nodes().await;
    (node_index, Some(disk_copy))
}

/// Gives a node its copied disk or an empty one, and waits until its shard has recovered.
pub async fn roll_back_shard(
    fixture: &mut Fixture,
    (node_index, disk_copy): (usize, Option<DiskCopy>),
) {
    let node = &mut fixture.cluster.nodes[node_index];
    node.kill().unwrap();
    match &disk_copy {
        Some(disk_copy) => node.restore_disk(disk_copy).unwrap(),
        None => node.wipe_disk().unwrap(),
    }
    node.start().unwrap();
    override_shard(fixture, node_index).await;
    fixture.cluster.wait_until_ready().await.unwrap();
    let session = fixture.open_new_session();
    retry_until_ok(|| session.describe(Describe { list_tenants: true })).await;
}

/// Upserts the ids below 60, with the same write id in each call.
async fn write_with_key(session: &Session) -> Result<WriteResponse> {
    let items = build_items(0..60, 0, &["v1"]);
    let write_id = WriteId {
        client_id: vec![1; 16].into(),
        ..WriteId::default()
    };
    let operation = write_request::Operation::Upsert(Upsert { items });
    session.write(operation, Some(write_id)).await
}

async fn check_retry_is_refused(session: &Session) {
    let error = write_with_key(session).await.unwrap_err();
    assert!(error.message.contains("could apply twice"), "{error}");
}

async fn check_quarantine(session: &Session) {
    let read = list_items(session).await.map(drop);
    let write = session
        .upsert(build_items(0..9, 9, &["v1"]))
        .await
        .map(drop);
    for result in [read, write, session.delete_tenant().await.map(drop)] {
        let error = assert_error(result, ErrorCode::FailedPrecondition);
        assert!(error.message.contains("is quarantined"), "{error}");
    }
}

#[tokio::test]
async fn copies_of_a_lost_move_survive_until_an_operator_keeps_one() {
    let mut fixture = start_fixture().await;
    let mut names = list_tenant_names(0);
    let (name, other_name) = (names.next().unwrap(), names.next().unwrap());
    let (moved, other) = (
        fixture.session.with_tenant(&name),
        fixture.session.with_tenant(&other_name),
    );
    retry_until_ok(|| moved.upsert(build_items(0..30, 0, &["v1"]))).await;
    other.upsert(build_items(0..5, 0, &["v1"])).await.unwrap();
    let source_disk = copy_disk(&mut fixture, 0).await;
    let addition = Add(build_generation("v2"));
    retry_until_ok(|| fixture.session.change_generation(addition.clone())).await;
    move_tenant(&fixture, &name, 1).await;
    moved
        .upsert(build_items(10..50, 1, &["v1", "v2"]))
        .await
        .unwrap();
    moved.delete(build_ids(0..10)).await.unwrap();
    let newest_items = list_items(&moved).await.unwrap();
    roll_back_shard(&mut fixture, source_disk).await;

    check_quarantine(&moved).await;
    other.upsert(build_items(5..6, 0, &["v1"])).await.unwrap();
    assert_eq!(other.count(None).await.unwrap(), 6);
    let status = run_command(&fixture, "cluster status").await.unwrap();
    let (_, table) = status.split_once("QUARANTINED IN").expect(&status);
    assert!(
        table.contains(&name) && !table.contains(&other_name),
        "{status}"
    );
    let copies = list_copies(&fixture, COLLECTION).await;
    let [(newest_id, 40), (earlier_id, 30)] = &copies[..] else {
        panic!("unexpected copies {copies:?}");
    };

    // Neither a drop, a restart from snapshots, a second override nor a restore changes a copy.
    fixture.session.change_generation(addition).await.unwrap();
    let drop = fixture.session.change_generation(Drop("v2".into())).await;
    let error = assert_error(drop, ErrorCode::FailedPrecondition);
    assert!(error.message.contains("is quarantined"), "{error}");
    let third_node = find_node_index(&fixture, 2).await;
    roll_back_shard(&mut fixture, (third_node, None)).await;
    for node_index in 0..3 {
        fixture.save_snapshot(node_index).await;
    }
    fixture.restart_cluster().await;
    check_quarantine(&fixture.open_new_session().with_tenant(&name)).await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().display();
    for command in [
        format!("backup {COLLECTION} {path}/backup"),
        format!("restore {path}/backup --collection=restored"),
    ] {
        run_command(&fixture, &command).await.unwrap();
    }
    assert_eq!(list_copies(&fixture, "restored").await, copies);
    assert_eq!(list_copies(&fixture, COLLECTION).await, copies);

    let keep = format!("quarantine keep {COLLECTION} --tenant={name} --copy={newest_id}");
    let error = run_command(&fixture, &keep).await.unwrap_err();
    assert!(error.to_string().contains("--accept-data-loss"), "{error}");
    for command in [
        format!(
            "quarantine export {COLLECTION} {path}/earlier.jsonl --tenant={name} --copy={earlier_id}"
        ),
        format!("{keep} --accept-data-loss"),
        format!("quarantine keep restored --tenant={name} --copy={earlier_id} --accept-data-loss"),
    ] {
        run_command(&fixture, &command).await.unwrap();
    }
    assert_eq!(list_items(&moved).await.unwrap(), newest_items);
    let restored = fixture.cluster.connect().unwrap().open_session("restored");
    let earlier_items = list_items(&restored.with_tenant(&name)).await.unwrap();
    assert_eq!(list_ids(&earlier_items), Vec::from_iter(0..30));
    let import = format!("import {COLLECTION} {path}/earlier.jsonl --insert-only");
    run_command(&fixture, &import).await.unwrap();
    let items = list_items(&moved.with_linearizable_reads()).await.unwrap();
    assert_eq!(list_ids(&items), Vec::from_iter(0..50));
    assert_eq!(items[10..], newest_items);
    let status = run_command(&fixture, "cluster status").await.unwrap();
    assert!(!status.contains("QUARANTINED"), "{status}");
}

#[tokio::test]
async fn target_at_the_generation_limit_gets_no_row_and_serves_its_other_tenants() {
    let mut fixture = start_fixture().await;
    let [name, other_name] = [0, 2].map(|index| list_tenant_names(index).next().unwrap());
    let (moved, other) = (
        fixture.session.with_tenant(&name),
        fixture.session.with_tenant(other_name),
    );
    for number in 2..=limits::MAX_GENERATION_COUNT {
        let addition = Add(build_generation(&format!("v{number}")));
        retry_until_ok(|| fixture.session.change_generation(addition.clone())).await;
    }
    other.upsert(build_items(0..5, 0, &["v1"])).await.unwrap();
    let target_disk = copy_disk(&mut fixture, 2).await;
    retry_until_ok(|| other.upsert(build_items(0..5, 1, &["v1", "v2"]))).await;
    for change in [
        Activate("v2".into()),
        Deactivate("v1".into()),
        Drop("v1".into()),
        Add(build_generation("new")),
    ] {
        fixture.session.change_generation(change).await.unwrap();
    }
    moved
        .upsert(build_items(0..20, 0, &["v2", "new"]))
        .await
        .unwrap();
    move_tenant(&fixture, &name, 1).await;
    let expected_items = list_items(&moved).await.unwrap();
    let source_disk = copy_disk(&mut fixture, 1).await;
    move_tenant(&fixture, &name, 2).await;
    let target_node = target_disk.0;
    roll_back_shard(&mut fixture, source_disk).await;
    roll_back_shard(&mut fixture, target_disk).await;

    check_quarantine(&moved).await;
    assert_eq!(fixture.get_replica_status(target_node).await.item_count, 5);
    assert_eq!(other.delete_tenant().await.unwrap().affected_count, 5);
    let copies = list_copies(&fixture, COLLECTION).await;
    let [(_, 0), (id, 20)] = &copies[..] else {
        panic!("unexpected copies {copies:?}");
    };
    let keep = format!("quarantine keep {COLLECTION} --tenant={name} --copy={id}");
    run_command(&fixture, &keep).await.unwrap();
    assert_eq!(list_items(&moved).await.unwrap(), expected_items);
}

#[tokio::test]
async fn lost_declaration_hides_no_item_and_lets_no_retry_apply_twice() {
    let mut fixture = start_fixture().await;
    let (session, home_shard) = (
        fixture.session.with_tenant("acme"),
        get_home_shard("acme", 3),
    );
    let layout = retry_until_ok(|| session.declare_tenant_shards(3)).await;
    write_with_key(&session).await.unwrap();
    session.delete(build_ids(0..30)).await.unwrap();
    let home_node = find_node_index(&fixture, home_shard).await;
    roll_back_shard(&mut fixture, (home_node, None)).await;

    let new_session = fixture.open_new_session().with_tenant("acme");
    check_quarantine(&new_session).await;
    assert_error(
        write_with_key(&new_session).await,
        ErrorCode::FailedPrecondition,
    );
    let keep = format!("quarantine keep {COLLECTION} --only-copies");
    run_command(&fixture, &keep).await.unwrap();
    // The first router has cached the lost declaration.
    for session in [&session, &new_session] {
        check_retry_is_refused(session).await;
    }
    let is_intact = |&id: &u64| get_item_shard(&id.into(), &layout.shard_indexes) != home_shard;
    let new_session = new_session.with_linearizable_reads();
    let items = list_items(&new_session).await.unwrap();
    assert_eq!(list_ids(&items), Vec::from_iter((30..60).filter(is_intact)));
    session
        .upsert(build_items(0..70, 1, &["v1"]))
        .await
        .unwrap();
    let items = list_items(&new_session).await.unwrap();
    assert_eq!(list_ids(&items), Vec::from_iter(0..70));
}

#[tokio::test]
async fn recreated_tenant_is_quarantined_while_an_overridden_shard_has_its_deletion() {
    let mut fixture = start_fixture().await;
    retry_until_ok(|| fixture.session.set_tenant_policy(true)).await;
    let session = fixture.session.with_tenant("acme");
    let layout = retry_until_ok(|| session.declare_tenant_shards(2)).await;
    session.delete_tenant().await.unwrap();
    let overridden_shard = layout.shard_indexes[0];
    let disk = copy_disk(&mut fixture, overridden_shard).await;
    retry_until_ok(|| session.create_tenant()).await;
    session
        .upsert(build_items(0..60, 0, &["v1"]))
        .await
        .unwrap();
    roll_back_shard(&mut fixture, disk).await;

    check_quarantine(&session).await;
    let keep = format!("quarantine keep {COLLECTION} --only-copies");
    run_command(&fixture, &keep).await.unwrap();
    let is_intact =
        |&id: &u64| get_item_shard(&id.into(), &layout.shard_indexes) != overridden_shard;
    let items = list_items(&session).await.unwrap();
    assert_eq!(list_ids(&items), Vec::from_iter((0..60).filter(is_intact)));
}

#[tokio::test]
async fn shard_recovers_while_the_tenants_that_have_left_it_keep_moving() {
    let mut fixture = start_fixture().await;
    let names = Vec::from_iter(list_tenant_names(0).take(12));
    let sessions = Vec::from_iter(names.iter().map(|name| fixture.session.with_tenant(name)));
    let move_tenants = async |shard_index| {
        let finish_move = async |session: &Session| {
            let is_finished = || async {
                ensure!(
                    session.move_tenant(vec![shard_index]).await?.state()
                        == TenantMoveState::Finished
                );
                Ok(())
            };
            wait_until(TIMEOUT, is_finished).await.unwrap();
        };
        futures::future::join_all(sessions.iter().map(finish_move)).await;
    };
    for session in &sessions {
        retry_until_ok(|| session.upsert(build_items(0..3, 0, &["v1"]))).await;
    }
    move_tenants(1).await;
    move_tenants(2).await;
    let node_index = find_node_index(&fixture, 1).await;
    let keep_moving = async {
        for (session, count) in sessions.iter().cycle().zip(0..) {
            _ = session.move_tenant(vec![2 * (count / 12 % 2)]).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = roll_back_shard(&mut fixture, (node_index, None)) => {}
        () = keep_moving => {}
    }
    for session in &sessions {
        assert_eq!(list_ids(&list_items(session).await.unwrap()), [0, 1, 2]);
    }
}

#[tokio::test]
async fn leader_finishes_an_abandoned_comparison() {
    let fixture = start_fixture().await;
    let session = fixture.session.with_tenant("acme");
    retry_until_ok(|| session.upsert(build_items(0..3, 0, &["v1"]))).await;
    let client = fixture.cluster.connect().unwrap();
    let uuid = session.get_token().unwrap().collection_uuid;
    let caller = ShardCaller::new(&client, COLLECTION, &uuid, "")
        .await
        .unwrap();
    let kind = Some(quarantine_action::Kind::Fence(true));
    let fence = write_request::Operation::MoveStep(MoveStep {
        layout_version: 0,
        kind: Some(move_step::Kind::Quarantine(QuarantineStep {
            fence_id: 1,
            actions: [("acme".to_owned(), QuarantineAction { kind })].into(),
        })),
    });
    (caller
        .write(get_home_shard("acme", 3), &fence, TIMEOUT)
        .await)
        .unwrap();
    assert_error(
        session.with_timeout(SHORT_TIMEOUT).count(None).await,
        ErrorCode::Unavailable,
    );
    assert_eq!(retry_until_ok(|| session.count(None)).await, 3);
}

#[tokio::test]
async fn retry_applies_once_on_a_shard_that_the_kept_copy_shares_with_a_later_layout() {
    let mut fixture = start_fixture().await;
    let name = list_tenant_names(0).next().unwrap();
    let session = fixture.session.with_tenant(&name);
    retry_until_ok(|| session.upsert(build_items(0..60, 1, &["v1"]))).await;
    move_tenant(&fixture, &name, "0,1").await;
    let disk = copy_disk(&mut fixture, 1).await;
    move_tenant(&fixture, &name, "0,2").await;
    write_with_key(&session).await.unwrap();
    session.delete(build_ids(0..30)).await.unwrap();
    roll_back_shard(&mut fixture, disk).await;

    let (earlier_id, _) = &list_copies(&fixture, COLLECTION).await[1];
    let keep = format!("quarantine keep {COLLECTION} --tenant={name} --copy={earlier_id}");
    run_command(&fixture, &format!("{keep} --accept-data-loss"))
        .await
        .unwrap();
    let session = fixture.open_new_session().with_tenant(&name);
    let kept_items = list_items(&session).await.unwrap();
    assert!(kept_items.len() < 60);
    check_retry_is_refused(&session).await;
    assert_eq!(list_items(&session).await.unwrap(), kept_items);
}

#[tokio::test]
async fn retry_does_not_apply_on_an_intact_shard_after_an_earlier_one_lost_its_result() {
    let mut fixture = start_fixture().await;
    let name = list_tenant_names(0).next().unwrap();
    let session = fixture.session.with_tenant(&name);
    retry_until_ok(|| write_with_key(&session)).await;
    session.delete(build_ids(0..30)).await.unwrap();
    move_tenant(&fixture, &name, 1).await;
    let node_index = find_node_index(&fixture, 0).await;
    roll_back_shard(&mut fixture, (node_index, None)).await;

    for shard_index in [1, 2] {
        move_tenant(&fixture, &name, shard_index).await;
        let session = fixture.open_new_session().with_tenant(&name);
        check_retry_is_refused(&session).await;
        let items = list_items(&session).await.unwrap();
        assert_eq!(list_ids(&items), Vec::from_iter(30..60));
    }
}

#[tokio::test]
async fn wiped_shard_regains_the_generations_and_accepts_a_move() {
    let mut fixture = start_fixture().await;
    let name = list_tenant_names(1).next().unwrap();
    for (old_name, new_name) in [("v1", "v2"), ("v2", "v3")] {
        for change in [
            Add(build_generation(new_name)),
            Activate(new_name.into()),
            Deactivate(old_name.into()),
            Drop(old_name.into()),
        ] {
            retry_until_ok(|| fixture.session.change_generation(change.clone())).await;
        }
    }
    let session = fixture.session.with_tenant(&name);
    session.upsert(build_items(0..9, 0, &["v3"])).await.unwrap();
    let expected_items = list_items(&session).await.unwrap();
    let node_index = find_node_index(&fixture, 2).await;
    roll_back_shard(&mut fixture, (node_index, None)).await;

    move_tenant(&fixture, &name, 2).await;
    assert_eq!(list_items(&session).await.unwrap(), expected_items);
}

async fn activate_with_key(session: &Session, key: u8) -> Result<WriteResponse> {
    change_with_key(session, Activate("v2".into()), key).await
}

async fn change_with_key(
    session: &Session,
    kind: generation_change::Kind,
    key: u8,
) -> Result<WriteResponse> {
    let operation = write_request::Operation::ChangeGeneration(GenerationChange {
        kind: Some(kind),
        ..GenerationChange::default()
    });
    let write_id = WriteId {
        client_id: vec![key; 16].into(),
        ..WriteId::default()
    };
    session.write(operation, Some(write_id)).await
}

#[tokio::test]
async fn retry_of_an_activation_keeps_later_deactivations_on_an_overridden_shard() {
    let mut fixture = start_fixture().await;
    let session = fixture.open_new_session();
    retry_until_ok(|| session.change_generation(Add(build_generation("v2")))).await;
    // Only the first changes the default.
    activate_with_key(&session, 1).await.unwrap();
    activate_with_key(&session, 2).await.unwrap();
    let node_index = find_node_index(&fixture, 1).await;
    roll_back_shard(&mut fixture, (node_index, None)).await;

    let session = fixture.open_new_session();
    let tenants =
        [0, 1, 2].map(|index| session.with_tenant(list_tenant_names(index).next().unwrap()));
    for tenant in &tenants {
        tenant
            .upsert(build_items(0..1, 0, &["v1", "v2"]))
            .await
            .unwrap();
        tenant
            .change_generation(Deactivate("v2".into()))
            .await
            .unwrap();
    }
    activate_with_key(&session, 1).await.unwrap();
    let error = activate_with_key(&session, 2).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::OutcomeUnknown, "{error}");
    assert!(error.message.contains("precedes force-rejoin"), "{error}");
    for tenant in &tenants {
        tenant.upsert(build_items(1..2, 0, &["v1"])).await.unwrap();
        tenant.delete(vec![1.into()]).await.unwrap();
    }

    // A new activation resets the tenants of all shards, although the default stays.
    activate_with_key(&session, 3).await.unwrap();
    for tenant in &tenants {
        let result = tenant.upsert(build_items(1..2, 0, &["v1"])).await;
        assert!(result.unwrap_err().message.contains("v2"));
    }
}

#[tokio::test]
async fn retry_of_a_superseded_change_does_not_apply_on_an_overridden_shard() {
    let mut fixture = start_fixture().await;
    let session = fixture.open_new_session();
    retry_until_ok(|| session.change_generation(Add(build_generation("v2")))).await;
    activate_with_key(&session, 1).await.unwrap();
    retry_until_ok(|| session.change_generation(Deactivate("v2".into()))).await;
    let node_index = find_node_index(&fixture, 1).await;
    roll_back_shard(&mut fixture, (node_index, None)).await;

    let session = fixture.open_new_session();
    let tenant = session.with_tenant(list_tenant_names(1).next().unwrap());
    activate_with_key(&session, 1).await.unwrap();
    tenant.upsert(build_items(0..1, 0, &["v1"])).await.unwrap();
    tenant.delete(vec![0.into()]).await.unwrap();

    activate_with_key(&session, 2).await.unwrap();
    let result = tenant.upsert(build_items(0..1, 0, &["v1"])).await;
    assert!(result.unwrap_err().message.contains("v2"));
}

#[tokio::test]
async fn retry_of_an_activation_that_the_recovery_has_not_repeated_is_not_acknowledged() {
    let mut fixture = start_fixture().await;
    let session = fixture.open_new_session();
    retry_until_ok(|| session.change_generation(Add(build_generation("v2")))).await;
    activate_with_key(&session, 1).await.unwrap();
    let tenant = session.with_tenant(list_tenant_names(1).next().unwrap());
    tenant.create_tenant().await.unwrap();
    (tenant.change_generation(Deactivate("v2".into())).await).unwrap();
    let disk = copy_disk(&mut fixture, 1).await;
    retry_until_ok(|| session.change_generation(Deactivate("v2".into()))).await;
    activate_with_key(&session, 2).await.unwrap();
    roll_back_shard(&mut fixture, disk).await;

    let result = activate_with_key(&fixture.open_new_session(), 2).await;
    let error = assert_error(result, ErrorCode::OutcomeUnknown);
    assert!(error.message.contains("precedes force-rejoin"), "{error}");
}

#[tokio::test]
async fn retry_that_is_new_to_an_intact_shard_keeps_later_activations_on_an_overridden_one() {
    let mut fixture = start_fixture().await;
    let session = fixture.open_new_session();
    retry_until_ok(|| session.change_generation(Add(build_generation("v2")))).await;
    activate_with_key(&session, 1).await.unwrap();
    let disk = copy_disk(&mut fixture, 1).await;
    let missed_node = find_node_index(&fixture, 2).await;
    fixture.cluster.nodes[missed_node].kill().unwrap();
    let deactivate =
        async |session: Session| change_with_key(&session, Deactivate("v2".into()), 2).await;
    let first_tenant = session.with_tenant(list_tenant_names(0).next().unwrap());
    let send_first_attempt = || async {
        deactivate(session.with_timeout(SHORT_TIMEOUT))
            .await
            .unwrap_err();
        first_tenant.upsert(build_items(0..1, 0, &["v1"])).await
    };
    retry_until_ok(send_first_attempt).await;
    fixture.start_stopped_nodes().await;
    roll_back_shard(&mut fixture, disk).await;

    let session = fixture.open_new_session();
    let tenant = session.with_tenant(list_tenant_names(1).next().unwrap());
    tenant.create_tenant().await.unwrap();
    (tenant.change_generation(Activate("v2".into())).await).unwrap();
    deactivate(session).await.unwrap();
    let result = tenant.upsert(build_items(0..1, 0, &["v1"])).await;
    assert!(result.unwrap_err().message.contains("v2"));
}

#[tokio::test]
async fn overridden_shard_exports_no_row_to_a_move_before_it_has_recovered() {
    let mut fixture = start_fixture().await;
    let name = list_tenant_names(1).next().unwrap();
    let session = fixture.session.with_tenant(&name);
    retry_until_ok(|| session.upsert(build_items(0..3, 0, &["v1"]))).await;
    let client = fixture.cluster.connect().unwrap();
    let uuid = session.get_token().unwrap().collection_uuid;
    let caller = (ShardCaller::new(&client, COLLECTION, &uuid, &name).await).unwrap();
    let source_node = find_node_index(&fixture, 1).await;
    let third_node = find_node_index(&fixture, 2).await;
    let node = &mut fixture.cluster.nodes[source_node];
    node.kill().unwrap();
    node.wipe_disk().unwrap();
    node.start().unwrap();
    let check_catalog = || async {
        let status = fixture.cluster.nodes[source_node].get_status().await?;
        ensure!(
            status
                .catalog_replica
                .is_some_and(|replica| replica.phase == "serving")
        );
        Ok(())
    };
    wait_until(TIMEOUT, check_catalog).await.unwrap();
    // The recovery cannot fence a tenant without this shard.
    fixture.cluster.nodes[third_node].kill().unwrap();
    override_shard(&fixture, source_node).await;

    let export = read_request::Operation::ExportRows(RowExport::default());
    let check_refusal = || async {
        let error = caller
            .read(1, &export, 3 * SHORT_TIMEOUT)
            .await
            .unwrap_err();
        ensure!(error.message.contains("after force-rejoin"), "{error}");
        Ok(())
    };
    wait_until(TIMEOUT, check_refusal).await.unwrap();
    fixture.start_stopped_nodes().await;
    retry_until_ok(|| caller.read(1, &export, SHORT_TIMEOUT)).await;
}
