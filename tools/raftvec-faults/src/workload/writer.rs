//! A client that sends writes one at a time and records them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftvec_api::write_request::Operation;
use raftvec_api::{Error, ErrorCode, Node, Result, WriteId, WriteRequest, WriteResponse};
use raftvec_client::{Client, GrpcConnector, NodeConnector, RequestOptions};
use raftvec_history::{Change, Event, Outcome, Write};
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use super::context::{Context, RETRY_DELAY};
use super::protocol::{decode_token, encode_change};
use super::tenants::Tenant;

/// Shorter than many faults, so that they produce refusals and unknown outcomes.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_millis(700);
const RETRY_CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// How a write is identified and retried.
#[derive(Clone, Copy, PartialEq)]
pub enum Delivery {
    /// One call, for which the client library allocates the id. `node_id` limits it to one node.
    Automatic { node_id: Option<u64> },
    /// One call with the writer's own id.
    Identified,
    /// Like `Identified`, but repeated after an unknown outcome until it is acknowledged.
    Resolved,
    /// Like `Resolved`, but each call goes to a random node, which routes it. The id is unrelated to
    /// the writer's others, as is one that a node derives from an `Idempotency-Key`.
    Forwarded,
}

pub struct Writer {
    pub context: Arc<Context>,
    /// Not shared, so that each automatic id ends the retries of all earlier ones.
    client: Client,
    /// Sends the calls that a node routes.
    connector: GrpcConnector,
    client_index: u32,
    client_id: u128,
}

/// Records the write when dropped, so that one that is cancelled is in the history as unknown.
struct PendingWrite<'a> {
    context: &'a Context,
    write: Write,
}

impl Drop for PendingWrite<'_> {
    fn drop(&mut self) {
        self.write.interval.end = self.context.recorder.get_time();
        self.context
            .recorder
            .record_event(&Event::Write(self.write.clone()));
    }
}

impl Writer {
    pub fn new(context: &Arc<Context>) -> Result<Self> {
        Ok(Self {
            context: context.clone(),
            client: context.endpoints.create_client()?,
            connector: GrpcConnector::new(context.endpoints.config.clone())?,
            client_index: context.next_client_index.fetch_add(1, Relaxed),
            client_id: rand::random(),
        })
    }

    pub async fn send_change(
        &mut self,
        tenant: &Tenant,
        change: Change,
        delivery: Delivery,
    ) -> Write {
        let context = &*self.context;
        let write = Write {
            id: context.next_write_id.fetch_add(1, Relaxed),
            client_index: self.client_index,
            tenant: tenant.index,
            interval: context.recorder.end_interval(context.recorder.get_time()),
            change,
            outcome: Outcome::Unknown("the call was cancelled".to_owned()),
        };
        let mut request = self.build_request(tenant, &write, delivery == Delivery::Forwarded);
        let mut options = RequestOptions {
            timeout: FIRST_CALL_TIMEOUT,
            node_id: None,
        };
        if let Delivery::Automatic { node_id } = delivery {
            (request.write_id, options.node_id) = (None, node_id);
        }
        let mut pending = PendingWrite { context, write };
        let result = self
            .call_write(&request, options, self.choose_router(delivery))
            .await;
        pending.write.outcome = match (convert_result(result), delivery) {
            (Outcome::Unknown(_), Delivery::Resolved | Delivery::Forwarded) => {
                self.retry_request(tenant, &request, delivery).await
            }
            (outcome, _) => outcome,
        };
        pending.write.clone()
    }

    /// Sends `change` as new writes until one is acknowledged.
    pub async fn commit_change(
        &mut self,
        tenant: &Tenant,
        change: Change,
        delivery: Delivery,
    ) -> Write {
        loop {
            let write = self.send_change(tenant, change.clone(), delivery).await;
            if write.outcome.is_acknowledged() {
                return write;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the node that routes the next call, unless the client library does.
    pub fn choose_router(&self, delivery: Delivery) -> Option<&Node> {
        let node = self.context.nodes.choose(&mut rand::rng());
        node.filter(|_| delivery == Delivery::Forwarded)
    }

    /// Sends an acknowledged write again, like a request that the network delayed. The original
    /// must not have been [`Delivery::Automatic`]. `router` is set if it was [`Delivery::Forwarded`].
    pub async fn send_duplicate(&self, tenant: &Tenant, write: &Write, router: Option<&Node>) {
        let options = RequestOptions {
            timeout: FIRST_CALL_TIMEOUT,
            node_id: None,
        };
        let request = self.build_request(tenant, write, router.is_some());
        if let Ok(response) = self.call_write(&request, options, router).await {
            self.context.recorder.record_event(&Event::Duplicate {
                write_id: write.id,
                positions: decode_token(response.token.as_ref()),
            });
        }
    }

    fn build_request(&self, tenant: &Tenant, write: &Write, is_forwarded: bool) -> WriteRequest {
        let (client_id, sequence) = if is_forwarded {
            (self.client_id ^ u128::from(write.id), 1)
        } else {
            (self.client_id, write.id)
        };
        let operation = encode_change(tenant, write.id, &write.change);
        let is_for_all_tenants = matches!(operation, Operation::ChangeGeneration(_));
        WriteRequest {
            target: self.context.build_target(if is_for_all_tenants {
                String::new()
            } else {
                tenant.get_name()
            }),
            write_id: Some(WriteId {
                client_id: client_id.to_le_bytes().to_vec().into(),
                sequence,
                lowest_outstanding_sequence: sequence,
                ..WriteId::default()
            }),
            operation: Some(operation),
            timeout_ms: None,
        }
    }

    /// A refusal of a retry says nothing about earlier calls, so only an acknowledgement ends this,
    /// or the only shard's verdict on a vector update, which is that of the first call to apply.
    async fn retry_request(
        &self,
        tenant: &Tenant,
        request: &WriteRequest,
        delivery: Delivery,
    ) -> Outcome {
        let options = RequestOptions {
            timeout: RETRY_CALL_TIMEOUT,
            node_id: None,
        };
        let may_be_invalid = tenant.shard_count == 1
            && matches!(request.operation, Some(Operation::UpdateVectors(_)));
        let is_verdict =
            |error: &Error| may_be_invalid && error.code() == ErrorCode::InvalidArgument;
        loop {
            sleep(RETRY_DELAY).await;
            let result = self
                .call_write(request, options, self.choose_router(delivery))
                .await;
            if result.as_ref().err().is_none_or(is_verdict) {
                return convert_result(result);
            }
        }
    }

    async fn call_write(
        &self,
        request: &WriteRequest,
        options: RequestOptions,
        router: Option<&Node>,
    ) -> Result<WriteResponse> {
        let response = match router {
            Some(node) => timeout(options.timeout, self.connector.write(node, request.clone()))
                .await
                .map_err(|_| {
                    Error::outcome_unknown(format!("node {} did not answer", node.name))
                })?,
            None => self.client.write(request.clone(), options).await,
        };
        response.inspect(|response| self.context.advance_session(response.token.as_ref()))
    }
}

fn convert_result(result: Result<WriteResponse>) -> Outcome {
    match result {
        Ok(response) => Outcome::Acknowledged {
            positions: decode_token(response.token.as_ref()),
            affected_count: response.affected_count,
        },
        Err(error) if error.is_refusal() => Outcome::Refused(error.to_string()),
        Err(error) => Outcome::Unknown(error.to_string()),
    }
}
