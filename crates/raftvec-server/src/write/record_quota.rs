//! Keeps one tenant from filling the deduplication table that it shares with others.

use std::sync::Arc;

use raftvec_api::sharding::get_tenant;
use raftvec_api::{Result, WriteRequest};
use raftvec_transfer::BlockingExecutor;

use crate::ShardReplica;

/// Exempts the ids that routers allocate, whose one record serves all tenants.
pub async fn check_record_quota(shard: &ShardReplica, request: &WriteRequest) -> Result<()> {
    let write_id = request.write_id.as_ref().filter(|id| !id.is_allocated());
    let Some(write_id) = write_id.filter(|_| shard.machine.shard.needs_record_quota()) else {
        return Ok(());
    };
    let (machine, write_id) = (Arc::clone(&shard.machine), write_id.clone());
    let tenant = get_tenant(&request.target).to_owned();
    let check_quota = move || machine.shard.check_record_quota(&tenant, &write_id);
    Box::pin(BlockingExecutor::ThreadPool.run(check_quota)).await
}
