//! Conditional writes, payload edits and payload indexes across shards.

use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::*;

use crate::fixture::*;

fn set_fields(payload: &'static str) -> Change {
    Change::Set(SetPayload {
        payload: payload.into(),
        key: String::new(),
    })
}

#[tokio::test]
async fn conditional_writes_and_edits_skip_deleted_items_and_survive_a_restart() -> Result<()> {
    let mut fixture = Fixture::start(build_spec(3)).await;
    let session = fixture.session.clone();
    session
        .create_payload_index("edited", PayloadFieldType::Bool)
        .await?;
    session.upsert(build_items(0..30, 0, &["v1"])).await?;
    session.delete(build_ids(0..10)).await?;
    let is_edited = Filter::match_any("edited", [true]);

    let selection = Selection::Ids((0..20).collect());
    let response = session
        .edit_payload(selection, set_fields(r#"{"edited":true}"#))
        .await?;
    assert_eq!(response.affected_count, 10);
    let items = build_items(0..30, 1, &["v1"]).into_iter();
    let update = UpdateVectors {
        removes_omitted_vectors: false,
        requires_existing_ids: false,
        is_dry_run: false,
        items: Vec::from_iter(items.map(|Item { id, vectors, .. }| ItemVectors {
            id,
            vectors,
            sparse_vectors: Vec::new(),
        })),
        condition: Some(is_edited.clone()),
    };
    assert_eq!(session.update_vectors(update).await?.affected_count, 10);
    let upsert = ConditionalUpsert {
        delete_filter: None,
        items: build_items((0..15).chain(25..30), 2, &["v1"]),
        condition: Some(is_edited.clone()),
        mode: UpsertMode::UpdateOnly.into(),
        ticket: None,
    };
    assert_eq!(
        session.upsert_conditionally(upsert).await?.affected_count,
        5
    );

    let expected_items = list_items(&session).await?;
    assert_eq!(list_ids(&expected_items), Vec::from_iter(10..30));
    fixture.restart_cluster().await;
    assert_eq!(
        retry_until_ok(|| list_items(&session)).await,
        expected_items
    );
    let query = Query {
        filter: Some(is_edited),
        ..build_query("v1", 30)
    };
    let mut ids = query_ids(&session, query).await?;
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(15..20));
    let description = session.describe(Describe::default()).await?;
    assert_eq!(description.payload_indexes[0].key, "edited");
    session.drop_payload_index("edited").await?;
    assert_eq!(
        session.describe(Describe::default()).await?.payload_indexes,
        []
    );
    Ok(())
}
