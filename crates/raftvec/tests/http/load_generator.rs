//! The harness's HTTP sessions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use raftvec_client::GrpcConfig;
use raftvec_harness::{Database, Dataset, HttpDatabase, LocalCluster, RaftvecDatabase, Workload};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::api::Api;

const TIMEOUT: Duration = Duration::from_mins(1);

async fn create_workload(cluster: &LocalCluster) -> Result<Arc<Workload>> {
    let dataset = Dataset::new(1, 100, 1, 8, 1)?;
    let addresses = cluster.list_grpc_addresses();
    let grpc = RaftvecDatabase::create(&addresses, &GrpcConfig::default(), &dataset).await?;
    Ok(Workload::new(dataset, Box::new(HttpDatabase::new(grpc)?)))
}

async fn query_each_node(workload: &Workload, session: &dyn Database) -> Result<()> {
    for _ in 0..session.get_replica_count() {
        let now = workload.get_time();
        let query = workload.send_query_in_session(workload.plan_query(now), session, now);
        timeout(TIMEOUT, query).await??;
    }
    Ok(())
}

#[test]
fn reconnected_session_shares_no_connection_with_the_original() -> Result<()> {
    let runtime = Runtime::new()?;
    let api = runtime.block_on(Api::start());
    let workload = runtime.block_on(create_workload(&api.cluster))?;
    let original = &*workload.database;
    let reconnected = original.reconnect_session()?;
    let reconnected = reconnected.as_deref().unwrap_or(original);

    // After `block_on` returns, a request on one of this runtime's connections would never end.
    let other_runtime = Builder::new_current_thread().enable_all().build()?;
    other_runtime.block_on(query_each_node(&workload, reconnected))?;
    runtime.block_on(query_each_node(&workload, original))
}
