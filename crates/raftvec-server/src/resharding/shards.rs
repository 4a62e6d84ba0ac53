//! The calls that one attempt of a move makes.

use std::time::Duration;

use async_trait::async_trait;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Describe, Description, Error, ExportedRows, MoveStep, PartitionState, Result, RowExport,
    move_step, read_request, read_response, require_field,
};
use raftvec_client::{Client, ShardCaller};

/// A call to an unreachable former leader must leave time for another one to its successor.
const HEARTBEAT_CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The shards of the collection in which one tenant moves. Reads are linearizable.
#[async_trait]
pub trait MoveShards: Sync {
    /// Returns `shard_index` and that shard's state after `step`.
    async fn send_step(
        &self,
        shard_index: u32,
        step: MoveStep,
        timeout: Duration,
    ) -> Result<(u32, PartitionState)>;

    /// Tells a shard's leader that the attempt is running. That of a source throttles the tenant.
    async fn send_heartbeat(
        &self,
        _shard_index: u32,
        _layout_version: u64,
        _is_source: bool,
    ) -> Result<()> {
        Ok(())
    }

    /// Evaluates a [`RowExport`] of the tenant.
    async fn export_rows(
        &self,
        shard_index: u32,
        row_keys: &[u64],
        timeout: Duration,
    ) -> Result<ExportedRows>;

    /// Describes all tenants of a shard, which requires no layout.
    async fn describe_shard(&self, shard_index: u32, timeout: Duration) -> Result<Description>;
}

pub struct RoutedShards {
    tenant: ShardCaller,
    all_tenants: ShardCaller,
}

impl RoutedShards {
    /// Takes the arguments of [`ShardCaller::new`].
    pub async fn new(router: &Client, name: &str, uuid: &str, tenant: &str) -> Result<Self> {
        Ok(Self {
            tenant: ShardCaller::new(router, name, uuid, tenant).await?,
            all_tenants: ShardCaller::new(router, name, uuid, "").await?,
        })
    }
}

#[async_trait]
impl MoveShards for RoutedShards {
    async fn send_step(
        &self,
        shard_index: u32,
        step: MoveStep,
        timeout: Duration,
    ) -> Result<(u32, PartitionState)> {
        let operation = Operation::MoveStep(step);
        let response = self.tenant.write(shard_index, &operation, timeout).await?;
        Ok((
            shard_index,
            *require_field("partition", response.partition)?,
        ))
    }

    async fn send_heartbeat(
        &self,
        shard_index: u32,
        layout_version: u64,
        is_source: bool,
    ) -> Result<()> {
        let operation = Operation::MoveStep(MoveStep {
            layout_version,
            kind: Some(move_step::Kind::Throttle(is_source)),
        });
        let response = self
            .tenant
            .write(shard_index, &operation, HEARTBEAT_CALL_TIMEOUT);
        response.await.map(drop)
    }

    async fn export_rows(
        &self,
        shard_index: u32,
        row_keys: &[u64],
        timeout: Duration,
    ) -> Result<ExportedRows> {
        let operation = read_request::Operation::ExportRows(RowExport {
            row_keys: row_keys.to_vec(),
            is_staged: false,
        });
        let response = self.tenant.read(shard_index, &operation, timeout);
        match response.await?.result {
            Some(read_response::Result::Rows(rows)) => Ok(rows),
            _ => Err(Error::unavailable("the response has no rows")),
        }
    }

    async fn describe_shard(&self, shard_index: u32, timeout: Duration) -> Result<Description> {
        let operation = read_request::Operation::Describe(Describe::default());
        let response = self.all_tenants.read(shard_index, &operation, timeout);
        match response.await?.result {
            Some(read_response::Result::Description(description)) => Ok(description),
            _ => Err(Error::unavailable("the response has no description")),
        }
    }
}
