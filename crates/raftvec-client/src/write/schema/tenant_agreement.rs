//! Makes a change to a whole tenant leave all its shards in one state, or report that it has not.
//!
//! Opposite changes, such as a creation and a deletion, can reach the shards in different orders.

use std::time::Duration;

use raftvec_api::generation_change::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::{Describe, Description, Error, ErrorCode, Result, WriteResponse};
use tokio::time::{Instant, sleep, timeout_at};

use crate::read::describe_each_shard;
use crate::routing::Route;
use crate::write::schema::schema_agreement::{create_disagreement_error, get_generation_change};

/// Shards that still differ after this time are taken to have no concurrent change in progress.
const MAX_AGREEMENT_WAIT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The state of a tenant that an operation overwrites on each of its shards.
#[derive(Clone, Copy)]
enum Setting<'a> {
    Existence,
    Activation(&'a str),
}

impl<'a> Setting<'a> {
    fn from_write(route: &Route<'_>, operation: &'a Operation) -> Option<Self> {
        match (operation, get_generation_change(operation)) {
            _ if route.shard_indexes.len() == 1 || route.tenant.is_empty() => None,
            (Operation::CreateTenant(_) | Operation::DeleteTenant(_), _) => Some(Self::Existence),
            (_, Some(Kind::Activate(name) | Kind::Deactivate(name))) => {
                Some(Self::Activation(name))
            }
            _ => None,
        }
    }

    /// Returns `None` for the activation of a deleted tenant.
    fn get_value(self, part: &Result<Description>) -> Result<Option<bool>> {
        match (self, part) {
            (_, Err(error)) if error.code() != ErrorCode::NotFound => Err(error.clone()),
            (Self::Existence, _) => Ok(Some(part.is_ok())),
            (Self::Activation(name), _) => {
                let mut statuses = part.iter().flat_map(|part| &part.generations);
                Ok((statuses.find(|status| status.has_name(name))).map(|status| status.active))
            }
        }
    }
}

/// Leaves most of the request's time to its writes.
fn compute_wait_end_time(route: &Route<'_>) -> Instant {
    let now = Instant::now();
    now + MAX_AGREEMENT_WAIT.min((route.deadline - now) / 4)
}

/// Returns each shard's description once they agree on `setting`, or `None` if they keep differing.
async fn wait_for_agreement(
    route: &Route<'_>,
    setting: Setting<'_>,
) -> Result<Option<Vec<Result<Description>>>> {
    let end_time = compute_wait_end_time(route);
    loop {
        let is_last_round = Instant::now() >= end_time;
        let parts = describe_each_shard(route, Describe { list_tenants: true }).await;
        let values = parts.iter().map(|part| setting.get_value(part));
        let values = values.collect::<Result<Vec<_>>>()?;
        if !(values.contains(&Some(true)) && values.contains(&Some(false))) {
            return Ok(Some(parts));
        }
        if is_last_round {
            return Ok(None);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the result of a creation or deletion of an explicit tenant that would change no shard.
/// Of two concurrent opposite requests, only one then writes at a time.
pub(crate) async fn find_redundant_result(
    route: &Route<'_>,
    operation: &Operation,
) -> Option<Result<WriteResponse>> {
    let setting @ Setting::Existence = Setting::from_write(route, operation)? else {
        return None;
    };
    let wait = Box::pin(wait_for_agreement(route, setting));
    let Ok(Ok(Some(parts))) = timeout_at(compute_wait_end_time(route), wait).await else {
        return None;
    };
    let has_record = |part: &Description| {
        part.has_explicit_tenants && part.check_tenant_listed(route.tenant).is_ok()
    };
    let token = route.described_token.lock().clone();
    match (operation, parts.into_iter().collect::<Result<Vec<_>>>()) {
        (Operation::CreateTenant(_), Ok(parts)) if parts.iter().all(has_record) => {
            Some(Ok(WriteResponse {
                token: Some(token),
                ..WriteResponse::default()
            }))
        }
        (Operation::DeleteTenant(_), Err(error)) => Some(Err(error.add_token(&token))),
        _ => None,
    }
}

/// Fails with `OUTCOME_UNKNOWN` unless the tenant's shards agree on the state that `operation` has
/// changed on all of them. Of two concurrent changes, the later to finish sees the final state.
pub(crate) async fn check_tenant_agreement(
    route: &Route<'_>,
    operation: &Operation,
    response: &WriteResponse,
) -> Result<()> {
    let (Some(setting), Some(token)) = (Setting::from_write(route, operation), &response.token)
    else {
        return Ok(());
    };
    match Box::pin(wait_for_agreement(route, setting)).await {
        Ok(Some(_)) => Ok(()),
        // A move gives one state to all the tenant's shards.
        Err(error) if error.code() == ErrorCode::StaleLayout => Ok(()),
        result => Err(Error {
            unfinished_shard_indexes: route.shard_indexes.clone(),
            ..create_disagreement_error(result.err(), token)
        }),
    }
}
