//! Versions do not recur in a collection that replaces another.

use raftvec_api::write_request::Operation;
use raftvec_api::{Backfill, BackfillVector};

use super::*;

pub async fn read_version(tenant: &Session) -> Result<u64> {
    Ok(tenant.get(vec![0.into()], Projection::default()).await?[0].version)
}

#[tokio::test(flavor = "multi_thread")]
async fn recreated_collection_skips_a_backfill_with_any_earlier_version() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let client = fixture.cluster.connect()?;
    let mut earlier_versions = Vec::new();
    for _ in 0..3 {
        // The offset must not make a repeated creation differ.
        for _ in 0..2 {
            client
                .create_collection(create_collection_spec(1, "v1"))
                .await?;
        }
        let tenant = fixture.open_session("passages")?.with_tenant("acme");
        let vectors = Vec::from_iter(earlier_versions.iter().map(|&version| BackfillVector {
            id: Some(0.into()),
            version,
            vector: create_items(1..2)[0].vectors.pop(),
            ..Default::default()
        }));
        for _ in 0..20 {
            let response = tenant.upsert(create_items(0..1)).await?;
            let version = read_version(&tenant).await?;
            let position = response.token.unwrap().positions[&0];
            assert_eq!(
                version,
                *response.item_versions.get(&0).unwrap_or(&position)
            );
            assert!(Some(&version) > earlier_versions.last() && version < 1 << 53);
            earlier_versions.push(version);
        }
        let backfill = Operation::Backfill(Backfill { vectors });
        assert_eq!(tenant.write(backfill, None).await?.affected_count, 0);
        client.delete_collection("passages").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn versions_stay_below_the_current_time_across_restores_and_moves() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let mut previous_version = 0;
    for shard_index in 1..=3 {
        let tenant = fixture.open_session("passages")?.with_tenant("acme");
        tenant.upsert(create_items(0..1)).await?;
        let version = read_version(&tenant).await?;
        let time_us = std::time::UNIX_EPOCH.elapsed()?.as_micros() as u64;
        assert!(
            (previous_version + 1..time_us).contains(&version),
            "{version}"
        );
        previous_version = version;
        for command in [
            format!(
                "reshard add-shards passages --shard-count {}",
                shard_index + 1
            ),
            format!("reshard move passages --tenant acme --shards {shard_index}"),
        ] {
            fixture.run_client_command(&command).await?;
        }
        fixture.run_command("backup passages").await?;
        fixture
            .cluster
            .connect()?
            .delete_collection("passages")
            .await?;
        fixture.run_command("restore").await?;
    }
    Ok(())
}
