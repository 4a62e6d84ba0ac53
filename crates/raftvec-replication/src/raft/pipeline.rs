//! Pipelined append requests for a follower that is far behind.
//!
//! Reading the log, sending it and the follower's fsync then overlap. A follower that is current
//! gets one request at a time, which batches the entries that arrive meanwhile.

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, Fuse, FuturesOrdered};
use openraft::raft::AppendEntriesRequest;

use super::network::{AppendOutcome, PeerClient};
use super::{MAX_BATCH_BYTES, TypeConfig, count_command_bytes};

const MAX_IN_FLIGHT_COUNT: usize = 4;
/// A request is sent early only behind one of at least this size.
const MIN_PIPELINED_BYTES: u64 = MAX_BATCH_BYTES / 2;

type Requests = BoxStream<'static, AppendEntriesRequest<TypeConfig>>;

/// Sends `requests` and yields their outcomes in order, up to the first failure.
pub(super) fn pipeline_appends(
    client: &PeerClient,
    requests: Requests,
) -> BoxStream<'_, AppendOutcome> {
    let pipeline = Pipeline {
        client,
        requests: requests.fuse(),
        in_flight: FuturesOrdered::new(),
        has_response: false,
        last_request_bytes: 0,
    };
    Box::pin(stream::unfold(Some(pipeline), |pipeline| async {
        let mut pipeline = pipeline?;
        let outcome = pipeline.receive_outcome().await?;
        let is_success = matches!(outcome, Ok(Ok(_)));
        Some((outcome, is_success.then_some(pipeline)))
    }))
}

struct Pipeline<'a> {
    client: &'a PeerClient,
    requests: Fuse<Requests>,
    in_flight: FuturesOrdered<BoxFuture<'a, AppendOutcome>>,
    /// Before the first response, openraft would delay a further request by its backoff.
    has_response: bool,
    last_request_bytes: u64,
}

impl Pipeline<'_> {
    async fn receive_outcome(&mut self) -> Option<AppendOutcome> {
        loop {
            let may_send = self.may_send();
            tokio::select! {
                biased;
                Some(outcome) = self.in_flight.next() => {
                    self.has_response = true;
                    return Some(outcome);
                }
                Some(request) = self.requests.next(), if may_send => {
                    self.last_request_bytes = count_command_bytes(&request.entries);
                    let append = self.client.send_append(request, self.in_flight.len());
                    self.in_flight.push_back(Box::pin(append));
                }
                else => return None,
            }
        }
    }

    fn may_send(&self) -> bool {
        self.in_flight.is_empty()
            || (self.has_response
                && self.last_request_bytes >= MIN_PIPELINED_BYTES
                && self.in_flight.len() < MAX_IN_FLIGHT_COUNT)
    }
}
