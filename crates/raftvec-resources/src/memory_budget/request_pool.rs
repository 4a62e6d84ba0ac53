//! The memory of requests and responses.
//!
//! Small ones have fixed shares, which take no lock and which nothing large can use. Large ones get
//! what the measured usage leaves. The reservation of a response lasts until it has been sent, so
//! unread responses count twice and cannot take all free memory.

use std::sync::atomic::Ordering::Relaxed;

use super::{MemoryBudget, MemoryRefusal, Reservation, ReservedTotal};

/// Requests up to this size use the share of small requests.
pub const MAX_SMALL_REQUEST_BYTES: u64 = 128 << 10;
/// Responses up to this size have a share of their own too. Those above
/// [`MAX_SMALL_REQUEST_BYTES`] get half of it.
const MAX_SMALL_RESPONSE_BYTES: u64 = 512 << 10;
/// More small requests in progress would only wait longer.
const MAX_SMALL_SHARE_BYTES: u64 = 512 << 20;

#[derive(Default)]
pub(super) struct RequestPool {
    small_requests: ReservedTotal,
    /// Separate, so that unread responses cannot displace deletes, nor waiting writes responses.
    small_responses: ReservedTotal,
    large: ReservedTotal,
}

impl RequestPool {
    pub fn get_reserved_bytes(&self) -> u64 {
        self.small_requests.get_byte_count()
            + self.small_responses.get_byte_count()
            + self.large.get_byte_count()
    }
}

impl MemoryBudget {
    /// Reserves memory for a request in progress, or for something derived from it.
    pub fn reserve_request(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        self.reserve_within_share(byte_count, self.get_small_share())
    }

    /// Like [`Self::reserve_request`], for a request that may wait for seconds. Small ones leave
    /// half of their share to reads.
    pub fn reserve_write(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        self.reserve_within_share(byte_count, self.get_small_share() / 2)
    }

    /// Reserves memory for the response to a read. It always succeeds in a process without a limit.
    pub fn reserve_response(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let capacity = match byte_count {
            ..=MAX_SMALL_REQUEST_BYTES => self.get_small_share() / 2,
            _ if byte_count <= MAX_SMALL_RESPONSE_BYTES => self.get_small_share() / 4,
            _ => 0,
        };
        (self
            .requests
            .small_responses
            .reserve_bytes(byte_count, capacity))
        .or_else(|_| self.reserve_large(byte_count))
    }

    /// Reserves `byte_count` for the copies of a request for `destination_count` shards or tenants.
    /// Small copies get up to half of the share of small requests, which unread responses cannot
    /// take. It always succeeds in a process without a limit.
    pub fn reserve_copies(
        &self,
        byte_count: u64,
        destination_count: u64,
    ) -> Result<Reservation<'_>, MemoryRefusal> {
        let capacity = match byte_count / destination_count.max(1) {
            ..=MAX_SMALL_REQUEST_BYTES => self.get_small_share() / 2,
            _ => 0,
        };
        (self
            .requests
            .small_requests
            .reserve_bytes(byte_count, capacity))
        .or_else(|_| self.reserve_response(byte_count))
    }

    fn get_small_share(&self) -> u64 {
        (self.limit_bytes.load(Relaxed) / 16)
            .clamp(2 * MAX_SMALL_REQUEST_BYTES, MAX_SMALL_SHARE_BYTES)
    }

    fn reserve_within_share(
        &self,
        byte_count: u64,
        share: u64,
    ) -> Result<Reservation<'_>, MemoryRefusal> {
        match byte_count {
            ..=MAX_SMALL_REQUEST_BYTES => self
                .requests
                .small_requests
                .reserve_bytes(byte_count, share),
            _ => self.reserve_large(byte_count),
        }
    }

    fn reserve_large(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let status = self.measure_status(byte_count);
        let growth_bytes = self
            .get_reserved_growth_bytes()
            .min(status.get_available_bytes());
        let unavailable_bytes = status.used_bytes + growth_bytes + self.get_small_share();
        let capacity = status.limit_bytes.saturating_sub(unavailable_bytes);
        self.requests.large.reserve_bytes(byte_count, capacity)
    }
}
