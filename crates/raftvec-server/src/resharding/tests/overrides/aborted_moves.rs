//! Checks that an aborted attempt keeps its copy while a source may have lost the rows.

use super::*;
use crate::resharding::row_copier::RowCopier;
use crate::resharding::run_action;

impl TestShards {
    /// Requests a move, and runs its attempt until the sources would be frozen.
    pub(super) async fn copy_tenant(&self, targets: &[u32]) {
        self.request_move(targets);
        let (mut coordinator, mut copier) = (self.create_coordinator(), RowCopier::default());
        // Begin, stage and copy.
        for _ in 0..3 {
            (run_action(self, &mut coordinator, &mut copier).await).unwrap();
        }
    }
}

/// Forwards all calls but the steps for one shard.
struct PartialOutage<'a> {
    shards: &'a TestShards,
    failed_shard: u32,
}

#[async_trait]
impl MoveShards for PartialOutage<'_> {
    async fn send_step(
        &self,
        shard_index: u32,
        step: MoveStep,
        timeout: Duration,
    ) -> Result<(u32, PartitionState)> {
        if shard_index == self.failed_shard {
            return Err(Error::unavailable("the shard has no leader"));
        }
        self.shards.send_step(shard_index, step, timeout).await
    }

    async fn export_rows(&self, _: u32, _: &[u64], _: Duration) -> Result<ExportedRows> {
        unreachable!("an abort copies no row")
    }

    async fn describe_shard(&self, _: u32, _: Duration) -> Result<Description> {
        unreachable!("an abort copies no row")
    }
}

/// Returns the shards during a move to `targets`, and the number of entries before the items.
async fn copy_from_source(targets: &[u32]) -> (TestShards, usize) {
    let ([_, source, _], shards) = (list_shard_indexes(), TestShards::new());
    shards.upsert_items(0..1);
    shards.move_tenant(&[source]).await;
    let count = shards.count_entries();
    shards.upsert_items(0..ITEM_COUNT);
    shards.copy_tenant(targets).await;
    (shards, count)
}

#[tokio::test]
async fn abort_keeps_the_copy_of_a_source_that_has_lost_its_rows() {
    let [home, source, other] = list_shard_indexes();
    for targets in [&[home][..], &[other], &[other, home]] {
        let (shards, count) = copy_from_source(targets).await;
        let expected_items = shards.export_partition(source, false);
        let outage = PartialOutage {
            shards: &shards,
            failed_shard: source,
        };
        for _ in 0..2 {
            (run_actions(&outage, &mut shards.create_coordinator()).await).unwrap_err();
        }
        assert_eq!(shards.0.lock().get_move().state(), TenantMoveState::Aborted);

        let shards = shards.roll_back_shards(&[(source, count)]);
        assert_eq!(shards.recover_and_check_copies().await, None);
        let copies = shards.list_copies().await;
        assert_eq!(shards.export_copy(&copies[1]), expected_items);
    }
}

#[tokio::test]
async fn abort_deletes_the_copy_once_the_source_has_cancelled() {
    let [home, source, other] = list_shard_indexes();
    for targets in [&[home][..], &[other], &[other, home]] {
        let (shards, _) = copy_from_source(targets).await;
        let expected_items = shards.export_partition(source, false);
        (run_actions(&shards, &mut shards.create_coordinator()).await).unwrap();
        assert_eq!(shards.list_routed_items(), expected_items);
    }
}

#[tokio::test]
async fn empty_partition_of_an_aborted_move_replaces_no_rows_in_a_later_one() {
    let [home, first, second] = list_shard_indexes();
    let shards = declare_tenant(&[first, home], 0);
    shards.copy_tenant(&[home, first]).await;
    let mut last_step_count = 0;
    while shards.0.lock().get_move().is_running() {
        (run_actions(&shards, &mut shards.create_coordinator()).await).unwrap();
        let entries = shards.list_entries();
        last_step_count = entries.iter().rposition(|entry| entry.0 == first).unwrap();
        if shards.0.lock().get_move().is_running() {
            shards.copy_tenant(&[home, first]).await;
        }
    }
    let shards = shards.override_shards(&[(first, last_step_count)]).await;
    shards.upsert_items(0..ITEM_COUNT);
    let expected_items = shards.list_routed_items();
    shards.move_tenant(&[first, second]).await;
    assert_eq!(shards.list_routed_items(), expected_items);
}
