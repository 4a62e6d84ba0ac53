//! A network that loses, delays, reorders and duplicates messages, with one-way partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_replication::NodeId;
use raftvec_transport::{Service, Transport, TransportError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;

use crate::history::SharedHistory;

const MAX_NORMAL_DELAY_MS: u64 = 4;
/// Longer than an election, so that messages arrive from earlier terms and processes.
const MAX_FAULTY_DELAY_MS: u64 = 3000;

type Response = Result<Bytes, TransportError>;
pub(crate) type SharedNetwork = Arc<Mutex<Network>>;

#[derive(Clone)]
pub(crate) struct Request {
    pub source: NodeId,
    pub destination: NodeId,
    pub service: Service,
    pub body: Bytes,
    caller: mpsc::UnboundedSender<Response>,
}

#[derive(Clone)]
enum Message {
    Request(Request),
    Response(mpsc::UnboundedSender<Response>, Response),
}

pub(crate) struct Network {
    /// Pairs of source and destination.
    pub blocked_links: BTreeSet<(NodeId, NodeId)>,
    /// The probability of each of loss, duplication and a long delay.
    pub fault_probability: f64,
    /// Keyed by delivery time.
    in_flight: BTreeMap<u64, Vec<Message>>,
    open_requests: BTreeMap<u64, Request>,
    accepted_count: u64,
    history: SharedHistory,
    rng: StdRng,
}

impl Network {
    pub fn new(seed: u64, history: SharedHistory) -> Self {
        Self {
            blocked_links: BTreeSet::new(),
            fault_probability: 0.0,
            in_flight: BTreeMap::new(),
            open_requests: BTreeMap::new(),
            accepted_count: 0,
            history,
            rng: StdRng::seed_from_u64(seed),
        }
    }

    fn send_message(&mut self, link: (NodeId, NodeId), message: Message) {
        if self.blocked_links.contains(&link) || self.draw_fault() {
            return;
        }
        let copy_count = if self.draw_fault() { 2 } else { 1 };
        for message in std::iter::repeat_n(message, copy_count) {
            let max_delay_ms = if self.draw_fault() {
                MAX_FAULTY_DELAY_MS
            } else {
                MAX_NORMAL_DELAY_MS
            };
            let delivery_time_ms =
                self.history.lock().time_ms + self.rng.random_range(0..=max_delay_ms);
            self.in_flight
                .entry(delivery_time_ms)
                .or_default()
                .push(message);
        }
    }

    fn draw_fault(&mut self) -> bool {
        self.rng.random_bool(self.fault_probability)
    }

    /// Records that the destination is handling `request`, and returns the id of the response.
    pub fn accept_request(&mut self, request: Request) -> u64 {
        self.accepted_count += 1;
        self.open_requests.insert(self.accepted_count, request);
        self.accepted_count
    }

    pub fn send_response(&mut self, response_id: u64, response: Response) {
        if let Some(request) = self.open_requests.remove(&response_id) {
            self.send_message(
                (request.destination, request.source),
                Message::Response(request.caller, response),
            );
        }
    }

    /// Fails the open requests of a node that has no process. The handler tasks cannot do this in
    /// their destructors, because a runtime drops its tasks in an order that depends on global ids.
    pub fn reset_connections(&mut self, node_id: NodeId) {
        let requests = self
            .open_requests
            .iter()
            .filter(|(_, request)| request.destination == node_id);
        for response_id in Vec::from_iter(requests.map(|(&response_id, _)| response_id)) {
            self.send_response(
                response_id,
                Err(TransportError::Unreachable("connection reset".to_owned())),
            );
        }
    }

    /// Delivers the responses that are due and returns the requests that are.
    pub fn take_due_requests(&mut self) -> Vec<Request> {
        let mut history = self.history.lock();
        let mut requests = Vec::new();
        let later_messages = self.in_flight.split_off(&(history.time_ms + 1));
        for message in std::mem::replace(&mut self.in_flight, later_messages)
            .into_values()
            .flatten()
        {
            match message {
                Message::Request(request) => {
                    history.extend_trace((request.source, request.destination, &request.body));
                    requests.push(request);
                }
                Message::Response(caller, response) => {
                    history.extend_trace(response.as_ref().ok());
                    _ = caller.send(response);
                }
            }
        }
        requests
    }
}

/// A node's address is its id in decimal.
pub(crate) struct SimulatedTransport {
    pub network: SharedNetwork,
    pub node_id: NodeId,
}

#[async_trait]
impl Transport for SimulatedTransport {
    async fn call(
        &self,
        address: &str,
        service: Service,
        body: Bytes,
        timeout: Duration,
    ) -> Response {
        let destination = address.parse().map_err(|_| {
            TransportError::Unreachable(format!("address={address:?} is not a node id"))
        })?;
        let (caller, mut responses) = mpsc::unbounded_channel();
        // `caller` stays alive here, so a lost message ends in a timeout, not a closed channel.
        let request = Request {
            source: self.node_id,
            destination,
            service,
            body,
            caller: caller.clone(),
        };
        self.network
            .lock()
            .send_message((self.node_id, destination), Message::Request(request));
        let response = tokio::time::timeout(timeout, responses.recv()).await;
        response
            .ok()
            .flatten()
            .unwrap_or(Err(TransportError::Timeout))
    }
}
