//! The process's counts of failed requests by cause, with the latest collections and tenants.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use crate::limits::MAX_NAME_BYTES;
use crate::{Error, ErrorCode, RefusalDetail};

/// The names of the counted error codes, and of the kinds that [`Error::get_refusal_cause`] splits off.
const CAUSES: [&str; 15] = [
    "OVERLOADED",
    "UNAVAILABLE",
    "DISK_FULL",
    "MEMORY_FULL",
    "DEADLINE_EXCEEDED",
    "OUTCOME_UNKNOWN",
    "INTERNAL",
    "GENERATION_INCOMPLETE",
    "GENERATION_NOT_FOUND",
    "GENERATION_CONFLICT",
    "COLLECTION_NOT_FOUND",
    "RATE_LIMITED",
    "INVALID_ARGUMENT",
    "PERMISSION_DENIED",
    "UNAUTHENTICATED",
];
const RATE_LIMIT_MESSAGE: &str = "the API key exceeds its max_requests_per_s of ";

/// Pairs of a collection and a tenant that are kept for each cause.
const MAX_DETAIL_COUNT: usize = 16;
const MAX_MESSAGE_BYTES: usize = 256;
/// A new pair replaces one that has been idle for this long, so frequent pairs keep their entries.
const REPLACEMENT_IDLE_TIME: Duration = Duration::from_secs(10);
const EXPIRY_IDLE_TIME: Duration = Duration::from_mins(5);

/// The errors of this node's replicas and gRPC ports. A router may have retried them elsewhere.
pub static REPLICA_REFUSALS: RefusalCounts = RefusalCounts::new("replica");
/// The errors that this process's HTTP clients have received.
pub static HTTP_REFUSALS: RefusalCounts = RefusalCounts::new("http");
static GRPC_REFUSALS: RefusalCounts = RefusalCounts::new("grpc");
static PROXY_REFUSALS: RefusalCounts = RefusalCounts::new("proxy");

impl Error {
    /// Reports that an API key has exceeded its rate limit.
    pub fn rate_limited(max_requests_per_s: u32) -> Self {
        Self::overloaded(format!("{RATE_LIMIT_MESSAGE}{max_requests_per_s}"))
    }

    /// Returns the cause under which the error is counted, or `None` for an ordinary answer, such as
    /// an absent id or a version conflict.
    ///
    /// It reads the message because shards record their errors in replicated state, where a further
    /// field would differ between releases.
    pub fn get_refusal_cause(&self) -> Option<&'static str> {
        let message = &self.message;
        let names_generation =
            || message.contains("generation \"") || message.contains("no unnamed generation");
        match self.code() {
            ErrorCode::Overloaded if message.contains(RATE_LIMIT_MESSAGE) => Some("RATE_LIMITED"),
            ErrorCode::NotFound if message.starts_with("collection \"") => {
                Some("COLLECTION_NOT_FOUND")
            }
            ErrorCode::NotFound if names_generation() => Some("GENERATION_NOT_FOUND"),
            ErrorCode::FailedPrecondition if names_generation() => Some("GENERATION_CONFLICT"),
            code => CAUSES.into_iter().find(|&cause| cause == code.as_name()),
        }
    }
}

fn truncate_text(text: &str, max_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(max_bytes)]
}

impl RefusalDetail {
    /// Describes one request that failed with `error`, unless that is an ordinary answer.
    pub fn from_error(error: &Error, collection: &str, tenant: &str) -> Option<Self> {
        Some(
            Self {
                cause: error.get_refusal_cause()?.to_owned(),
                message: truncate_text(&error.message, MAX_MESSAGE_BYTES).to_owned(),
                count: 1,
                ..Self::default()
            }
            .with_target(collection, tenant),
        )
    }

    /// Replaces the names, and truncates those that exceed the limit of a name.
    #[must_use]
    pub fn with_target(self, collection: &str, tenant: &str) -> Self {
        Self {
            collection: truncate_text(collection, MAX_NAME_BYTES).to_owned(),
            tenant: truncate_text(tenant, MAX_NAME_BYTES).to_owned(),
            ..self
        }
    }
}

struct CauseCounts {
    total_count: u64,
    /// Each with the time of its last refusal.
    details: Vec<(RefusalDetail, Instant)>,
}

/// The failed requests of one origin. Its memory does not depend on the number of tenants.
pub struct RefusalCounts {
    origin: &'static str,
    /// In the order of `CAUSES`.
    causes: [Mutex<CauseCounts>; CAUSES.len()],
}

impl RefusalCounts {
    /// The errors of the gRPC requests that this node has routed.
    pub const GRPC: &Self = &GRPC_REFUSALS;
    /// The errors of HTTP clients that proxies have reported to this node.
    pub const PROXY: &Self = &PROXY_REFUSALS;
    /// The counts of every origin.
    pub const ALL: [&Self; 4] = [&REPLICA_REFUSALS, &HTTP_REFUSALS, Self::GRPC, Self::PROXY];

    const fn new(origin: &'static str) -> Self {
        let causes = [const {
            Mutex::new(CauseCounts {
                total_count: 0,
                details: Vec::new(),
            })
        }; CAUSES.len()];
        Self { origin, causes }
    }

    /// Returns the value of [`RefusalDetail::origin`].
    pub fn get_origin(&self) -> &'static str {
        self.origin
    }

    /// Counts `error` unless it is an ordinary answer, and returns whether it was counted. Unknown
    /// names are empty.
    pub fn record_error(&self, error: &Error, collection: &str, tenant: &str) -> bool {
        let Some(cause) = error.get_refusal_cause() else {
            return false;
        };
        let texts = [cause, collection, tenant, &error.message];
        self.add_refusals(texts, 1, Instant::now());
        true
    }

    /// Counts the requests that `detail` describes. It ignores a cause of a later release.
    pub fn record_detail(&self, detail: &RefusalDetail) {
        let texts = [
            &detail.cause,
            &detail.collection,
            &detail.tenant,
            &detail.message,
        ];
        self.add_refusals(texts.map(String::as_str), detail.count, Instant::now());
    }

    fn add_refusals(&self, texts: [&str; 4], count: u64, now: Instant) {
        let [cause, collection, tenant, message] = texts;
        let [collection, tenant] =
            [collection, tenant].map(|name| truncate_text(name, MAX_NAME_BYTES));
        let Some(cause_index) = CAUSES.iter().position(|&name| name == cause) else {
            return;
        };
        let CauseCounts {
            total_count,
            details,
        } = &mut *self.lock_cause(cause_index);
        *total_count = total_count.saturating_add(count);
        let found_index = (details.iter())
            .position(|(detail, _)| detail.collection == collection && detail.tenant == tenant);
        let index = match found_index {
            Some(index) => index,
            None => {
                if details.len() == MAX_DETAIL_COUNT {
                    let oldest = (details.iter().enumerate()).min_by_key(|(_, (_, time))| time);
                    match oldest {
                        Some((index, (_, time))) if now - *time >= REPLACEMENT_IDLE_TIME => {
                            details.swap_remove(index);
                        }
                        _ => return,
                    }
                }
                let detail = RefusalDetail {
                    origin: self.origin.to_owned(),
                    cause: cause.to_owned(),
                    ..RefusalDetail::default()
                };
                details.push((detail.with_target(collection, tenant), now));
                details.len() - 1
            }
        };
        let (detail, last_time) = &mut details[index];
        (detail.count, *last_time) = (detail.count.saturating_add(count), now);
        truncate_text(message, MAX_MESSAGE_BYTES).clone_into(&mut detail.message);
    }

    fn lock_cause(&self, index: usize) -> MutexGuard<'_, CauseCounts> {
        (self.causes[index].lock()).unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns every cause with its count since the process started.
    pub fn list_totals(&self) -> [(&'static str, u64); CAUSES.len()] {
        std::array::from_fn(|index| (CAUSES[index], self.lock_cause(index).total_count))
    }

    /// Returns the totals above 0.
    pub fn to_map(&self) -> BTreeMap<String, u64> {
        let totals = (self.list_totals().into_iter()).filter(|&(_, count)| count > 0);
        BTreeMap::from_iter(totals.map(|(cause, count)| (cause.to_owned(), count)))
    }

    /// Returns the collections and tenants of the recent refusals of every origin.
    pub fn list_all_details() -> Vec<RefusalDetail> {
        let now = Instant::now();
        Vec::from_iter((Self::ALL.iter()).flat_map(|counts| counts.list_details(now)))
    }

    fn list_details(&self, now: Instant) -> Vec<RefusalDetail> {
        let mut result = Vec::new();
        for index in 0..CAUSES.len() {
            let details = &mut self.lock_cause(index).details;
            details.retain(|(_, time)| now - *time < EXPIRY_IDLE_TIME);
            result.extend(details.iter().map(|(detail, time)| RefusalDetail {
                idle_ms: (now - *time).as_millis() as u64,
                ..detail.clone()
            }));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordinary_answers_have_no_cause() {
        for error in [
            Error::not_found("id 7 does not exist"),
            Error::not_found(r#"tenant "a" does not exist in collection "b""#),
            Error::failed_precondition("id 7 has version 3"),
            Error::new(ErrorCode::NotLeader, ""),
        ] {
            assert_eq!(error.get_refusal_cause(), None, "{error}");
        }
    }

    #[test]
    fn rate_limit_is_not_overload_after_a_router_has_quoted_it() {
        let error = Error::rate_limited(5).add_context("shard 0");
        assert_eq!(error.get_refusal_cause(), Some("RATE_LIMITED"));
        let error = Error::overloaded("the queue is full");
        assert_eq!(error.get_refusal_cause(), Some("OVERLOADED"));
    }

    #[test]
    fn details_are_bounded_and_keep_the_frequent_tenant() {
        let (counts, start_time) = (RefusalCounts::new("http"), Instant::now());
        let long_text = "é".repeat(10_000);
        let mut now = start_time;
        for index in 0..1_000 {
            now += Duration::from_secs(1);
            for tenant in [&index.to_string(), "frequent"] {
                counts.add_refusals(["OVERLOADED", &long_text, tenant, &long_text], 1, now);
            }
        }
        assert_eq!(counts.to_map(), [("OVERLOADED".to_owned(), 2_000)].into());
        let details = counts.list_details(now);
        assert_eq!(details.len(), MAX_DETAIL_COUNT);
        let find_count = |tenant| Some(details.iter().find(|row| row.tenant == tenant)?.count);
        assert_eq!(find_count("frequent"), Some(1_000));
        assert_eq!((find_count("0"), find_count("999")), (None, Some(1)));
        assert!(details[0].collection.len() <= MAX_NAME_BYTES);
        assert_eq!(details[0].message.len(), MAX_MESSAGE_BYTES);
        assert_eq!(counts.list_details(now + EXPIRY_IDLE_TIME), []);
    }
}
