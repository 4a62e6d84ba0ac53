//! Pipelined append requests.
//!
//! Reading the log, sending it and the follower's fsync overlap. A current follower also learns of
//! a commit during its own fsync, so reads with that token need no further message from the leader.
//!
//! The entries that a returning follower has missed are bulk data, and a rack's worth would fill a
//! shared link's queue. Those requests are split into parts that the transfer pacer admits. A follower
//! without which nothing commits is never paced: its parts would wait behind this node's downloads.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, Fuse, FuturesOrdered};
use futures::{FutureExt, StreamExt};
use openraft::raft::AppendEntriesRequest;
use raftvec_transfer::{Reservation, UploadPacer};

use super::network::{AppendOutcome, PeerClient};
use super::{MAX_BATCH_BYTES, TypeConfig, count_command_bytes, get_command_size};

const MAX_LARGE_IN_FLIGHT_COUNT: usize = 4;
/// A write takes two requests: its entry and its commit. If a follower with a slow fsync lacks
/// either when the leader fails, the other follower gets every read with that token.
const MAX_SMALL_IN_FLIGHT_COUNT: usize = 8;
/// During a catch-up, a request is sent early only behind one of at least this size.
const MIN_LARGE_REQUEST_BYTES: u64 = MAX_BATCH_BYTES / 2;
/// A smaller backlog is sent at once.
const MIN_PACED_BYTES: u64 = 32 << 10;
/// How soon a paced request notices that the commit has come to depend on it.
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_millis(20);

type Request = AppendEntriesRequest<TypeConfig>;
type Requests = BoxStream<'static, Request>;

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
        pacer: None,
        paced_request: None,
    };
    Box::pin(stream::unfold(Some(pipeline), |pipeline| async {
        let mut pipeline = pipeline?;
        let outcome = pipeline.receive_outcome().await?;
        let Ok(Ok(matching)) = outcome else {
            return Some((outcome, None));
        };
        pipeline.client.advance_pin(matching);
        Some((outcome, Some(pipeline)))
    }))
}

struct Pipeline<'a> {
    client: &'a PeerClient,
    requests: Fuse<Requests>,
    /// A part that succeeds has no outcome, unless it is the last of its request.
    in_flight: FuturesOrdered<BoxFuture<'a, Option<AppendOutcome>>>,
    /// Before the first response, openraft would delay a further request by its backoff.
    has_response: bool,
    /// A request without commands leaves it unchanged, unless no other is in flight.
    last_request_bytes: u64,
    pacer: Option<UploadPacer>,
    /// The unsent remainder of a request that is being split.
    paced_request: Option<Request>,
}

impl Pipeline<'_> {
    async fn receive_outcome(&mut self) -> Option<AppendOutcome> {
        loop {
            let may_send = self.paced_request.is_none() && self.may_send();
            let paced = self.pacer.as_ref().zip(self.paced_request.as_ref());
            tokio::select! {
                biased;
                Some(outcome) = self.in_flight.next() => {
                    self.has_response = true;
                    if outcome.is_some() { return outcome; }
                }
                () = wait_until_needed(self.client), if paced.is_some() => {
                    let remainder = self.paced_request.take().expect("paced is set");
                    self.send_request(remainder);
                }
                Some(reservation) = reserve_part(paced) => {
                    self.send_part(reservation);
                }
                Some(request) = self.requests.next(), if may_send => self.accept_request(request),
                else => return None,
            }
        }
    }

    fn accept_request(&mut self, request: Request) {
        let byte_count = count_command_bytes(&request.entries);
        if byte_count > 0 || self.in_flight.is_empty() {
            self.last_request_bytes = byte_count;
        }
        self.client.detect_reverted_log(&request);
        let is_paced = byte_count >= MIN_PACED_BYTES && self.client.is_catching_up();
        if !is_paced {
            self.pacer = None;
        } else if self.pacer.is_none() {
            self.pacer = self.client.start_pacer();
        }
        if self.pacer.is_some() {
            self.paced_request = Some(request);
        } else {
            self.send_request(request);
        }
    }

    fn send_request(&mut self, request: Request) {
        let append = self.client.send_append(request, self.in_flight.len());
        self.in_flight.push_back(Box::pin(append.map(Some)));
    }

    fn send_part(&mut self, reservation: Reservation) {
        let Some(mut part) = self.paced_request.take() else {
            return;
        };
        self.paced_request = split_request(&mut part, reservation.byte_count() as u64);
        let is_last = self.paced_request.is_none();
        let append = self.client.send_append(part, self.in_flight.len());
        self.in_flight.push_back(Box::pin(async move {
            let outcome = append.await;
            drop(reservation);
            (is_last || !matches!(outcome, Ok(Ok(_)))).then_some(outcome)
        }));
    }

    fn may_send(&self) -> bool {
        let max_count = if self.last_request_bytes >= MIN_LARGE_REQUEST_BYTES {
            MAX_LARGE_IN_FLIGHT_COUNT
        } else if self.last_request_bytes > 0 && !self.client.is_catching_up() {
            MAX_SMALL_IN_FLIGHT_COUNT
        } else {
            1
        };
        self.in_flight.is_empty() || (self.has_response && self.in_flight.len() < max_count)
    }
}

async fn wait_until_needed(client: &PeerClient) {
    while !client.is_needed_for_commit() {
        tokio::time::sleep(QUORUM_CHECK_INTERVAL).await;
    }
}

async fn reserve_part(paced: Option<(&UploadPacer, &Request)>) -> Option<Reservation> {
    let (pacer, Request { entries, .. }) = paced?;
    let bytes = get_command_size(entries.first()?) as usize..=count_command_bytes(entries) as usize;
    Some(pacer.reserve_bytes(bytes).await)
}

/// Leaves the entries that fit in `max_bytes` in `request`, and returns a request for the others.
/// `max_bytes` must cover the first entry.
fn split_request(request: &mut Request, max_bytes: u64) -> Option<Request> {
    let mut byte_count = 0;
    let split_index = request.entries.iter().position(|entry| {
        byte_count += get_command_size(entry);
        byte_count > max_bytes
    })?;
    let entries = request.entries.split_off(split_index);
    Some(Request {
        prev_log_id: request.entries.last().map(|entry| entry.log_id),
        entries,
        ..*request
    })
}
