//! Makes all reads of a request use one view of each shard. See
//! journal/3300-one-view-for-each-request.md.
//!
//! The first read of a shard has the request's consistency, and its replica retains the view. The
//! later reads name that view, and prefer that replica. The router renews the view until the request
//! ends. See journal/3351-batch-ran-twice.md.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftvec_api::read_request::Operation;
use raftvec_api::{Count, Error, ReadResponse, Result, ViewPin};
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout_at};

use crate::read::{Reader, ShardRead};
use crate::replicas::batching::Dispatch;
use crate::routing::Route;

/// A request that ends sooner sends no renewal.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(200);
/// A view must outlast a delayed renewal.
const MIN_RETENTION: Duration = Duration::from_millis(500);
/// Bounds how long a finished request keeps replaced items in a replica's memory.
const MAX_RETENTION: Duration = Duration::from_secs(2);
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
    attempt_start_time: tokio::time::Instant,
    is_lost: AtomicBool,
    /// A task for each view. Dropping the set aborts them.
    renewal_tasks: Mutex<JoinSet<()>>,
    /// By collection UUID and shard index.
    slots: Mutex<HashMap<(String, u32), ViewSlot>>,
    /// The layout epoch and version with which a tenant was read, by collection UUID and tenant.
    layouts: Mutex<HashMap<(String, String), (u64, u64)>>,
}

fn compute_retention_ms(start_time: Instant) -> u64 {
    let retention = RETENTION_FACTOR * start_time.elapsed();
    retention.clamp(MIN_RETENTION, MAX_RETENTION).as_millis() as u64
}

impl PinnedViews {
    /// `start_time` is that of the request's first attempt.
    pub fn new(scope: ViewScope, start_time: Instant) -> Self {
        Self {
            scope,
            start_time,
            attempt_start_time: tokio::time::Instant::now(),
            is_lost: AtomicBool::new(false),
            renewal_tasks: Mutex::default(),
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
        ViewPin {
            position,
            retention_ms: compute_retention_ms(self.start_time),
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
            if let Some(position) = position {
                self.start_renewals(views, read.shard_index, PinnedView { node_id, position })?;
            }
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
                let answer = self.call_view_replica(views, read, operation).await?;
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

    /// Like [`Self::call_replicas`]. If another replica answers that it lacks the view, waits for the
    /// preferred one, which may only be paused, for at most the time that a restart would lose.
    async fn call_view_replica(
        &self,
        views: &PinnedViews,
        read: ShardRead,
        operation: &Operation,
    ) -> Result<(ReadResponse, u64)> {
        let now = tokio::time::Instant::now();
        let answer = self.call_replicas(read, operation).await?;
        // Half of the timeout remains for a restart.
        let max_wait = (now - views.attempt_start_time)
            .min(MAX_RETENTION)
            .min(self.route.deadline.saturating_duration_since(now) / 2);
        if answer.0.result.is_some()
            || read.preferred_node_id == Some(answer.1)
            || now.elapsed() >= max_wait
        {
            return Ok(answer);
        }
        let reader = Reader {
            node_id: read.preferred_node_id,
            ..*self
        };
        let call = Box::pin(reader.call_replicas(read, operation));
        Ok(match timeout_at(now + max_wait, call).await {
            Ok(Ok(preferred_answer)) => preferred_answer,
            _ => answer,
        })
    }

    /// Sends a count without a filter to `view` periodically, until `views` is dropped or the request's
    /// deadline passes. The replica then retains the view while the request reads other shards.
    fn start_renewals(
        &self,
        views: &PinnedViews,
        shard_index: u32,
        view: PinnedView,
    ) -> Result<()> {
        let replicas = self.route.get_shard(shard_index)?.replicas.load();
        let Some(replica) = (replicas.iter()).find(|replica| replica.get_node_id() == view.node_id)
        else {
            return Ok(());
        };
        let read = ShardRead {
            shard_index,
            token_position: Some(view.position),
            view_pin: Some(views.build_pin(Some(view.position))),
            preferred_node_id: None,
        };
        let dispatch = Dispatch {
            replica: replica.clone(),
            send_time: None,
            is_hedge: false,
            is_delayed: false,
        };
        let mut request = self.build_request(&read, &Operation::Count(Count::default()), &dispatch);
        let (connector, start_time) = (&self.route.topology.connector, views.start_time);
        let connector = (connector.bind_to_request()).unwrap_or_else(|| connector.clone());
        let renew_view = async move {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                if let Some(pin) = &mut request.view_pin {
                    pin.retention_ms = compute_retention_ms(start_time);
                }
                // The request's next read of the shard detects a lost view.
                let _ = (connector.read(&dispatch.replica.host.node, request.clone(), None)).await;
            }
        };
        let task = timeout_at(self.route.deadline, renew_view);
        views.renewal_tasks.lock().spawn(async { _ = task.await });
        Ok(())
    }
}
