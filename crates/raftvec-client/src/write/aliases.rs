//! The writes to a collection that has lost an alias: its fence, and the lookup of a retry's result.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use raftvec_api::write_request::Operation;
use raftvec_api::{Error, ErrorCode, FenceAliases, FetchResult, Result, Topology};
use tokio::time::Instant;

use crate::read::merge::merge_write_results;
use crate::routing::Route;
use crate::routing::topology::TopologyCache;
use crate::write::Writer;

/// Longer than an election.
const FENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// See [`crate::Client::fence_aliases`].
pub(crate) async fn fence_aliases(
    cache: &std::sync::Arc<TopologyCache>,
    topology: &Topology,
    names: &[&str],
) -> Result<()> {
    let mut versions = BTreeMap::new();
    let histories = names
        .iter()
        .filter_map(|name| topology.alias_histories.get(*name));
    for former in histories.flat_map(|history| &history.collections) {
        let version = versions.entry((&former.name, &former.uuid)).or_default();
        *version = former.topology_version.max(*version);
    }
    if !versions.is_empty() {
        cache.fetch(false).await?;
    }
    let fence_collection = async |((name, uuid), topology_version): ((&String, &String), u64)| {
        if let Some(collection) = cache
            .find_collection(name)
            .filter(|known| known.uuid == *uuid)
        {
            let route = Route::new(cache, collection, "", Instant::now() + FENCE_TIMEOUT);
            let writer = Writer {
                route: &route.with_all_shards(),
                caller_write_id: None,
                node_id: None,
            };
            let fence = Operation::FenceAliases(FenceAliases { topology_version });
            match merge_write_results(writer.write_parts(&writer.route.broadcast(&fence)).await) {
                Ok(_) => return Ok(()),
                Err(_)
                    if route
                        .collection
                        .is_deleted
                        .load(std::sync::atomic::Ordering::Relaxed) => {}
                Err(error) => {
                    return Err(Error::unavailable(format!(
                        "collection {name:?} may still serve its former alias: {}",
                        error.message
                    )));
                }
            }
        }
        // The shards of a deleted collection answer until its deletion has finished.
        cache.fetch_collection(name).await.map(drop)
    };
    let mut fences = Vec::new();
    for entry in versions {
        fences.push(fence_collection(entry));
    }
    try_join_all(fences).await.map(drop)
}

impl Writer<'_> {
    /// Fails if a former collection of the alias has the result of an earlier attempt. Success would
    /// acknowledge a write that the current collection lacks, and let a batch continue in that one.
    pub(crate) async fn check_former_collections(&self, operation: &Operation) -> Result<()> {
        let Route {
            topology,
            tenant,
            deadline,
            ..
        } = self.route;
        for collection in (self.route.alias.iter()).flat_map(|alias| &alias.former_collections) {
            let route = Route::new(topology, collection.clone(), tenant, *deadline);
            if route.check_tenant(operation.changes_schema()).is_err() {
                continue;
            }
            let writer = Writer {
                route: &route,
                node_id: None,
                ..*self
            };
            let lookup = Operation::FetchResult(FetchResult {});
            let result = match operation {
                // These change only a layout, which each collection has for itself.
                Operation::DeclareTenant(_)
                | Operation::MergeDeletedTenant(_)
                | Operation::MoveTenant(_) => continue,
                _ if operation.changes_schema() && tenant.is_empty() => {
                    merge_write_results(writer.write_shards_with_schema(&lookup, &[]).await)
                }
                _ => (writer.write_across_layouts(operation, true).await)
                    .map(|(response, _)| response),
            };
            match result {
                // Only a change for all tenants gets the latter, since it follows no layout.
                Err(error) if error.is_alias_outdated || error.code() == ErrorCode::StaleLayout => {
                }
                Err(error)
                    if error.code() == ErrorCode::StaleTopology || error.is_final_refusal() =>
                {
                    return Err(error);
                }
                Err(error) => {
                    return Err(error.add_context(format_args!(
                        "the alias's former collection {:?} may have an earlier attempt of this \
                         Idempotency-Key or write id",
                        collection.spec.name
                    )));
                }
                Ok(response) => {
                    let error = Error::failed_precondition(format!(
                        "an earlier attempt with this Idempotency-Key or write id has applied to \
                         the alias's former collection {:?}; use a new one to write to {:?} too",
                        collection.spec.name, self.route.collection.spec.name
                    ));
                    return Err(error.add_token(&response.token.unwrap_or_default()));
                }
            }
        }
        Ok(())
    }
}
