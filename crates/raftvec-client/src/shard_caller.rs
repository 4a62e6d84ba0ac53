//! Calls to chosen shards, for the node that moves a tenant.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::{
    Error, ReadRequest, ReadResponse, Result, TenantLayout, WriteResponse, read_request,
    write_request,
};
use tokio::time::Instant;

use crate::Client;
use crate::read::Reader;
use crate::routing::{CollectionState, Route};
use crate::write::Writer;

/// Sends one tenant's requests to single shards, whatever its layout, with the usual retries.
pub struct ShardCaller {
    client: Client,
    collection: Arc<CollectionState>,
    tenant: String,
}

impl ShardCaller {
    /// Fails unless the collection called `name` has `uuid`.
    pub async fn new(client: &Client, name: &str, uuid: &str, tenant: &str) -> Result<Self> {
        let collection = client.topology.resolve_collection(name).await?;
        if collection.uuid != uuid {
            client.topology.fetch(false).await?;
            return Err(Error::unavailable(format!(
                "collection {name:?} has UUID {}; expected {uuid}",
                collection.uuid
            )));
        }
        Ok(Self {
            client: client.clone(),
            collection,
            tenant: tenant.to_owned(),
        })
    }

    /// Applies `operation` on a shard at most once.
    pub async fn write(
        &self,
        shard_index: u32,
        operation: &write_request::Operation,
        timeout: Duration,
    ) -> Result<WriteResponse> {
        let writer = Writer {
            route: &self.create_route(timeout),
            caller_write_id: None,
            node_id: None,
        };
        writer.write_shard(shard_index, operation).await
    }

    /// Evaluates a linearizable read on a shard.
    pub async fn read(
        &self,
        shard_index: u32,
        operation: &read_request::Operation,
        timeout: Duration,
    ) -> Result<ReadResponse> {
        let reader = Reader {
            route: &self.create_route(timeout),
            request: &ReadRequest::default(),
            node_id: None,
            views: None,
        };
        reader.read_shard(shard_index, operation).await
    }

    fn create_route(&self, timeout: Duration) -> Route<'_> {
        let (topology, collection) = (&self.client.topology, self.collection.clone());
        let route = Route::new(topology, collection, &self.tenant, Instant::now() + timeout);
        route.with_layout(TenantLayout::default())
    }
}
