//! What all reads of a request share: the deadline, the collection, the admission rank, and one view of
//! each shard. See journal/3300-one-view-for-each-request.md.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use raftvec_api::{Error, Result};
use raftvec_client::{PinnedViews, RequestScope, Session, ViewScope};
use raftvec_mutation::Mutation;

use crate::hit_memory::HitMemory;

/// A failover or a move costs one attempt. More losses mean that the replicas cannot keep the views.
const MAX_ATTEMPT_COUNT: u32 = 5;

/// The only source of the sessions with which a plan reads items.
pub struct ReadContext {
    start_time: Instant,
    timeout: Duration,
    request_scope: Arc<RequestScope>,
    scope: ViewScope,
    /// Absent while the request is expected to have only one read.
    views: Option<Arc<PinnedViews>>,
    /// Counts the reads without `views`.
    read_count: AtomicU32,
    attempt_count: u32,
    /// What this attempt has read and keeps until its end.
    memory: HitMemory,
}

impl ReadContext {
    /// Creates the context of a request with one read.
    pub fn new(start_time: Instant, timeout: Duration, scope: ViewScope) -> Self {
        Self {
            start_time,
            timeout,
            request_scope: Arc::default(),
            scope,
            views: None,
            read_count: AtomicU32::new(0),
            attempt_count: 1,
            memory: HitMemory::default(),
        }
    }

    /// Makes the later reads use one view of each shard.
    pub fn pin_views(&mut self) {
        let (scope, start_time) = (self.scope, self.start_time);
        (self.views).get_or_insert_with(|| Arc::new(PinnedViews::new(scope, start_time)));
    }

    /// Ends the renewals of the views, unless another context shares them.
    pub fn release_views(&mut self) {
        self.views = None;
    }

    /// Returns the context for one search of a batch, with the views of this one.
    pub fn share_views(&mut self) -> Self {
        self.pin_views();
        Self {
            views: self.views.clone(),
            request_scope: self.request_scope.clone(),
            read_count: AtomicU32::new(0),
            memory: HitMemory::default(),
            ..*self
        }
    }

    /// Charges `byte_count` to the memory budget until the attempt ends.
    pub fn retain_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.memory.add_bytes(byte_count)
    }

    pub fn get_deadline(&self) -> Instant {
        self.start_time + self.timeout
    }

    /// Returns a copy of `session` for one read of items.
    pub fn bind_session(&self, session: &Session) -> Result<Session> {
        let session = self.bind_schema_session(session)?;
        match &self.views {
            Some(_) if raftvec_mutation::is_enabled(Mutation::ReadWithoutPinnedViews) => {
                Ok(session)
            }
            Some(views) => Ok(session.with_pinned_views(views.clone())),
            None if self.read_count.fetch_add(1, Relaxed) == 0 => Ok(session),
            // `prepare_retry` pins the views, so a plan that omits `pin_views` is only slower.
            None => Err(Error::unavailable("a second read needs pinned views")),
        }
    }

    /// Returns a copy of `session` for a read of the schema, which needs no view.
    pub fn bind_schema_session(&self, session: &Session) -> Result<Session> {
        match self.timeout.checked_sub(self.start_time.elapsed()) {
            Some(timeout) => {
                Ok((session.with_timeout(timeout)).with_request_scope(&self.request_scope))
            }
            None => Err(Error::deadline_exceeded(format!(
                "the query did not finish within its timeout of {:?}",
                self.timeout
            ))),
        }
    }

    /// Returns `error`, unless the request should discard what it has read and start again.
    pub fn prepare_retry(&mut self, error: Error) -> Result<()> {
        let is_lost = match &self.views {
            Some(views) => views.is_lost(),
            None => self.read_count.load(Relaxed) > 1,
        };
        if !is_lost {
            return Err(error);
        }
        if self.attempt_count == MAX_ATTEMPT_COUNT {
            return Err(Error::overloaded(format!(
                "the request lost its view of a shard in {MAX_ATTEMPT_COUNT} attempts: {}",
                error.message
            )));
        }
        self.attempt_count += 1;
        self.memory = HitMemory::default();
        (self.views, self.scope.covers_all_tenants) = (None, true);
        self.pin_views();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use raftvec_client::Client;

    use super::*;

    #[test]
    fn second_read_without_views_starts_the_request_again_with_views() {
        let client = Client::new(Vec::<String>::new(), Default::default()).unwrap();
        let (session, timeout) = (client.open_session("items"), Duration::from_hours(1));
        let mut context = ReadContext::new(Instant::now(), timeout, ViewScope::default());
        assert!(context.bind_session(&session).is_ok());
        let other_error = Error::unavailable("the shard has no leader");
        assert_eq!(context.prepare_retry(other_error.clone()), Err(other_error));
        let error = context.bind_session(&session).err().unwrap();
        assert_eq!(context.prepare_retry(error), Ok(()));
        assert!(context.views.is_some());
        assert!(context.bind_session(&session).is_ok());
    }
}
