//! Large and slow deletes and edits beside other requests.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::{CollectionSpec, Filter, GenerationSpec, Item, SetPayload, Vector};
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, LocalCluster};

use crate::BINARY;

const TIMEOUT: Duration = Duration::from_secs(120);

async fn start_cluster() -> Result<(LocalCluster, Session)> {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 3)).await?;
    let client = cluster.connect()?;
    let generations = vec![GenerationSpec {
        dimension: 2,
        ..GenerationSpec::default()
    }];
    let spec = CollectionSpec {
        name: "a".into(),
        multi_tenant: true,
        generations,
        ..CollectionSpec::default()
    };
    client.create_collection(spec).await?;
    Ok((
        cluster,
        client
            .open_session("a")
            .with_timeout(TIMEOUT)
            .with_tenant("large"),
    ))
}

fn create_items(ids: impl IntoIterator<Item = u64>, payload: &str) -> Vec<Item> {
    let create_item = |id: u64| Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0, id as f32])],
        payload: payload.to_owned().into(),
        version: 0,
        sparse_vectors: Vec::new(),
    };
    ids.into_iter().map(create_item).collect()
}

/// The filter would parse 120 GB of payloads.
#[tokio::test(flavor = "multi_thread")]
async fn slow_filter_of_a_delete_blocks_no_write_and_ends_with_its_request() -> Result<()> {
    let (_cluster, session) = start_cluster().await?;
    session
        .upsert(create_items(
            0..100,
            &format!(r#"{{"list":{:?}}}"#, [0; 100_000]),
        ))
        .await?;
    let filter = !Filter::or((0..4_000).map(|index| Filter::match_any(format!("key{index}"), [1])));
    let error = session
        .with_timeout(Duration::from_secs(1))
        .delete_by_filter(filter)
        .await;
    assert!(!error.unwrap_err().is_refusal());
    for session in [session.with_tenant("small"), session.clone()] {
        session.upsert(create_items([100], "{}")).await?;
    }
    assert_eq!(session.count(None).await?, 101);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn large_edit_is_atomic_and_applies_once_through_the_loss_of_its_leader() -> Result<()> {
    const ITEM_COUNT: u64 = 60_000;
    let (mut cluster, session) = start_cluster().await?;
    session
        .upsert(create_items(0..ITEM_COUNT, r#"{"old":1}"#))
        .await?;
    let is_finished = AtomicBool::new(false);
    let edit = async {
        let change = Change::Set(SetPayload {
            payload: r#"{"old":null}"#.into(),
            key: String::new(),
        });
        let result = session
            .edit_payload(Selection::Filter(Filter::match_any("old", [1])), change)
            .await;
        is_finished.store(true, Relaxed);
        Ok::<_, anyhow::Error>(result?.affected_count)
    };
    let reader = cluster.connect()?.open_session("a").with_timeout(TIMEOUT);
    let check_counts = async {
        let mut previous_count = ITEM_COUNT;
        while !is_finished.load(Relaxed) {
            let count = reader
                .with_tenant("large")
                .count(Some(Filter::match_any("old", [1])))
                .await?;
            assert!(count == previous_count || count == 0, "{count}");
            previous_count = count;
        }
        Ok(())
    };
    // Only the edit's steps advance the log.
    let kill_leader = async {
        let mut first_index = None;
        for node_index in (0..3).cycle().take_while(|_| !is_finished.load(Relaxed)) {
            let node = &mut cluster.nodes[node_index];
            let replicas = node.get_status().await?.replicas;
            if let Some(replica) = replicas.iter().find(|replica| replica.is_leader)
                && replica.applied_index > *first_index.get_or_insert(replica.applied_index) + 3
            {
                return node.restart();
            }
        }
        Ok(())
    };
    let (affected_count, (), ()) = tokio::try_join!(edit, check_counts, kill_leader)?;
    assert_eq!(affected_count, ITEM_COUNT);
    assert_eq!(
        session.count(Some(Filter::is_empty("old"))).await?,
        ITEM_COUNT
    );
    Ok(())
}

/// Each concurrent batch is too large to be tested in the delete's own entry.
#[tokio::test(flavor = "multi_thread")]
async fn expensive_delete_finishes_under_continuous_writes_of_its_tenant() -> Result<()> {
    let (_cluster, session) = start_cluster().await?;
    session
        .upsert(create_items(0..2_000, r#"{"number":1}"#))
        .await?;
    let is_finished = AtomicBool::new(false);
    let delete = async {
        let ranges = (0..1_000)
            .map(|number| Filter::range("number", f64::from(-number)..=f64::from(1 - number)));
        let result = session.delete_by_filter(Filter::or(ranges)).await;
        is_finished.store(true, Relaxed);
        result
    };
    let write = async {
        loop {
            session
                .upsert(create_items(2_000..2_100, r#"{"number":2}"#))
                .await?;
            if is_finished.load(Relaxed) {
                return Ok(());
            }
        }
    };
    let (response, ()) = tokio::try_join!(delete, write)?;
    assert_eq!(
        (response.affected_count, session.count(None).await?),
        (2_000, 100)
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn change_for_all_tenants_succeeds_beside_overlapping_large_edits() -> Result<()> {
    let (_cluster, session) = start_cluster().await?;
    let sessions = Vec::from_iter((0..10).map(|index| session.with_tenant(format!("t{index}"))));
    for (index, session) in std::iter::zip(0.., &sessions) {
        (session.upsert(create_items(0..12_000 + 2_000 * index, "{}"))).await?;
    }
    let edit_count = tokio::sync::watch::Sender::new(0);
    let edit_repeatedly = async |session: &Session| -> Result<()> {
        loop {
            let change = Change::Overwrite(r#"{"a":1}"#.into());
            (session.edit_payload(Selection::Filter(Filter::and([])), change)).await?;
            edit_count.send_modify(|count| *count += 1);
        }
    };
    let change_policy = async {
        let mut counts = edit_count.subscribe();
        counts.wait_for(|count| *count >= sessions.len()).await?;
        for is_explicit in [true, false, true] {
            session
                .with_tenant("")
                .set_tenant_policy(is_explicit)
                .await?;
        }
        Ok(())
    };
    tokio::select! {
        result = futures::future::try_join_all(sessions.iter().map(edit_repeatedly)) => result.map(drop),
        result = change_policy => result,
    }
}
