//! The life cycle of embedding generations.

use raftvec_api::generation_change::Kind::{Activate, Add, Deactivate, Drop, ForceDrop, Rename};
use raftvec_api::*;
use raftvec_client::Session;

use crate::fixture::*;

/// Embeds items in `v2`, where a higher id is nearer to the origin: the reverse of `v1`.
fn embed_items(items: &[Item]) -> Vec<BackfillVector> {
    let embed_item = |item: &Item| BackfillVector {
        id: item.id.clone(),
        version: item.version,
        vector: Some(Vector::new("v2", &[1_000.0 - get_id(item) as f32, 0.0])),
        ..Default::default()
    };
    items.iter().map(embed_item).collect()
}

async fn backfill_all_items(session: &Session) {
    loop {
        let page = session.list_missing("v2", None, 30).await.unwrap();
        if page.items.is_empty() {
            return;
        }
        session.backfill(embed_items(&page.items)).await.unwrap();
    }
}

/// Loads 100 items on three shards in `v1`, and adds `v2`.
async fn start_migration() -> Fixture {
    let fixture = Fixture::start(build_spec(3)).await;
    fixture
        .session
        .upsert(build_items(0..100, 0, &["v1"]))
        .await
        .unwrap();
    fixture
        .session
        .change_generation(Add(build_generation("v2")))
        .await
        .unwrap();
    fixture
}

async fn assert_incomplete(session: &Session, generation: &str, missing_count: u64) {
    let query_error = assert_error(
        session.query(build_query(generation, 3)).await,
        ErrorCode::GenerationIncomplete,
    );
    let activation_error = assert_error(
        session.change_generation(Activate(generation.into())).await,
        ErrorCode::GenerationIncomplete,
    );
    assert_eq!(
        [query_error.missing_count, activation_error.missing_count],
        [missing_count; 2]
    );
}

#[tokio::test]
async fn migration_keeps_generations_apart_through_restarts() {
    let mut fixture = start_migration().await;
    let session = fixture.session.clone();
    assert_incomplete(&session, "v2", 100).await;
    let first_page = session.list_missing("v2", None, 40).await.unwrap();
    session
        .backfill(embed_items(&first_page.items))
        .await
        .unwrap();
    fixture.restart_cluster().await;
    assert_incomplete(&session, "v2", 60).await;

    backfill_all_items(&session).await;
    session
        .change_generation(Activate("v2".into()))
        .await
        .unwrap();
    assert_eq!(
        query_ids(&session, build_query("v1", 3)).await.unwrap(),
        [0, 1, 2]
    );
    assert_eq!(
        query_ids(&session, build_query("v2", 3)).await.unwrap(),
        [99, 98, 97]
    );
    for generation in ["v1", "v2"] {
        assert_error(
            session
                .upsert(build_items(100..120, 0, &[generation]))
                .await,
            ErrorCode::InvalidArgument,
        );
    }
    assert_error(
        session.change_generation(Drop("v1".into())).await,
        ErrorCode::FailedPrecondition,
    );

    session
        .change_generation(Deactivate("v1".into()))
        .await
        .unwrap();
    session.upsert(build_items([5], 1, &["v2"])).await.unwrap();
    assert_incomplete(&session, "v1", 1).await;
    for change in [
        Drop("v1".into()),
        Drop("v1".into()),
        Add(build_generation("v2")),
        Activate("v2".into()),
    ] {
        session.change_generation(change).await.unwrap();
    }
    fixture.restart_cluster().await;
    assert_error(
        session.query(build_query("v1", 3)).await,
        ErrorCode::NotFound,
    );
    assert_error(
        session.change_generation(Add(build_generation("v1"))).await,
        ErrorCode::FailedPrecondition,
    );
    assert_eq!(
        query_ids(&session, build_query("v2", 3)).await.unwrap(),
        [5, 99, 98]
    );
    assert_eq!(session.count(None).await, Ok(100));
}

#[tokio::test]
async fn drop_that_would_leave_an_item_without_a_vector_applies_on_no_shard() {
    let fixture = start_migration().await;
    let session = &fixture.session;
    session
        .change_generation(Deactivate("v1".into()))
        .await
        .unwrap();
    // The item without `v2` is on each of the shards in turn.
    for id in 0..10 {
        backfill_all_items(session).await;
        session.upsert(build_items([id], 0, &["v1"])).await.unwrap();
        assert_error(
            session.change_generation(Drop("v1".into())).await,
            ErrorCode::FailedPrecondition,
        );
        let ids = query_ids(session, build_query("v1", 100)).await.unwrap();
        assert_eq!(ids, Vec::from_iter(0..100));
    }
    session
        .change_generation(ForceDrop("v1".into()))
        .await
        .unwrap();
    assert_error(
        session.query(build_query("v1", 3)).await,
        ErrorCode::NotFound,
    );
}

#[tokio::test]
async fn retry_of_a_batch_gets_its_recorded_result_after_the_generations_have_changed() {
    let fixture = start_migration().await;
    let session = &fixture.session;
    let upsert_batch = async |key: u8, first_id: u64| {
        let mut items = build_items(first_id..first_id + 20, 0, &["v1"]);
        items.extend(build_items(first_id + 20..first_id + 21, 0, &["v1", "v2"]));
        let write_id = WriteId {
            client_id: vec![key; 16].into(),
            ..WriteId::default()
        };
        let operation = write_request::Operation::Upsert(Upsert { items });
        let response = session.write(operation, Some(write_id)).await;
        response.map(|response| (response.affected_count, response.item_versions))
    };
    let first_result = upsert_batch(1, 100).await.unwrap();
    backfill_all_items(session).await;
    for (key, changes, expected_code) in [
        (2, vec![Activate("v2".into())], ErrorCode::InvalidArgument),
        (
            3,
            vec![Deactivate("v2".into()), Drop("v2".into())],
            ErrorCode::NotFound,
        ),
    ] {
        for change in changes {
            session.change_generation(change).await.unwrap();
        }
        let expected_items = list_items(session).await.unwrap();
        assert_eq!(upsert_batch(1, 100).await.unwrap(), first_result);
        for _ in 0..2 {
            assert_error(upsert_batch(key, 200).await, expected_code);
        }
        assert_eq!(list_items(session).await.unwrap(), expected_items);
    }
}

#[tokio::test]
async fn backfill_skips_items_that_were_edited_deleted_or_recreated() {
    let fixture = start_migration().await;
    let session = &fixture.session;
    let vectors = embed_items(&session.list_missing("v2", None, 1_000).await.unwrap().items);
    session.delete(build_ids([2, 3])).await.unwrap();
    session
        .upsert(build_items([1, 2], 1, &["v1"]))
        .await
        .unwrap();

    assert_eq!(session.backfill(vectors).await.unwrap().affected_count, 97);
    assert_eq!(
        list_ids(&session.list_missing("v2", None, 1_000).await.unwrap().items),
        [1, 2]
    );
    assert_eq!(session.get(build_ids([3]), WHOLE_ITEM).await.unwrap(), []);

    backfill_all_items(session).await;
    session.delete(build_ids([0, 99])).await.unwrap();
    for generation in ["v1", "v2"] {
        let ids = query_ids(session, build_query(generation, 100))
            .await
            .unwrap();
        assert!(
            ids.len() == 97 && [0, 3, 99].iter().all(|id| !ids.contains(id)),
            "{ids:?}"
        );
    }
}

#[tokio::test]
async fn tenants_migrate_independently() {
    let fixture = Fixture::start(CollectionSpec {
        multi_tenant: true,
        ..build_spec(3)
    })
    .await;
    let [early, late] = ["early", "late"].map(|tenant| fixture.session.with_tenant(tenant));
    // The home shard, which keeps the layout, is not among this tenant's shards.
    let shard_indexes = (0..3)
        .filter(|&index| index != sharding::get_home_shard("early", 3))
        .collect();
    let declaration = DeclareTenant {
        expected_item_count: 20,
        shard_indexes,
        ..Default::default()
    };
    early
        .write(write_request::Operation::DeclareTenant(declaration), None)
        .await
        .unwrap();
    for session in [&early, &late] {
        session
            .upsert(build_items(0..20, 0, &["v1"]))
            .await
            .unwrap();
    }
    fixture
        .session
        .change_generation(Add(build_generation("v2")))
        .await
        .unwrap();
    backfill_all_items(&early).await;
    fixture
        .open_new_session()
        .with_tenant("early")
        .change_generation(Activate("v2".into()))
        .await
        .unwrap();

    assert_eq!(query_ids(&early, build_query("v2", 1)).await.unwrap(), [19]);
    assert_error(
        early.upsert(build_items([20], 0, &["v1"])).await,
        ErrorCode::InvalidArgument,
    );
    late.upsert(build_items([20], 0, &["v1"])).await.unwrap();
    assert_incomplete(&late, "v2", 21).await;
    assert_error(
        fixture
            .session
            .change_generation(Activate("v2".into()))
            .await,
        ErrorCode::GenerationIncomplete,
    );
    assert_error(
        fixture.session.change_generation(Drop("v2".into())).await,
        ErrorCode::FailedPrecondition,
    );

    let tenants = fixture
        .open_new_session()
        .describe(Describe { list_tenants: true })
        .await
        .unwrap()
        .tenants;
    let coverage = tenants.iter().map(|tenant| {
        (
            tenant.name.as_str(),
            tenant.generations[1].active,
            tenant.generations[1].missing_count,
        )
    });
    assert_eq!(
        Vec::from_iter(coverage),
        [("early", true, 0), ("late", false, 21)]
    );
}

#[tokio::test]
async fn unnamed_generation_must_be_named_before_a_second_is_added() {
    let fixture = Fixture::start(CollectionSpec {
        generations: vec![build_generation("")],
        ..build_spec(2)
    })
    .await;
    let session = &fixture.session;
    session.upsert(build_items(0..10, 0, &[""])).await.unwrap();
    assert_error(
        session.change_generation(Add(build_generation("v2"))).await,
        ErrorCode::FailedPrecondition,
    );
    for change in [
        Rename("v1".into()),
        Rename("v1".into()),
        Add(build_generation("v2")),
    ] {
        session.change_generation(change).await.unwrap();
    }
    for name in ["", "v1"] {
        assert_eq!(query_ids(session, build_query(name, 1)).await.unwrap(), [0]);
    }
}

#[tokio::test]
async fn conflicting_additions_give_a_name_one_meaning_on_all_shards() {
    let fixture = Fixture::start(build_spec(4)).await;
    let add_generation = async |dimension| {
        fixture
            .open_new_session()
            .change_generation(Add(GenerationSpec {
                dimension,
                ..build_generation("v2")
            }))
            .await
    };
    let results = futures::future::join_all((1..=8).map(add_generation)).await;
    let conflicts = results
        .into_iter()
        .filter_map(Result::err)
        .map(|error| error.code());
    assert_eq!(Vec::from_iter(conflicts), [ErrorCode::AlreadyExists; 7]);
    assert_eq!(
        fixture
            .session
            .describe(Describe::default())
            .await
            .unwrap()
            .generations
            .len(),
        2
    );
}
