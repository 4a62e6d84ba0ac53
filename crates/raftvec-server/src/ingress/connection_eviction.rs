//! Closes connections before their memory ends the process.
//!
//! A client controls allocations in the HTTP and TLS libraries that those do not report, and that
//! only the end of the connection frees. Each follows from a read, so this module measures the
//! process after a bounded number of read bytes. See journal/1860-connection-eviction.md.

use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use raftvec_resources::{MemoryStatus, get_core_count, get_memory_budget};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::ingress::connection_monitor::ConnectionMonitor;

/// A frame of 12 bytes opens a stream, which can take 12 KiB.
const MEMORY_PER_READ_BYTE: i64 = 1 << 10;
/// The header of a frame, or the first bytes of a connection, allocate buffers of up to this size.
const MEMORY_PER_READ: i64 = 512 << 10;
/// Bounds what the connections allocate after data or another process has taken the free memory.
const MAX_UNCHECKED_BYTES: i64 = 32 << 20;
const MIN_READ_LIMIT_BYTES: i64 = 2 << 10;
/// A connection keeps about 1.5 KiB for each request of its peak. One above this peak is expendable.
const MAX_GUARANTEED_REQUEST_COUNT: usize = 256;
/// Exceeds the 3 s after which the allocator has returned freed pages to the kernel.
const MAX_LOCKOUT: Duration = Duration::from_secs(5);

static EVICTOR: LazyLock<Mutex<Evictor>> = LazyLock::new(Mutex::default);
/// What the connections may allocate before the next [`Evictor::check_memory`].
static UNCHECKED_BYTES: AtomicI64 = AtomicI64::new(0);
static READ_LIMIT_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
/// The last check closed all connections.
static IS_LOCKED_OUT: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, Debug, PartialEq)]
enum EvictionScope {
    None,
    /// The excess connections, and those that have had many requests in progress.
    Expendable,
    All,
}

struct Policy {
    /// The most available memory since a lockout last failed to free it.
    baseline_bytes: i64,
    lockout_start: Option<Instant>,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            baseline_bytes: i64::MIN,
            lockout_start: None,
        }
    }
}

impl Policy {
    /// Returns the connections to close, and what the others may allocate without a new `status`.
    fn select_scope(&mut self, status: MemoryStatus, now: Instant) -> (EvictionScope, i64) {
        let available_bytes = compute_available_bytes(status);
        let headroom_bytes = (status.limit_bytes - status.growth_limit_bytes) as i64;
        // No connection holds what is still in use, so clients must get the chance to delete data.
        if (self.lockout_start).is_some_and(|start| now - start >= MAX_LOCKOUT) {
            self.baseline_bytes = available_bytes;
        }
        self.baseline_bytes = self.baseline_bytes.max(available_bytes);
        let min_bytes = self.baseline_bytes.min(headroom_bytes / 4) - headroom_bytes / 8;
        if available_bytes < min_bytes {
            self.lockout_start.get_or_insert(now);
            return (EvictionScope::All, 0);
        }
        self.lockout_start = None;
        let scope = if available_bytes < headroom_bytes / 4 {
            EvictionScope::Expendable
        } else {
            EvictionScope::None
        };
        (scope, (available_bytes - min_bytes) / 2)
    }
}

/// The result is negative above a limit that the kernel does not enforce.
fn compute_available_bytes(status: MemoryStatus) -> i64 {
    status.limit_bytes.min(i64::MAX as u64) as i64 - status.used_bytes as i64
}

struct Connection {
    abort_handle: AbortHandle,
    monitor: Arc<ConnectionMonitor>,
    is_excess: bool,
}

/// The connections of all ports.
#[derive(Default)]
struct Evictor {
    policy: Policy,
    /// What the last new measurement allows in addition to [`UNCHECKED_BYTES`].
    spare_bytes: i64,
    connections: HashMap<u64, Connection>,
    last_connection_id: u64,
}

impl Evictor {
    fn check_memory(&mut self) {
        let spare_bytes = self.spare_bytes + UNCHECKED_BYTES.load(Relaxed);
        let (status, spare_bytes) = match spare_bytes {
            1.. => (get_memory_budget().get_status(), spare_bytes),
            _ => (get_memory_budget().sample_status(), i64::MAX),
        };
        let (scope, allowed_bytes) = self.policy.select_scope(status, Instant::now());
        let spare_bytes = spare_bytes.min(allowed_bytes);
        let unchecked_bytes = spare_bytes.min(MAX_UNCHECKED_BYTES);
        self.spare_bytes = spare_bytes - unchecked_bytes;
        let bytes_per_core = compute_available_bytes(status) / get_core_count() as i64;
        let read_limit = MIN_READ_LIMIT_BYTES.max(bytes_per_core / MEMORY_PER_READ_BYTE);
        READ_LIMIT_BYTES.store(read_limit as u64, Relaxed);
        UNCHECKED_BYTES.store(unchecked_bytes, Relaxed);
        let was_locked_out = IS_LOCKED_OUT.swap(scope == EvictionScope::All, Relaxed);
        if scope == EvictionScope::None {
            return;
        }
        let evicted_connections = self.connections.extract_if(|_, connection| {
            scope == EvictionScope::All
                || connection.is_excess
                || connection.monitor.get_peak_request_count() > MAX_GUARANTEED_REQUEST_COUNT
        });
        let connection_count = evicted_connections
            .map(|(_, connection)| connection.abort_handle.abort())
            .count();
        if scope == EvictionScope::All && !was_locked_out {
            tracing::warn!(
                connection_count,
                status.used_bytes,
                status.limit_bytes,
                "closed all HTTP and gRPC connections, because the memory is nearly exhausted"
            );
        }
    }
}

/// Counts `byte_count` that a connection is about to allocate. Fails during a lockout.
pub fn record_allocation(byte_count: i64) -> io::Result<()> {
    if UNCHECKED_BYTES.fetch_sub(byte_count, Relaxed) < byte_count {
        let mut evictor = EVICTOR.lock();
        // Another thread may have checked in the meantime.
        if UNCHECKED_BYTES.load(Relaxed) < 0 {
            evictor.check_memory();
        }
    }
    if IS_LOCKED_OUT.load(Relaxed) {
        return Err(io::ErrorKind::OutOfMemory.into());
    }
    Ok(())
}

/// Returns how much one connection on each core may read before it has processed that input.
pub fn get_read_limit() -> u64 {
    READ_LIMIT_BYTES.load(Relaxed)
}

/// Runs the future that `serve` returns for `stream`, until the connection is evicted.
pub async fn run_until_evicted<F: Future<Output = io::Result<()>>>(
    stream: TcpStream,
    is_excess: bool,
    serve: impl FnOnce(MeasuredStream, Arc<ConnectionMonitor>) -> F,
) -> io::Result<()> {
    struct Registration(u64);
    impl Drop for Registration {
        fn drop(&mut self) {
            EVICTOR.lock().connections.remove(&self.0);
        }
    }
    let (abort_handle, abort_registration) = AbortHandle::new_pair();
    let monitor = Arc::<ConnectionMonitor>::default();
    let connection = Connection {
        abort_handle,
        monitor: monitor.clone(),
        is_excess,
    };
    let _registration = {
        let mut evictor = EVICTOR.lock();
        evictor.last_connection_id += 1;
        let id = evictor.last_connection_id;
        evictor.connections.insert(id, connection);
        Registration(id)
    };
    record_allocation(MEMORY_PER_READ)?;
    let serve = Abortable::new(serve(MeasuredStream(stream), monitor), abort_registration);
    (serve.await).unwrap_or_else(|_| Err(io::ErrorKind::OutOfMemory.into()))
}

/// Counts each read toward the next measurement.
pub struct MeasuredStream(TcpStream);

impl AsyncRead for MeasuredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        let byte_count = (buffer.filled().len() - previous_length) as i64;
        let result = record_allocation(MEMORY_PER_READ + byte_count * MEMORY_PER_READ_BYTE);
        Poll::Ready(result.inspect_err(|_| buffer.set_filled(previous_length)))
    }
}

impl AsyncWrite for MeasuredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::EvictionScope::{All, Expendable, None};
    use super::*;

    /// Each step has the time in seconds, the usage in MiB of a limit of 800, and the expected scope.
    fn check_scopes(steps: &[(u64, u64, EvictionScope)]) {
        let (mut policy, start) = (Policy::default(), Instant::now());
        for &(time_s, used_mib, expected_scope) in steps {
            let status = MemoryStatus {
                used_bytes: used_mib << 20,
                limit_bytes: 800 << 20,
                growth_limit_bytes: 576 << 20,
            };
            let (scope, _) = policy.select_scope(status, start + Duration::from_secs(time_s));
            assert_eq!(scope, expected_scope, "time_s={time_s} used_mib={used_mib}");
        }
    }

    #[test]
    fn expendable_connections_leave_a_quarter_of_the_headroom_and_the_others_an_eighth() {
        check_scopes(&[
            (0, 744, None),
            (0, 745, Expendable),
            (0, 772, Expendable),
            (0, 773, All),
            (1, 772, Expendable),
            // A lockout that freed memory does not raise the threshold of the next one.
            (10, 773, All),
        ]);
    }

    #[test]
    fn lockout_that_frees_no_memory_ends_and_raises_the_threshold_until_the_usage_falls() {
        check_scopes(&[
            (0, 100, None),
            (0, 810, All),
            (4, 810, All),
            (5, 810, Expendable),
            (6, 838, Expendable),
            (6, 839, All),
            (7, 700, None),
            (7, 773, All),
        ]);
    }
}
