//! Reserves the memory of a write on all voters of its shard.
//!
//! A follower reports the same free memory to the leaders of all its shards. A leader that is about
//! to use much of it therefore first commits an announcement, for which each replica reserves. It
//! proposes the write only if the reports that follow still have room for it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use raftvec_api::shard_command::Kind;
use raftvec_api::{Error, ErrorCode, GrowthAnnouncement, Result};
use raftvec_resources::{Reservation, get_memory_budget};
use tokio::time::{Instant, sleep};

use crate::ShardReplica;
use crate::memory::{create_full_error, reserve_growth};
use crate::proposals::propose_annotated_command;
use crate::shard_machine::announced_growth::hash_tenant;

/// A smaller write has applied, and is in the reports, before many others are admitted.
const MIN_ANNOUNCED_BYTES: u64 = 4 << 20;
/// This many leaders can use a node's free memory without announcing it.
const UNANNOUNCED_SHARE_DIVISOR: u64 = 16;
/// A follower that takes longer is behind, and checks its memory when it takes the write.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Concurrent announcements can all fail, each on another node.
const MAX_ATTEMPT_COUNT: usize = 3;
const RETRY_DELAY_MS: Range<u64> = 20..300;

/// Holds the memory until it is dropped.
pub enum GrowthReservation {
    Local { _reservation: Reservation<'static> },
    Announced { shard: Arc<ShardReplica>, id: u64 },
}

impl Drop for GrowthReservation {
    fn drop(&mut self) {
        if let Self::Announced { shard, id } = self {
            let (shard, id) = (shard.clone(), *id);
            shard.machine.announced_growth.remove_write(id);
            let release = GrowthAnnouncement {
                id,
                ..GrowthAnnouncement::default()
            };
            tokio::spawn(async move { propose_announcement(&shard, release).await });
        }
    }
}

/// Every error is a refusal.
pub async fn reserve_on_voters(
    shard: &Arc<ShardReplica>,
    tenant: &str,
    byte_count: u64,
) -> Result<GrowthReservation> {
    let (budget, follower_bytes) = (
        get_memory_budget(),
        shard.replica.get_follower_memory_bytes(),
    );
    let reservation = reserve_growth(shard, byte_count, follower_bytes)?;
    let get_available_bytes = || {
        budget
            .get_status()
            .get_available_bytes()
            .min(follower_bytes)
    };
    if byte_count < MIN_ANNOUNCED_BYTES
        || budget.get_reserved_growth_bytes() <= get_available_bytes() / UNANNOUNCED_SHARE_DIVISOR
    {
        return Ok(GrowthReservation::Local {
            _reservation: reservation,
        });
    }
    Box::pin(announce_with_retries(shard, tenant, reservation)).await
}

async fn announce_with_retries(
    shard: &Arc<ShardReplica>,
    tenant: &str,
    mut reservation: Reservation<'static>,
) -> Result<GrowthReservation> {
    let (byte_count, mut attempt_count) = (reservation.get_byte_count(), 1);
    loop {
        let announced = announce_growth(shard, tenant, reservation).await?;
        let follower_bytes = shard.replica.get_follower_memory_bytes();
        if byte_count <= follower_bytes {
            return Ok(announced);
        }
        if attempt_count == MAX_ATTEMPT_COUNT {
            return Err(create_full_error(
                shard,
                "a follower",
                byte_count,
                follower_bytes,
            ));
        }
        drop(announced);
        attempt_count += 1;
        sleep(Duration::from_millis(rand::random_range(RETRY_DELAY_MS))).await;
        // The followers' last reports include the competing announcements.
        reservation = reserve_growth(shard, byte_count, u64::MAX)?;
    }
}

/// Returns once the followers have reported their memory after the announcement.
async fn announce_growth(
    shard: &Arc<ShardReplica>,
    tenant: &str,
    reservation: Reservation<'static>,
) -> Result<GrowthReservation> {
    let announcement = GrowthAnnouncement {
        id: rand::random(),
        byte_count: reservation.get_byte_count(),
        tenant_hash: hash_tenant(tenant),
    };
    shard
        .machine
        .announced_growth
        .add_write(announcement, Some(reservation));
    let announced = GrowthReservation::Announced {
        shard: shard.clone(),
        id: announcement.id,
    };
    let log_index = propose_announcement(shard, announcement).await?;
    let deadline = Instant::now() + REPORT_TIMEOUT;
    while shard.replica.get_follower_report_index() < log_index && Instant::now() < deadline {
        sleep(REPORT_POLL_INTERVAL).await;
    }
    Ok(announced)
}

/// Returns a log index at or after that of the announcement.
async fn propose_announcement(
    shard: &ShardReplica,
    announcement: GrowthAnnouncement,
) -> Result<u64> {
    // An expiry through index 0 expires no client.
    match propose_annotated_command(
        shard,
        Kind::ExpireClientsThroughIndex(0),
        Some(announcement),
    )
    .await
    {
        Ok(_) => Ok(shard.machine.shard.get_applied_index()),
        // The write itself has not been proposed.
        Err(error) if error.code() == ErrorCode::OutcomeUnknown => {
            Err(Error::unavailable(error.message))
        }
        Err(error) => Err(error),
    }
}
