//! Charges the gRPC errors that wait for a socket to the connection's backlog.
//!
//! An error has only headers, so no body reports when it has been sent. Headers are exempt from flow
//! control: the HTTP/2 library has sent them all unless its last write was pending.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use crate::ingress::connection_backlog::{BacklogCharge, ConnectionBacklog};

/// The HTTP/2 stream of an unsent error, with its headers.
const ERROR_BYTES: usize = 2 << 10;
/// Up to this many unsent errors never close a connection.
const GUARANTEED_ERROR_COUNT: usize = 64;

/// The errors of one connection since it last had nothing to write.
pub struct UnsentErrors {
    backlog: ConnectionBacklog,
    error_count: AtomicUsize,
    charge: Mutex<Option<BacklogCharge>>,
}

impl UnsentErrors {
    pub fn new(backlog: ConnectionBacklog) -> Self {
        Self {
            backlog,
            error_count: AtomicUsize::new(0),
            charge: Mutex::new(None),
        }
    }

    pub fn record_error(&self) {
        self.error_count.fetch_add(1, Relaxed);
    }

    /// Call after each poll of the connection. Fails if the connection must be closed, because a
    /// refusal of its further requests would only add errors.
    pub fn update_charge(&self, is_socket_blocked: bool) -> io::Result<()> {
        let error_count = self.error_count.load(Relaxed);
        if error_count == 0 {
            return Ok(());
        }
        let mut charge = self.charge.lock();
        *charge = None;
        let byte_count = error_count * ERROR_BYTES;
        if !is_socket_blocked {
            self.error_count.store(0, Relaxed);
        } else if error_count <= GUARANTEED_ERROR_COUNT {
            *charge = Some(self.backlog.charge_bytes(byte_count));
        } else {
            let result = self.backlog.reserve_bytes(byte_count);
            *charge = Some(result.map_err(io::Error::other)?);
        }
        Ok(())
    }
}
