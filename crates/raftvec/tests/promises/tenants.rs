//! Isolation of tenants, and tenants that span shards.

use raftvec_api::*;

use crate::fixture::*;

async fn start_with_tenants() -> Fixture {
    Fixture::start(CollectionSpec {
        multi_tenant: true,
        ..build_spec(4)
    })
    .await
}

#[tokio::test]
async fn tenants_with_the_same_ids_are_isolated() {
    let fixture = start_with_tenants().await;
    let get_session = |tenant: u64| fixture.session.with_tenant(format!("tenant-{tenant}"));
    for tenant in 0..20 {
        get_session(tenant)
            .upsert(build_items(tenant..tenant + 10, tenant, &["v1"]))
            .await
            .unwrap();
    }
    assert_eq!(
        get_session(0).delete_tenant().await.unwrap().affected_count,
        10
    );
    assert_eq!(
        get_session(1)
            .delete_by_filter(Filter::and([]))
            .await
            .unwrap()
            .affected_count,
        10
    );
    assert_eq!(
        get_session(2)
            .delete(build_ids(0..100))
            .await
            .unwrap()
            .affected_count,
        10
    );
    for tenant in 0..22 {
        let item_count = if (3..20).contains(&tenant) { 10 } else { 0 };
        let ids = query_ids(&get_session(tenant), build_query("v1", 100))
            .await
            .unwrap();
        assert_eq!(
            ids,
            Vec::from_iter(tenant..tenant + item_count),
            "tenant {tenant}"
        );
    }
    assert_error(
        fixture.session.query(build_query("v1", 1)).await,
        ErrorCode::InvalidArgument,
    );
    assert_error(
        fixture.session.delete_tenant().await,
        ErrorCode::InvalidArgument,
    );
}

#[tokio::test]
async fn large_tenant_spans_shards_and_routers_without_its_layout_are_corrected() {
    let mut fixture = start_with_tenants().await;
    let session = fixture.session.with_tenant("large");
    let layout = session.declare_tenant_shards(3).await.unwrap();
    assert_eq!(layout.shard_indexes.len(), 3);

    let open_session = || fixture.open_new_session().with_tenant("large");
    let response = open_session()
        .upsert(build_items(0..1_000, 0, &["v1"]))
        .await
        .unwrap();
    assert_eq!(
        Vec::from_iter(response.token.unwrap().positions.into_keys()),
        layout.shard_indexes
    );
    assert_eq!(
        open_session()
            .delete(build_ids(0..100))
            .await
            .unwrap()
            .affected_count,
        100
    );
    assert_eq!(open_session().count(None).await, Ok(900));
    assert_eq!(
        query_ids(&open_session(), build_query("v1", 20))
            .await
            .unwrap(),
        Vec::from_iter(100..120)
    );
    assert_eq!(
        list_ids(&list_items(&open_session()).await.unwrap()),
        Vec::from_iter(100..1_000)
    );
    assert_eq!(
        list_ids(
            &open_session()
                .get(build_ids([900, 5, 300, 700]), WHOLE_ITEM)
                .await
                .unwrap()
        ),
        [900, 300, 700]
    );
    assert_eq!(
        open_session().delete_tenant().await.unwrap().affected_count,
        900
    );

    fixture.restart_cluster().await;
    let session = fixture.open_new_session().with_tenant("large");
    assert_eq!(session.count(None).await, Ok(0));
    assert_eq!(session.declare_tenant_shards(3).await, Ok(layout));
    assert_error(session.declare_tenant(1).await, ErrorCode::AlreadyExists);
}

#[tokio::test]
async fn declaration_takes_one_shard_for_each_current_target_of_items() {
    let fixture = start_with_tenants().await;
    let client = fixture.cluster.connect().unwrap();
    let count_shards = async |tenant: &str| {
        let session = client
            .open_session(COLLECTION)
            .with_timeout(TIMEOUT)
            .with_tenant(tenant);
        let layout = session.declare_tenant(3_000_000).await.unwrap();
        layout.shard_indexes.len()
    };
    assert_eq!(count_shards("first").await, 1);
    let request = ConfigurePlacementRequest {
        collection: COLLECTION.into(),
        target_shard_item_count: Some(1_200_000),
        ..Default::default()
    };
    client.configure_placement(request).await.unwrap();
    client.fetch_current_topology().await.unwrap();
    assert_eq!(count_shards("second").await, 3);
}

#[tokio::test]
async fn declarations_take_the_least_loaded_shards_and_precede_writes() {
    let fixture = start_with_tenants().await;
    let mut shard_indexes = Vec::new();
    for tenant in ["first", "second"] {
        shard_indexes.extend(
            fixture
                .open_new_session()
                .with_tenant(tenant)
                .declare_tenant_shards(2)
                .await
                .unwrap()
                .shard_indexes,
        );
    }
    shard_indexes.sort_unstable();
    assert_eq!(shard_indexes, [0, 1, 2, 3]);

    let session = fixture.session.with_tenant("written");
    session.upsert(build_items([1], 0, &["v1"])).await.unwrap();
    assert_error(
        session.declare_tenant_shards(2).await,
        ErrorCode::FailedPrecondition,
    );
    assert_eq!(session.count(None).await, Ok(1));
}
