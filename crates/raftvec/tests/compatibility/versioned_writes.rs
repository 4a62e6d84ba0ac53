//! Writes whose effect depends on the cluster version of their log entries.

use anyhow::Result;
use raftvec_api::*;
use raftvec_client::Session;

use crate::writer::build_items;

/// Each field is true from cluster version 3.
#[derive(Debug, PartialEq)]
pub struct WriteEffects {
    keeps_array_of_null: bool,
    drops_stale_generation: bool,
}

impl WriteEffects {
    pub fn from_cluster_version(cluster_version: u32) -> Self {
        let is_version_3 = cluster_version >= CLUSTER_VERSION_3;
        Self {
            keeps_array_of_null: is_version_3,
            drops_stale_generation: is_version_3,
        }
    }
}

/// Uses new ids, so that no call overwrites a difference between replicas that an earlier one caused.
pub async fn send_versioned_writes(
    session: &Session,
    cluster_version: u32,
    revision: u64,
) -> Result<WriteEffects> {
    let session = session.with_tenant("versioned");
    let [null_id, datetime_id, updated_id] = [0, 1, 2].map(|offset| 3 * revision + offset);
    let mut items = build_items(null_id..updated_id + 1, 0, &["v1", "v2"]);
    items[0].payload = r#"{"tags":[null]}"#.into();
    items[1].payload = r#"{"updated_at":"2026-05-04T03:02:01.123456789012Z"}"#.into();
    session.upsert(items).await?;

    let delete_if_matching = async |id: u64, filter| {
        let filter = Filter::and([Filter::has_id([id]), filter]);
        anyhow::Ok(session.delete_by_filter(filter).await?.affected_count == 1)
    };
    let keeps_array_of_null = !delete_if_matching(null_id, Filter::is_empty("tags")).await?;
    // Release 0.2.0 cannot parse 12 fractional digits, so its entries must never match them.
    if cluster_version >= CLUSTER_VERSION_2 {
        let kind = Some(filter::Kind::DatetimeRange(DatetimeRangeCondition {
            key: "updated_at".into(),
            gte: Some("2026-01-01T00:00:00Z".into()),
            ..DatetimeRangeCondition::default()
        }));
        delete_if_matching(
            datetime_id,
            Filter {
                kind,
                has_strict_keys: false,
            },
        )
        .await?;
    }

    let items = [(1, &["v1", "v2"][..]), (2, &["v1"])]
        .into_iter()
        .flat_map(|(seed, generations)| build_items(updated_id..updated_id + 1, seed, generations))
        .map(|Item { id, vectors, .. }| ItemVectors {
            id,
            vectors,
            sparse_vectors: Vec::new(),
        });
    let update = UpdateVectors {
        items: items.collect(),
        removes_omitted_vectors: true,
        ..UpdateVectors::default()
    };
    session.update_vectors(update).await?;
    let updated_items = session
        .get(vec![updated_id.into()], Projection::new(true, true))
        .await?;
    Ok(WriteEffects {
        keeps_array_of_null,
        drops_stale_generation: updated_items[0].vectors.len() == 1,
    })
}
