//! A client that sends writes one at a time and records them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftvec_api::limits::CLIENT_ID_BYTES;
use raftvec_api::write_request::Operation;
use raftvec_api::{WriteId, WriteRequest};
use raftvec_client::{Client, RequestOptions};
use raftvec_history::{Change, Event, Outcome, Write};
use tokio::time::sleep;

use super::context::{Context, RETRY_DELAY};
use super::protocol::{decode_token, encode_change};
use super::tenants::Tenant;

/// Shorter than many faults, so that they produce refusals and unknown outcomes.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_millis(700);
const RETRY_CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// How a write is identified and retried.
#[derive(Clone, Copy)]
pub enum Delivery {
    /// One call, for which the client library allocates the id. `node_id` limits it to one node.
    Automatic { node_id: Option<u64> },
    /// One call with the writer's own id.
    Identified,
    /// Like `Identified`, but repeated after an unknown outcome until it is acknowledged.
    Resolved,
}

pub struct Writer {
    pub context: Arc<Context>,
    /// Not shared, so that each automatic id ends the retries of all earlier ones.
    client: Client,
    client_index: u32,
    client_id: [u8; CLIENT_ID_BYTES],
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
    pub fn new(context: &Arc<Context>) -> raftvec_api::Result<Self> {
        Ok(Self {
            context: context.clone(),
            client: context.endpoints.create_client()?,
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
        let mut request = self.build_request(tenant, &write);
        let mut options = RequestOptions {
            timeout: FIRST_CALL_TIMEOUT,
            node_id: None,
        };
        if let Delivery::Automatic { node_id } = delivery {
            (request.write_id, options.node_id) = (None, node_id);
        }
        let mut pending = PendingWrite { context, write };
        pending.write.outcome = match (self.call_write(&request, options).await, delivery) {
            (Outcome::Unknown(_), Delivery::Resolved) => self.retry_request(&request).await,
            (outcome, _) => outcome,
        };
        pending.write.clone()
    }

    /// Sends `change` as new writes until one is acknowledged.
    pub async fn commit_change(&mut self, tenant: &Tenant, change: Change, delivery: Delivery) {
        while !self
            .send_change(tenant, change.clone(), delivery)
            .await
            .outcome
            .is_acknowledged()
        {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Sends an acknowledged write again, like a request that the network delayed. The original
    /// must not have been [`Delivery::Automatic`].
    pub async fn send_duplicate(&self, tenant: &Tenant, write: &Write) {
        let options = RequestOptions {
            timeout: FIRST_CALL_TIMEOUT,
            node_id: None,
        };
        if let Outcome::Acknowledged { positions, .. } = self
            .call_write(&self.build_request(tenant, write), options)
            .await
        {
            self.context.recorder.record_event(&Event::Duplicate {
                write_id: write.id,
                positions,
            });
        }
    }

    fn build_request(&self, tenant: &Tenant, write: &Write) -> WriteRequest {
        let operation = encode_change(tenant, write.id, &write.change);
        let is_for_all_tenants = matches!(operation, Operation::ChangeGeneration(_));
        WriteRequest {
            target: self.context.build_target(if is_for_all_tenants {
                String::new()
            } else {
                tenant.get_name()
            }),
            write_id: Some(WriteId {
                client_id: self.client_id.to_vec().into(),
                sequence: write.id,
                lowest_outstanding_sequence: write.id,
                observed_index: 0,
            }),
            operation: Some(operation),
        }
    }

    /// A refusal of a retry says nothing about earlier calls, so only an acknowledgement ends this.
    async fn retry_request(&self, request: &WriteRequest) -> Outcome {
        loop {
            sleep(RETRY_DELAY).await;
            let outcome = self
                .call_write(
                    request,
                    RequestOptions {
                        timeout: RETRY_CALL_TIMEOUT,
                        node_id: None,
                    },
                )
                .await;
            if outcome.is_acknowledged() {
                return outcome;
            }
        }
    }

    async fn call_write(&self, request: &WriteRequest, options: RequestOptions) -> Outcome {
        match self.client.write(request.clone(), options).await {
            Ok(response) => {
                self.context.advance_session(response.token.as_ref());
                Outcome::Acknowledged {
                    positions: decode_token(response.token.as_ref()),
                    affected_count: response.affected_count,
                }
            }
            Err(error) if error.is_refusal() => Outcome::Refused(error.to_string()),
            Err(error) => Outcome::Unknown(error.to_string()),
        }
    }
}
