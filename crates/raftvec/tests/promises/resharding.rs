//! Moves, splits and merges of tenants, and additions of shards.

use anyhow::{Context, ensure};
use raftvec_api::generation_change::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use raftvec_client::Session;
use raftvec_harness::wait_until;

use crate::fixture::*;

async fn add_shards(fixture: &Fixture, shard_count: u32) -> Result<usize> {
    let request = AddShardsRequest {
        collection: COLLECTION.into(),
        shard_count,
    };
    let collection = fixture
        .cluster
        .connect()
        .unwrap()
        .add_shards(request)
        .await?;
    Ok(collection.shards.len())
}

/// Uses a client of its own, so that the test's routers keep their earlier layouts.
async fn move_tenant(fixture: &Fixture, tenant: &str, shard_indexes: &[u32]) {
    let session = fixture.open_new_session();
    session
        .with_tenant(tenant)
        .move_tenant(shard_indexes.into())
        .await
        .unwrap();
    let get_ended_move = || async {
        let description = session.describe(Describe { list_tenants: true }).await?;
        let placement = description.find_placement(tenant).context("no placement")?;
        let tenant_move = placement.tenant_move.clone().context("no move")?;
        ensure!(!tenant_move.is_running(), "{tenant_move}");
        Ok(tenant_move)
    };
    let tenant_move = wait_until(TIMEOUT, get_ended_move).await.unwrap();
    assert_eq!(
        tenant_move.state(),
        TenantMoveState::Finished,
        "{tenant_move}"
    );
}

async fn describe_generations(session: &Session) -> Vec<(bool, u64)> {
    let generations = session
        .describe(Describe::default())
        .await
        .unwrap()
        .generations;
    Vec::from_iter(
        generations
            .iter()
            .map(|status| (status.active, status.missing_count)),
    )
}

#[tokio::test]
async fn moved_tenant_keeps_its_items_versions_and_generations() -> Result<()> {
    let mut fixture = Fixture::start(CollectionSpec {
        multi_tenant: true,
        generations: vec![GenerationSpec {
            metric: Metric::Cosine.into(),
            ..build_generation("")
        }],
        ..build_spec(1)
    })
    .await;
    let (all, session) = (
        fixture.session.clone(),
        fixture.session.with_tenant("moved"),
    );
    for change in [
        Kind::Rename("v1".into()),
        Kind::Add(build_generation("dropped")),
        Kind::Drop("dropped".into()),
        Kind::Add(build_generation("v2")),
    ] {
        all.change_generation(change).await?;
    }
    all.create_payload_index("number", PayloadFieldType::Integer)
        .await?;
    all.with_tenant("other")
        .upsert(build_items(0..10, 1, &["v1"]))
        .await?;
    // The source's log index must exceed those of the added shards.
    for batch in 0..50 {
        session
            .upsert(build_items(
                batch * 100..(batch + 1) * 100,
                1,
                &["v1", "v2"],
            ))
            .await?;
    }
    session
        .change_generation(Kind::Activate("v2".into()))
        .await?;
    assert_eq!(add_shards(&fixture, 4).await, Ok(4));
    assert_error(add_shards(&fixture, 3).await, ErrorCode::InvalidArgument);
    assert_error(
        session.move_tenant(vec![4]).await,
        ErrorCode::InvalidArgument,
    );
    assert_error(
        all.with_tenant("unknown").move_tenant(vec![1]).await,
        ErrorCode::NotFound,
    );

    for (step, layout) in std::iter::zip(0.., [&[1][..], &[1, 2], &[1, 3], &[0, 2, 3], &[2]]) {
        let mut expected_items = list_items(&session).await?;
        move_tenant(&fixture, "moved", layout).await;
        assert!(list_items(&session).await? == expected_items, "{layout:?}");
        assert_eq!(describe_generations(&session).await, [(true, 0), (true, 0)]);

        let max_version = expected_items.iter().map(|item| item.version).max();
        session.delete(build_ids([step])).await?;
        let response = session
            .upsert(build_items([4_999], step, &["v1", "v2"]))
            .await?;
        expected_items = session.get(build_ids([step, 4_999]), WHOLE_ITEM).await?;
        assert_eq!(list_ids(&expected_items), [4_999]);
        assert!(Some(expected_items[0].version) > max_version);
        assert!(
            response
                .item_versions
                .values()
                .eq([&expected_items[0].version])
        );
        assert!(response.token.unwrap().positions.contains_key(&0));

        let new_session = fixture.open_new_session();
        let ids = query_ids(&new_session.with_tenant("moved"), build_query("v2", 3)).await?;
        assert_eq!(ids, [step + 1, step + 2, step + 3]);
        let description = new_session
            .describe(Describe { list_tenants: true })
            .await?;
        assert_eq!(
            (description.item_count, description.tenants.len()),
            (5_009 - step, 2)
        );
        assert_eq!(description.payload_indexes.len(), 1);
    }

    // This router's topology is older than the fifth shard.
    add_shards(&fixture, 5).await?;
    move_tenant(&fixture, "other", &[4]).await;
    all.change_generation(Kind::Add(build_generation("v3")))
        .await?;
    let expected_items = list_items(&session).await?;
    fixture.restart_cluster().await;
    let all = fixture.open_new_session();
    assert!(list_items(&all.with_tenant("moved")).await? == expected_items);
    assert_eq!(
        describe_generations(&all.with_tenant("other")).await,
        [(true, 0), (false, 10), (false, 10)]
    );
    assert_error(
        all.change_generation(Kind::Add(build_generation("dropped")))
            .await,
        ErrorCode::FailedPrecondition,
    );
    Ok(())
}

#[tokio::test]
async fn retry_applies_once_across_moves() -> Result<()> {
    let fixture = Fixture::start(build_spec(2)).await;
    let session = &fixture.session;
    let create_id = |number: u8| WriteId {
        client_id: vec![number; 16].into(),
        ..WriteId::default()
    };
    let upsert = Operation::Upsert(Upsert {
        items: build_items(0..100, 1, &["v1"]),
    });
    session.write(upsert.clone(), Some(create_id(1))).await?;
    add_shards(&fixture, 3).await?;
    move_tenant(&fixture, "", &[2, 0]).await;

    // Only shard 2 applies this deletion, as if its router had stopped.
    let client = fixture.cluster.connect().unwrap();
    let deletion = Operation::DeleteByFilter(Filter::and([]));
    let is_on_shard_2 = |id: &u64| sharding::get_item_shard(&(*id).into(), &[2, 0]) == 2;
    let first_id = (0..100).find(is_on_shard_2).unwrap();
    let part = Operation::Delete(IdList {
        ids: build_ids([first_id]),
    });
    client
        .open_session(COLLECTION)
        .write(part, Some(create_id(2)))
        .await?;
    session.upsert(build_items(0..50, 2, &["v1"])).await?;
    move_tenant(&fixture, "", &[1]).await;
    move_tenant(&fixture, "", &[0, 1, 2]).await;

    for router in [
        session.clone(),
        client.open_session(COLLECTION),
        fixture.open_new_session(),
    ] {
        let router = router.with_timeout(TIMEOUT);
        router.write(deletion.clone(), Some(create_id(2))).await?;
        let response = router.write(upsert.clone(), Some(create_id(1))).await?;
        assert_eq!(response.affected_count, 100);
        let expected_ids = Vec::from_iter((0..100).filter(is_on_shard_2));
        assert_eq!(list_ids(&list_items(&router).await?), expected_ids);
    }
    Ok(())
}

#[tokio::test]
async fn collection_spreads_to_an_added_node_unless_resharding_is_paused() -> anyhow::Result<()> {
    let mut fixture = Fixture::start(CollectionSpec {
        multi_tenant: true,
        ..build_spec(1)
    })
    .await;
    let (session, client) = (fixture.session.clone(), fixture.cluster.connect()?);
    for (tenant, item_count) in [("large", 2_000), ("a", 300), ("b", 300)] {
        session
            .with_tenant(tenant)
            .upsert(build_items(0..item_count, 0, &["v1"]))
            .await?;
    }
    let set_paused = |is_paused| {
        client.configure_placement(ConfigurePlacementRequest {
            paused: Some(is_paused),
            collection: COLLECTION.into(),
            target_shard_item_count: Some(1_000),
            ..Default::default()
        })
    };
    set_paused(true).await?;
    fixture.cluster.add_node()?;
    fixture.start_stopped_nodes().await;
    // The planner runs once a second.
    tokio::time::sleep(SHORT_TIMEOUT).await;
    assert_eq!(
        client.refresh_topology().await?.collections[0].shards.len(),
        1
    );

    set_paused(false).await?;
    let wait_for_shard_count = async |expected_count| {
        let check_layout = || async {
            let description = session.describe(Describe { list_tenants: true }).await?;
            let placement = description
                .find_placement("large")
                .context("it has not moved")?;
            let layout = placement.layout.as_ref().context("no layout")?;
            ensure!(
                layout.shard_indexes.len() == expected_count,
                "{placement:?}"
            );
            Ok(placement.tenant_move.clone().context("no move")?.reason)
        };
        wait_until(TIMEOUT, check_layout).await
    };
    assert!(wait_for_shard_count(2).await?.starts_with("split"));
    session
        .with_tenant("large")
        .delete(build_ids(100..2_000))
        .await?;
    wait_for_shard_count(1).await?;
    assert_eq!(session.describe(Describe::default()).await?.item_count, 700);
    assert_eq!(
        client.refresh_topology().await?.collections[0].shards.len(),
        4
    );
    Ok(())
}

#[tokio::test]
async fn declaration_without_a_tenant_is_refused_after_a_move() {
    let fixture = Fixture::start(build_spec(3)).await;
    move_tenant(&fixture, "", &[1, 2]).await;
    let declaration = fixture.open_new_session().declare_tenant(1).await;
    assert_error(declaration, ErrorCode::InvalidArgument);
}
