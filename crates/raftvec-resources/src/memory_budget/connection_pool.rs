//! The memory of connections: their buffers, their open streams and their backlogs.
//!
//! It reduces the capacity of no other pool, because most streams are idle and never use their part.

use std::sync::atomic::Ordering::Relaxed;

use super::{MemoryBudget, MemoryRefusal, Reservation, ReservedTotal};

/// A connection may always have this backlog, so stalled connections cannot block the others.
const GUARANTEED_BACKLOG_BYTES: u64 = 128 << 10;
/// Connections with a greater backlog get half of the memory for backlogs.
const MAX_SMALL_BACKLOG_BYTES: u64 = 1 << 20;
/// The buffers of an idle HTTP/2 connection.
const CONNECTION_BYTES: u64 = 96 << 10;
/// A port accepts this many connections at any usage.
const GUARANTEED_CONNECTION_COUNT: u64 = 256;
/// Open streams get at least this fraction of the limit. So do backlogs, and a port's connections.
const MIN_BUFFER_SHARE_DIVISOR: u64 = 32;

#[derive(Default)]
pub(super) struct ConnectionPool {
    streams: ReservedTotal,
    /// It can exceed its capacity.
    backlogs: ReservedTotal,
}

impl ConnectionPool {
    pub fn get_reserved_bytes(&self) -> u64 {
        self.streams.get_byte_count() + self.backlogs.get_byte_count()
    }
}

impl MemoryBudget {
    /// Reserves the buffers of a long-lived stream. All streams together get
    /// [`super::MemoryStatus::get_loadable_bytes`], or a 32nd of the limit if that is more.
    pub fn reserve_stream(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let capacity = self.get_buffer_capacity();
        self.connections.streams.reserve_bytes(byte_count, capacity)
    }

    /// Counts `byte_count` of a connection's backlog: its waiting requests and unsent responses.
    pub fn charge_backlog(&self, byte_count: u64) -> Reservation<'_> {
        self.connections.backlogs.charge_bytes(byte_count)
    }

    /// Returns whether a connection for which [`Self::charge_backlog`] has counted
    /// `connection_bytes` may continue. All backlogs together get as much as the streams do.
    pub fn has_memory_for_backlog(&self, connection_bytes: u64) -> bool {
        let total_bytes = self.connections.backlogs.get_byte_count();
        let weighted_bytes = match connection_bytes {
            ..=GUARANTEED_BACKLOG_BYTES => return true,
            _ if connection_bytes <= MAX_SMALL_BACKLOG_BYTES => total_bytes,
            _ => 2 * total_bytes,
        };
        // The first comparison takes no lock.
        weighted_bytes <= self.get_min_buffer_share()
            || weighted_bytes <= self.get_buffer_capacity()
    }

    /// Returns how much any backlog can grow before [`Self::has_memory_for_backlog`] may refuse it.
    /// It takes no lock, and excludes the headroom, which can shrink until the next sample.
    pub fn get_spare_backlog_bytes(&self) -> u64 {
        let capacity = self
            .get_min_buffer_share()
            .max(self.available_bytes.load(Relaxed));
        (capacity / 2).saturating_sub(self.connections.backlogs.get_byte_count())
    }

    /// Returns how many connections a port accepts and keeps at any usage. Further ones are excess.
    pub fn get_guaranteed_connection_count(&self) -> u64 {
        let share = self.get_min_buffer_share();
        GUARANTEED_CONNECTION_COUNT.max(share / CONNECTION_BYTES)
    }

    /// Returns whether a port that has `connection_count` connections may accept another.
    pub fn has_memory_for_connection(&self, connection_count: u64) -> bool {
        connection_count < self.get_guaranteed_connection_count()
            || !self.measure_status(CONNECTION_BYTES).is_exhausted()
    }

    fn get_min_buffer_share(&self) -> u64 {
        self.limit_bytes.load(Relaxed) / MIN_BUFFER_SHARE_DIVISOR
    }

    /// Returns the capacity for the buffers of streams, and that for the backlogs of connections.
    fn get_buffer_capacity(&self) -> u64 {
        self.get_status()
            .get_loadable_bytes()
            .max(self.get_min_buffer_share())
    }
}
