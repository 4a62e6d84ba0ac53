//! Pages of a query that repeat no hit. See journal/1382-query-pages.md.

use std::collections::HashSet;

use raftvec_api::limits::MAX_K;
use raftvec_api::{Error, Result};
use raftvec_client::Session;

use crate::hit_source::{HitSource, RankedHits, TenantCursor, TenantHit};
use crate::plan::SearchAfter;

pub fn create_cursor(hit: SearchAfter, tenants: &[Session]) -> Result<TenantCursor> {
    let tenant_index = match hit.tenant {
        Some(name) => (tenants.iter())
            .position(|tenant| tenant.get_tenant() == name)
            .ok_or_else(|| {
                Error::invalid_argument(format!(
                    "search_after.shard_key is {name:?}, which the query does not search"
                ))
            })?,
        None if tenants.len() == 1 || hit.position.id.is_none() => 0,
        None => {
            return Err(Error::invalid_argument(
                "search_after.shard_key is missing; a query of several tenants needs it",
            ));
        }
    };
    if !hit.statistics.is_empty() && hit.statistics.len() != tenants.len() {
        return Err(Error::invalid_argument(format!(
            "search_after.statistics has {} elements, but the query has {} tenants",
            hit.statistics.len(),
            tenants.len()
        )));
    }
    Ok(TenantCursor {
        statistics: hit.statistics,
        tenant_index,
        position: hit.position,
    })
}

/// Returns up to `limit` hits from `offset` on.
///
/// An approximate search is no prefix of one for more hits. Ranks are therefore split into tiers,
/// each of which has the hits of one search, without those of the earlier tiers.
pub async fn read_page(source: &mut HitSource, offset: u32, limit: u32) -> Result<RankedHits> {
    let (mut earlier_keys, mut tier_start) = (HashSet::new(), 0);
    let mut tier_end = offset + limit;
    if offset > 0 && source.get_vector().is_some() && !source.is_exact && !source.has_prefetch() {
        source.context.pin_views();
        let projection = std::mem::take(&mut source.projection);
        for end in iter_tier_ends(offset, limit) {
            if end > offset {
                tier_end = end;
                break;
            }
            let hits = source.find_hits(end, None).await?.hits;
            let keys = hits
                .iter()
                .map(get_key)
                .filter(|key| !earlier_keys.contains(key));
            earlier_keys.extend(Vec::from_iter(keys.take((end - tier_start) as usize)));
            tier_start = end;
        }
        source.projection = projection;
    }
    let ranked = source.find_hits(tier_end, None).await?;
    let hits = (ranked.hits.into_iter())
        .filter(|hit| earlier_keys.is_empty() || !earlier_keys.contains(&get_key(hit)))
        .skip((offset - tier_start) as usize);
    Ok(RankedHits {
        hits: hits.take(limit as usize).collect(),
        ..ranked
    })
}

fn get_key(hit: &TenantHit) -> (usize, Option<raftvec_api::ItemId>) {
    (hit.tenant_index, hit.get_id().cloned())
}

/// The first tier is the first page. The later ones have 1, 2, 4 and more whole pages, so that each
/// page comes from one read, and all pages of one `limit` have the same tiers.
fn iter_tier_ends(offset: u32, limit: u32) -> impl Iterator<Item = u32> {
    let first_end = (offset - 1) % limit + 1;
    (0..).map(move |tier_index| (first_end + limit * ((1 << tier_index) - 1)).min(MAX_K as u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_page_lies_within_one_tier() {
        for limit in 1..MAX_K as u32 {
            for offset in 1..=MAX_K as u32 - limit {
                let end = iter_tier_ends(offset, limit).find(|&end| end > offset);
                assert!(
                    end >= Some(offset + limit),
                    "offset={offset}, limit={limit}"
                );
            }
        }
    }
}
