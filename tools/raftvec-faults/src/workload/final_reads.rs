//! Reads every key from every replica, after all writes have ended.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context as _;
use futures::future::join_all;
use raftvec_history::{Event, Lookup, ShardIndex};

use super::reader::Reader;
use super::tenants::{Tenant, iter_tenants};
use super::{BULK_BATCH_SIZE, Workload};
use crate::health::wait_until_healthy;

impl Workload {
    pub(super) async fn read_final_replicas(&self) -> anyhow::Result<()> {
        let time = self.context.recorder.get_time();
        let reader = Reader::new(&self.context)?;
        let declared_tenants =
            (0..self.context.declared_tenant_count.load(Relaxed)).map(Tenant::new_declared);
        let tenants = iter_tenants().copied().chain(declared_tenants);
        let tenants = Vec::from_iter(tenants.chain(self.deleted_tenant));
        reader.fetch_layouts(&tenants).await;
        // The cluster may still rebalance, which makes a read fail and changes the placement.
        loop {
            let replicas = self.list_replicas().await?;
            let reads = replicas
                .iter()
                .map(|&(shard, node_id)| self.read_replica(&reader, &tenants, shard, node_id));
            if join_all(reads).await.iter().all(Option::is_some) {
                self.context
                    .recorder
                    .record_event(&Event::FinalPlacement { time, replicas });
                return Ok(());
            }
        }
    }

    async fn list_replicas(&self) -> anyhow::Result<Vec<(ShardIndex, u64)>> {
        let status = wait_until_healthy(&self.client).await?;
        let name = &self.context.collection_name;
        let collection = status
            .collections
            .iter()
            .find(|collection| {
                collection
                    .spec
                    .as_ref()
                    .is_some_and(|spec| spec.name == *name)
            })
            .with_context(|| format!("the catalog has lost collection {name:?}"))?;
        let shards = collection.shards.iter().zip(0..);
        Ok(shards
            .flat_map(|(placement, shard)| {
                placement
                    .node_ids
                    .iter()
                    .chain(&placement.read_replica_node_ids)
                    .map(move |&node_id| (shard, node_id))
            })
            .collect())
    }

    /// Returns `None` if a read fails.
    async fn read_replica(
        &self,
        reader: &Reader,
        tenants: &[Tenant],
        shard: ShardIndex,
        node_id: u64,
    ) -> Option<()> {
        for tenant in tenants {
            let mut keys = tenant.build_keys(0..self.context.get_id_count(tenant));
            keys.retain(|key| key.shard == shard);
            for keys in keys.chunks(BULK_BATCH_SIZE) {
                reader
                    .read_linearizably(tenant, Lookup::Get(keys.to_vec()), Some(node_id))
                    .await?;
            }
        }
        Some(())
    }
}
