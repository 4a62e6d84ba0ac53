//! Backups that overlap writes, moves, added shards, generation changes and kills.

use super::*;

const ROUND_COUNT: usize = 3;

/// Normalization does not change these vectors.
fn create_unit_items(ids: std::ops::Range<u64>) -> Vec<Item> {
    let mut items = create_items(ids.clone());
    for (id, item) in ids.zip(&mut items) {
        let values: [f32; DIMENSION] =
            std::array::from_fn(|bit| [0.25, -0.25][(id as usize >> bit) & 1]);
        item.vectors = vec![Vector::new("v1", &values)];
    }
    items
}

impl Fixture {
    /// Each step is repeated until it succeeds, because the others and the kill can make it fail.
    async fn change_collection(&self, round: usize) -> Result<()> {
        let shard_count = round + 2;
        let move_tenant = async {
            for command in [
                format!("reshard add-shards passages --shard-count {shard_count}"),
                format!(
                    "reshard move passages --tenant acme --shards {round},{}",
                    round + 1
                ),
            ] {
                wait_until(TIMEOUT, || self.run_client_command(&command)).await?;
            }
            anyhow::Ok(())
        };
        let change_generations = async {
            let (session, name) = (self.open_session("passages")?, format!("g{round}"));
            for change in [Kind::Add(create_generation(&name)), Kind::Drop(name)] {
                let send_change = || async { Ok(session.change_generation(change.clone()).await?) };
                wait_until(TIMEOUT, send_change).await?;
            }
            Ok(())
        };
        tokio::try_join!(move_tenant, change_generations).map(drop)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_backup_during_changes_and_kills_has_the_earlier_acknowledged_writes() -> Result<()> {
    let mut fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_unit_items(0..500)).await?;
    let acknowledged_count = AtomicU64::new(500);
    let mut backups = Vec::new();
    for round in 0..ROUND_COUNT {
        // The round begins while the groups elect leaders and this node recovers.
        fixture.cluster.nodes[round].restart()?;
        let write_items = async {
            for _ in 0..2_000 {
                let id = acknowledged_count.load(Ordering::Relaxed);
                tenant.upsert(create_unit_items(id..id + 1)).await?;
                acknowledged_count.store(id + 1, Ordering::Relaxed);
            }
            std::future::pending::<Result<()>>().await
        };
        let create_backups = async {
            for _ in 0..3 {
                let min_count = acknowledged_count.load(Ordering::Relaxed);
                wait_until(TIMEOUT, || fixture.run_command("backup passages")).await?;
                backups.push((fixture.list_files("backup").pop().unwrap(), min_count));
            }
            Ok(())
        };
        let changes = futures::future::try_join(fixture.change_collection(round), create_backups);
        tokio::select! {
            result = write_items => result?,
            result = changes => result.map(drop)?,
        }
    }
    for (index, (path, min_count)) in backups.into_iter().enumerate() {
        let (name, id) = (format!("copy{index}"), path.file_stem().unwrap().display());
        let command =
            format!("restore --collection {name} --backup-id {id} --replication-factor 1");
        fixture.run_command(&command).await?;
        let restored = fixture.open_session(&name)?;
        let (description, mut items) = read_contents(&restored).await?;
        items.iter_mut().for_each(|item| item.version = 0);
        assert!(description.item_count >= min_count, "backup {id}");
        assert!(
            items == create_unit_items(0..description.item_count),
            "backup {id}"
        );
    }
    Ok(())
}
