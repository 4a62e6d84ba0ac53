//! The memory that a replica holds for the writes that its leader has announced.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use raftvec_api::{CommandAnnotations, GrowthAnnouncement};
use raftvec_resources::{Reservation, get_memory_budget};
use raftvec_store::Shard;
use xxhash_rust::xxh3::xxh3_64;

/// Ends a reservation whose leader has failed. That of a started bulk edit ends with the edit.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(15);

struct AnnouncedWrite {
    announcement: GrowthAnnouncement,
    /// `None` if the node lacked the memory.
    reservation: Option<Reservation<'static>>,
    expiry_time: Instant,
    is_bulk_edit: bool,
}

/// By the id of the announcement.
#[derive(Default)]
pub struct AnnouncedGrowth(Mutex<BTreeMap<u64, AnnouncedWrite>>);

pub fn hash_tenant(tenant: &str) -> u64 {
    xxh3_64(tenant.as_bytes())
}

fn decode_announcement(command: &Bytes) -> Option<GrowthAnnouncement> {
    CommandAnnotations::decode(&**command)
        .ok()?
        .growth_announcement
}

impl AnnouncedGrowth {
    /// Reserves the memory that `command` announces, on a follower.
    pub fn observe_received_command(&self, command: &Bytes) {
        if let Some(announcement) = decode_announcement(command)
            && announcement.byte_count > 0
            && !self.0.lock().contains_key(&announcement.id)
        {
            let reservation = get_memory_budget().reserve_growth(announcement.byte_count, u64::MAX);
            self.add_write(announcement, reservation.ok());
        }
    }

    /// Ends a reservation only once the entries before `command` have allocated their memory.
    pub fn observe_applied_command(&self, command: &Bytes) {
        if let Some(GrowthAnnouncement {
            id, byte_count: 0, ..
        }) = decode_announcement(command)
        {
            self.remove_write(id);
        }
    }

    pub fn add_write(
        &self,
        announcement: GrowthAnnouncement,
        reservation: Option<Reservation<'static>>,
    ) {
        let write = AnnouncedWrite {
            announcement,
            reservation,
            expiry_time: Instant::now() + RESERVATION_TIMEOUT,
            is_bulk_edit: false,
        };
        self.0.lock().insert(announcement.id, write);
    }

    pub fn remove_write(&self, id: u64) {
        self.0.lock().remove(&id);
    }

    /// Releases what the steps of bulk edits have allocated, and the expired reservations.
    pub fn update_reservations(&self, shard: &Shard) {
        let mut writes = self.0.lock();
        if writes.is_empty() {
            return;
        }
        let (edits, now) = (shard.list_bulk_edits(), Instant::now());
        writes.retain(|_, write| {
            let GrowthAnnouncement {
                tenant_hash,
                byte_count,
                ..
            } = write.announcement;
            let edit = edits
                .iter()
                .find(|(tenant, _)| hash_tenant(tenant) == tenant_hash);
            let Some((_, remaining_fraction)) = edit else {
                return !write.is_bulk_edit && now < write.expiry_time;
            };
            write.is_bulk_edit = true;
            if let Some(reservation) = &mut write.reservation {
                reservation.shrink_to((byte_count as f64 * remaining_fraction) as u64);
            }
            true
        });
    }

    /// Returns what this shard's leader may promise: the node's available memory, less what others
    /// have reserved. The leader itself counts the writes that it has announced.
    pub fn get_available_bytes(&self) -> u64 {
        let (budget, writes) = (get_memory_budget(), self.0.lock());
        let (mut own_bytes, mut max_bytes) = (0, u64::MAX);
        for write in writes.values() {
            match &write.reservation {
                Some(reservation) => own_bytes += reservation.get_byte_count(),
                None => max_bytes = max_bytes.min(write.announcement.byte_count - 1),
            }
        }
        let other_bytes = budget.get_reserved_growth_bytes().saturating_sub(own_bytes);
        let available_bytes = budget.get_status().get_available_bytes();
        available_bytes.saturating_sub(other_bytes).min(max_bytes)
    }
}
