//! One long poll for each peer node, in place of the heartbeats of all quiescent groups.
//!
//! A node's *generation* counts its Raft instances that have stopped, except for a deletion, and its quiescent leaders
//! that have lost their majority. While a peer answers every
//! poll with the same generation, each of its replicas is therefore still running.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::group::wait_for_value;
use crate::protocol::Request;
use crate::{HostOptions, NodeId};

pub(crate) type Generation = u64;

/// The timeout of a poll grows by one election timeout for this many replicas of the node.
const REPLICAS_PER_TIMEOUT: usize = 64;
const MAX_TIMEOUT_FACTOR: usize = 12;

#[derive(Clone, Copy, PartialEq)]
enum Observation {
    Pending,
    Answered(Generation),
    Failed,
}

#[derive(Clone, Copy)]
struct PeerState {
    observation: Observation,
    /// Changes without a notification.
    contact_time: Instant,
}

/// Keeps the poll of one peer running.
#[derive(Clone)]
pub(crate) struct PeerWatch(watch::Receiver<PeerState>);

impl PeerWatch {
    /// Returns when the peer last answered.
    pub fn get_contact_time(&self) -> Instant {
        self.0.borrow().contact_time
    }

    /// Waits until the peer fails to answer, or has left `generation`.
    pub async fn wait_for_change(mut self, generation: Generation) {
        let unchanged = [Observation::Pending, Observation::Answered(generation)];
        _ = self
            .0
            .wait_for(|state| !unchanged.contains(&state.observation))
            .await;
    }
}

pub(crate) struct NodeWatch {
    host: Arc<HostOptions>,
    generation: watch::Sender<Generation>,
    replica_count: AtomicUsize,
    peers: Mutex<BTreeMap<NodeId, watch::Sender<PeerState>>>,
}

impl NodeWatch {
    pub fn new(host: Arc<HostOptions>) -> Arc<Self> {
        Arc::new(Self {
            host,
            generation: watch::Sender::default(),
            replica_count: AtomicUsize::new(0),
            peers: Mutex::default(),
        })
    }

    pub fn set_replica_count(&self, replica_count: usize) {
        self.replica_count.store(replica_count, Ordering::Relaxed);
    }

    pub fn get_replica_count(&self) -> usize {
        self.replica_count.load(Ordering::Relaxed)
    }

    /// Returns how long a peer may be silent before the quiescent groups resume. If many resume
    /// needlessly, their messages delay the next answers, and they never quiesce again.
    pub fn get_silence_timeout(&self) -> Duration {
        let factor = self.get_replica_count() / REPLICAS_PER_TIMEOUT;
        self.host.config.election_timeout * factor.clamp(1, MAX_TIMEOUT_FACTOR) as u32
    }

    pub fn get_generation(&self) -> Generation {
        *self.generation.borrow()
    }

    pub fn advance_generation(&self) {
        self.generation.send_modify(|generation| *generation += 1);
    }

    /// Returns this node's generation, once it differs from `known` or after half of the election timeout.
    pub async fn answer_poll(&self, known: Option<Generation>) -> Generation {
        let change = wait_for_value(&self.generation, |&current| Some(current) != known);
        _ = timeout(self.host.config.election_timeout / 2, change).await;
        self.get_generation()
    }

    /// Starts to poll `node_id`, which has just been heard from, unless that poll is running.
    pub fn watch_peer(self: &Arc<Self>, node_id: NodeId) -> PeerWatch {
        let mut peers = self.peers.lock();
        let sender = peers.entry(node_id).or_insert_with(|| {
            let sender = watch::Sender::new(PeerState {
                observation: Observation::Pending,
                contact_time: Instant::now(),
            });
            tokio::spawn(self.clone().poll_peer(node_id, sender.clone()));
            sender
        });
        PeerWatch(sender.subscribe())
    }

    async fn poll_peer(self: Arc<Self>, node_id: NodeId, sender: watch::Sender<PeerState>) {
        let mut known = None;
        loop {
            let (start_time, poll_timeout) = (Instant::now(), self.get_silence_timeout());
            let call = self.host.call_peer(
                0,
                node_id,
                Request::WatchNode(known),
                Default::default(),
                poll_timeout,
            );
            // After a pause of this process, a buffered response says nothing about the present.
            known = call
                .await
                .ok()
                .filter(|_| start_time.elapsed() < poll_timeout);
            let mut peers = self.peers.lock();
            let observation = known.map_or(Observation::Failed, Observation::Answered);
            sender.send_if_modified(|state| {
                if known.is_some() {
                    state.contact_time =
                        Instant::now().min(start_time + self.host.config.election_timeout);
                }
                std::mem::replace(&mut state.observation, observation) != observation
            });
            if known.is_none() || sender.receiver_count() == 0 {
                peers.remove(&node_id);
                return;
            }
        }
    }
}
