//! Admits a lookup as a whole, before any of its shards works on it. See journal/1471-admission.md.

use raftvec_api::limits::MAX_ADMISSION_RANK;
use raftvec_api::read_request::Operation;
use raftvec_api::{Error, Result};

use crate::replicas::replica::Health;
use crate::routing::Route;

/// Returns whether the cost of `operation` does not grow with its tenant.
pub(crate) fn is_lookup(operation: &Operation) -> bool {
    match operation {
        Operation::Query(query) => query.iter_parts().all(|part| !part.exact),
        Operation::Get(_) => true,
        _ => false,
    }
}

pub(crate) fn draw_admission_rank() -> u32 {
    rand::random_range(1..=MAX_ADMISSION_RANK)
}

/// Gives `route` the rank of its request, or else a new one. Fails if all healthy replicas of one of
/// its shards would refuse it.
pub(crate) fn admit_lookup(route: &mut Route<'_>, request_rank: Option<u32>) -> Result<()> {
    route.admission_rank = Some(request_rank.unwrap_or_else(draw_admission_rank));
    let read = route.get_ranked_read();
    for &shard_index in &route.shard_indexes {
        let replicas = route.get_shard(shard_index)?.replicas.load();
        let mut healthy_replicas = (replicas.iter())
            .filter(|replica| replica.get_health() == Health::Healthy)
            .peekable();
        if healthy_replicas.peek().is_some()
            && !healthy_replicas.any(|replica| replica.admits(read))
        {
            return Err(Error::overloaded(format!(
                "shard {shard_index} is overloaded, and admits only a part of this tenant's reads"
            )));
        }
    }
    Ok(())
}
