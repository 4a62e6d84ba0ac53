//! Makes all reads of a request use one view of each shard. See
//! journal/3300-one-view-for-each-request.md.
//!
//! The first read of a shard has the request's consistency, and its replica retains the view. The
//! later reads name that view, and prefer that replica.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftvec_api::read_request::Operation;
use raftvec_api::{Error, ReadResponse, Result, ViewPin};
use tokio::sync::OnceCell;

use crate::read::{Reader, ShardRead};
use crate::routing::Route;

/// A view must outlast the slowest shard of a round, and a failover in it.
const MIN_RETENTION: Duration = Duration::from_millis(500);
/// A slower request asks for this multiple of the time that it has taken, earlier attempts included.
const RETENTION_FACTOR: u32 = 4;

/// What the views of a request must be current for.
#[derive(Clone, Copy, Default)]
pub struct ViewScope {
    /// Otherwise they serve one tenant, and do not wait for the writes of the others.
    pub covers_all_tenants: bool,
    /// The views are as current as a linearizable read, whatever the token of their first read is.
    pub is_linearizable: bool,
}

#[derive(Clone, Copy)]
struct PinnedView {
    node_id: u64,
    position: u64,
}

/// It holds `None` if the first answer came from a node of release 0.4.0, which pins no view.
type ViewSlot = Arc<OnceCell<Option<PinnedView>>>;

/// The views that one attempt of a request reads. See [`crate::Session::with_pinned_views`].
pub struct PinnedViews {
    scope: ViewScope,
    start_time: Instant,
    is_lost: AtomicBool,
    /// By collection UUID and shard index.
    slots: Mutex<HashMap<(String, u32), ViewSlot>>,
    /// The layout epoch and version with which a tenant was read, by collection UUID and tenant.
    layouts: Mutex<HashMap<(String, String), (u64, u64)>>,
}

impl PinnedViews {
    /// `start_time` is that of the request's first attempt.
    pub fn new(scope: ViewScope, start_time: Instant) -> Self {
        Self {
            scope,
            start_time,
            is_lost: AtomicBool::new(false),
            slots: Mutex::default(),
            layouts: Mutex::default(),
        }
    }

    /// Returns whether a read has failed because it could not use the view of the earlier ones. The
    /// request can then start again with new views.
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Relaxed)
    }

    fn report_loss(&self, message: String) -> Error {
        self.is_lost.store(true, Relaxed);
        Error::unavailable(message)
    }

    /// Fails if the tenant of `route` has been read with another layout, or is outside the scope.
    fn record_layout(&self, route: &Route<'_>) -> Result<()> {
        let layout = (route.layout_epoch, route.layout_version);
        let key = (route.collection.uuid.clone(), route.tenant.to_owned());
        let mut layouts = self.layouts.lock();
        if *layouts.entry(key).or_insert(layout) != layout {
            let tenant = route.tenant;
            return Err(self.report_loss(format!("tenant {tenant:?} moved during the request")));
        }
        if layouts.len() > 1 && !self.scope.covers_all_tenants {
            return Err(self.report_loss("the views cover only one tenant".to_owned()));
        }
        Ok(())
    }

    fn build_pin(&self, position: Option<u64>) -> ViewPin {
        let retention = MIN_RETENTION.max(RETENTION_FACTOR * self.start_time.elapsed());
        ViewPin {
            position,
            retention_ms: retention.as_millis() as u64,
            covers_all_tenants: self.scope.covers_all_tenants && position.is_none(),
        }
    }

    /// Returns whether the reads of a shard already go to one view.
    pub(super) fn has_view(&self, route: &Route<'_>, shard_index: u32) -> bool {
        matches!(self.get_slot(route, shard_index).get(), Some(Some(_)))
    }

    fn get_slot(&self, route: &Route<'_>, shard_index: u32) -> ViewSlot {
        let key = (route.collection.uuid.clone(), shard_index);
        self.slots.lock().entry(key).or_default().clone()
    }
}

impl Reader<'_> {
    /// Like [`Self::call_replicas`], on the shard's view in `views`. Concurrent reads of a shard
    /// without one wait for the first.
    pub(super) async fn read_pinned_view(
        &self,
        views: &PinnedViews,
        mut read: ShardRead,
        operation: &Operation,
    ) -> Result<(ReadResponse, u64)> {
        let slot = views.get_slot(self.route, read.shard_index);
        let mut first_answer = None;
        let pin_view = async {
            let read = ShardRead {
                view_pin: Some(views.build_pin(None)),
                token_position: (read.token_position).filter(|_| !views.scope.is_linearizable),
                ..read
            };
            let (response, node_id) = self.call_replicas(read, operation).await?;
            let position = response.view_position;
            first_answer = Some((response, node_id));
            Ok::<_, Error>(position.map(|position| PinnedView { node_id, position }))
        };
        let view = *slot.get_or_try_init(|| pin_view).await?;
        let answer = match (first_answer, view) {
            (Some(answer), _) => answer,
            (None, None) => self.call_replicas(read, operation).await?,
            (None, Some(PinnedView { node_id, position })) => {
                // The view is current enough, so the replica need not ask the leader again.
                read.token_position = read.token_position.max(Some(position));
                read.view_pin = Some(views.build_pin(Some(position)));
                read.preferred_node_id = Some(node_id);
                let answer = self.call_replicas(read, operation).await?;
                // A hedge may have reached a node of release 0.4.0, which answers without a view.
                let ignores_pin = answer.0.view_position.is_none()
                    && answer.0.result.is_some()
                    && self.route.topology.get_cluster_version() < raftvec_api::CLUSTER_VERSION_5;
                if answer.0.view_position != Some(position) && !ignores_pin {
                    return Err(views.report_loss(format!(
                        "shard {} no longer has the view at position {position}",
                        read.shard_index
                    )));
                }
                answer
            }
        };
        views.record_layout(self.route)?;
        Ok(answer)
    }
}
