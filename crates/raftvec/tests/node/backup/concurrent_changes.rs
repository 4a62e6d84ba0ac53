//! Backups that overlap writes, moves, added shards, generation changes and kills.

use std::cell::Cell;

use tokio::sync::Notify;

use super::*;

const ROUND_COUNT: usize = 3;
const MIN_BACKUPS_PER_ROUND: usize = 3;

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
        let mut node = fixture.cluster.nodes.remove(round);
        node.restart()?;
        let (backup_completion, has_changed) = (Notify::new(), Cell::new(false));
        let kill_node = async {
            backup_completion.notified().await;
            node.restart()
        };
        let change_cluster = async {
            tokio::try_join!(fixture.change_collection(round), kill_node)?;
            has_changed.set(true);
            anyhow::Ok(())
        };
        let write_items = async {
            for _ in 0..2_000 {
                let id = acknowledged_count.load(Ordering::Relaxed);
                tenant.upsert(create_unit_items(id..id + 1)).await?;
                acknowledged_count.store(id + 1, Ordering::Relaxed);
            }
            std::future::pending::<Result<()>>().await
        };
        let create_backups = async {
            for _ in (0..).take_while(|&count| count < MIN_BACKUPS_PER_ROUND || !has_changed.get())
            {
                let min_count = acknowledged_count.load(Ordering::Relaxed);
                wait_until(TIMEOUT, || fixture.run_command("backup passages")).await?;
                backups.push((
                    fixture.list_files("backup").pop().unwrap(),
                    min_count,
                    round,
                ));
                backup_completion.notify_one();
            }
            Ok(())
        };
        let changes = futures::future::try_join(change_cluster, create_backups);
        tokio::select! {
            result = write_items => result?,
            result = changes => result.map(drop)?,
        }
        fixture.cluster.nodes.insert(round, node);
    }
    fixture.cluster.wait_until_ready().await?;
    println!("backup_count={}", backups.len());
    for (index, (path, min_count, round)) in backups.into_iter().enumerate() {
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
        // The drops of the earlier rounds were acknowledged.
        let specs = description
            .generations
            .into_iter()
            .flat_map(|status| status.spec);
        let names = specs
            .map(|spec| spec.name)
            .filter(|name| *name != format!("g{round}"));
        assert_eq!(Vec::from_iter(names), ["v1"], "backup {id}");
        fixture.cluster.connect()?.delete_collection(&name).await?;
    }
    Ok(())
}
