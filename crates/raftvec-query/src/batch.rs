//! The searches of one request, with one deadline, one view of each shard and one limit on their size.

use std::time::{Duration, Instant};

use raftvec_api::limits::MAX_BATCH_ITEM_COUNT;
use raftvec_api::{Error, ErrorCode, Result};
use raftvec_resources::{Reservation, get_memory_budget};

use crate::batch_rounds::{BatchJob, run_in_rounds};
use crate::hit_memory::check_result_size;
use crate::hit_source::TenantHit;
use crate::search::{Search, SearchResult};

/// The searches in a batch. An API applies it while it parses.
pub const MAX_SEARCH_COUNT: usize = 1_000;

/// Refuses a batch that asks for too many hits in total.
pub fn check_batch_hit_count(searches: &[Search]) -> Result<()> {
    let count_hits = |search: &Search| search.count_read_hits();
    let hit_count: usize = searches.iter().map(count_hits).sum();
    if hit_count > MAX_BATCH_ITEM_COUNT {
        return Err(Error::invalid_argument(format!(
            "searches ask for {hit_count} hits in total; the limit is {MAX_BATCH_ITEM_COUNT}"
        )));
    }
    Ok(())
}

impl BatchJob for Search {
    /// The result, and a reservation of its size. A full node still admits small reads, so only
    /// these reservations bound the results that batches accumulate.
    type Output = (SearchResult, Reservation<'static>);

    async fn run_job(&mut self) -> Result<Self::Output> {
        let mut result = self.run_attempt().await?;
        let byte_count: usize = result.hits.iter().map(TenantHit::measure_bytes).sum();
        let reservation = get_memory_budget()
            .reserve_response(byte_count as u64)
            .map_err(|refusal| Error::overloaded(refusal.to_string()))?;
        result.hits.iter_mut().for_each(TenantHit::detach_buffers);
        Ok((result, reservation))
    }
}

/// Returns the result of each search, in order. The timeout counts from `start_time`.
pub async fn execute_batch(
    mut searches: Vec<Search>,
    start_time: Instant,
) -> Result<Vec<SearchResult>> {
    let timeout = (searches.first().map(Search::get_timeout)).unwrap_or_default();
    let mut context = Search::create_context(&searches, start_time);
    if let [search] = &mut searches[..] {
        search.set_context(context);
        return Ok(vec![search.run_attempts().await?]);
    }
    loop {
        for search in &mut searches {
            search.set_context(context.share_views());
        }
        match run_searches(&mut searches, start_time, timeout).await {
            Err(error) => context.prepare_retry(error)?,
            results => return results,
        }
    }
}

async fn run_searches(
    searches: &mut [Search],
    start_time: Instant,
    timeout: Duration,
) -> Result<Vec<SearchResult>> {
    let search_count = searches.len();
    // The reservations end with this function: the measured usage then includes the results.
    let (mut results, mut reservations, mut byte_count) = (Vec::new(), Vec::new(), 0);
    let outcome = run_in_rounds(searches, |(result, reservation)| {
        byte_count += reservation.get_byte_count() as usize;
        reservations.push(reservation);
        results.push(result);
        check_result_size(byte_count)
    });
    outcome.await.map_err(|error| {
        // A read that starts just before the deadline gets no answer, which looks like an outage.
        let is_late = !results.is_empty() && start_time.elapsed() >= timeout;
        match error.code() {
            ErrorCode::Unavailable | ErrorCode::DeadlineExceeded if is_late => {
                Error::deadline_exceeded(format!(
                    "{} of {search_count} searches finished within the timeout of {timeout:?}: {}",
                    results.len(),
                    error.message
                ))
            }
            _ => error,
        }
    })?;
    Ok(results)
}
