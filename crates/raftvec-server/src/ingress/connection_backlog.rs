//! Counts the memory that a connection holds because its client sends faster than it reads.
//!
//! The response to a write cannot be refused, so adding to a backlog always succeeds. The limit
//! applies to the connection's next request, which has had no effect yet.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::Body;
use axum::http::Extensions;
use http_body_util::BodyExt;
use raftvec_api::{Error, Result};
use raftvec_resources::{Reservation, attach_guard, get_memory_budget};

/// The byte count of one connection. It is an extension of each request.
#[derive(Clone, Default)]
pub struct ConnectionBacklog(Arc<State>);

#[derive(Default)]
struct State {
    byte_count: AtomicU64,
    /// Each running call holds a clone.
    call_token: Arc<()>,
}

/// A part of a [`ConnectionBacklog`], until this is dropped.
pub struct BacklogCharge {
    backlog: ConnectionBacklog,
    reservation: Reservation<'static>,
}

impl ConnectionBacklog {
    pub fn from_extensions(extensions: &Extensions) -> Self {
        extensions.get().cloned().unwrap_or_default()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.0.byte_count.load(Relaxed)
    }

    /// Counts a call that needs no further input from its client, until the result is dropped.
    pub fn start_call(&self) -> Arc<()> {
        self.0.call_token.clone()
    }

    pub fn count_running_calls(&self) -> usize {
        Arc::strong_count(&self.0.call_token) - 1
    }

    /// Adds `byte_count`, even if that exceeds the budget.
    pub fn charge_bytes(&self, byte_count: usize) -> BacklogCharge {
        self.0.byte_count.fetch_add(byte_count as u64, Relaxed);
        BacklogCharge {
            backlog: self.clone(),
            reservation: get_memory_budget().charge_backlog(byte_count as u64),
        }
    }

    /// Adds `byte_count`, or fails with `OVERLOADED` if the backlog would exceed the budget.
    pub fn reserve_bytes(&self, byte_count: usize) -> Result<BacklogCharge> {
        let charge = self.charge_bytes(byte_count);
        let backlog_bytes = self.get_byte_count();
        if get_memory_budget().has_memory_for_backlog(backlog_bytes) {
            return Ok(charge);
        }
        Err(Error::overloaded(format!(
            "the node lacks the memory for the {backlog_bytes} bytes of this connection's requests in progress and unread responses"
        )))
    }

    /// Returns a body whose chunks count until they have been sent. The body and its chunks keep `guard`.
    pub fn charge_body(self, body: Body, guard: impl Clone + Send + 'static) -> Body {
        Body::new(body.map_frame(move |frame| {
            frame.map_data(|data| {
                // The capacity of an encoder's buffer grows by doubling.
                let charge = self.charge_bytes(2 * data.len());
                attach_guard(data, (charge, guard.clone()))
            })
        }))
    }
}

impl Drop for BacklogCharge {
    fn drop(&mut self) {
        (self.backlog.0.byte_count).fetch_sub(self.reservation.get_byte_count(), Relaxed);
    }
}
