//! Measures what a follower saves and receives if its leader links and ships the changed edges.

mod graph;

use anyhow::{Context, Result, ensure};
use graph::{Graph, MAX_DEGREE};
use raftvec_synthetic::{Corpus, Model};
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

/// 20 ms at 3,200 replacements per second.
const REPLACEMENTS_PER_MESSAGE: usize = 64;
const SLOTS_PER_DEAD_SLOT: usize = 20;
const SWEEP_COUNT: usize = 4;

#[derive(Default)]
struct Follower {
    words: Vec<u32>,
    received_bytes: usize,
    encode_seconds: f64,
    apply_seconds: f64,
}

impl Follower {
    fn receive_changes(&mut self, leader: &mut Graph) -> Result<()> {
        let message = add_cpu_seconds(&mut self.encode_seconds, || encode_changes(leader))?;
        self.received_bytes += message.len();
        add_cpu_seconds(&mut self.apply_seconds, || {
            let mut index = 0;
            for (gap, word) in postcard::from_bytes::<Vec<(u32, u32)>>(&message)? {
                index += gap as usize;
                self.words[index] = word;
            }
            Ok(())
        })
    }
}

/// Encodes each changed word, and the distance from the previous one, as varints.
fn encode_changes(graph: &mut Graph) -> postcard::Result<Vec<u8>> {
    graph.changes.sort_unstable();
    graph.changes.dedup();
    let mut previous = 0;
    let entries = graph.changes.drain(..).map(|index| {
        (
            index - std::mem::replace(&mut previous, index),
            graph.words[index as usize],
        )
    });
    postcard::to_stdvec(&Vec::from_iter(entries))
}

fn add_cpu_seconds<T>(total: &mut f64, operation: impl FnOnce() -> T) -> T {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = operation();
    let elapsed = clock_gettime(ClockId::ThreadCPUTime) - start;
    *total += elapsed.tv_sec as f64 + elapsed.tv_nsec as f64 * 1e-9;
    result
}

fn main() -> Result<()> {
    let row_count: usize = std::env::args()
        .nth(1)
        .context("ROW_COUNT is missing")?
        .parse()?;
    let (corpus, model) = (Corpus::new(1, row_count as u64, 1), Model::new(1, 128));
    let mut vectors = (0..).map(|index| model.embed(&corpus.generate_query(index).1));
    let mut leader = Graph {
        vectors: vec![Vec::new(); row_count],
        words: vec![0; row_count * MAX_DEGREE],
        changes: Vec::new(),
    };
    for (slot, vector) in (0..row_count as u32).zip(&mut vectors) {
        leader.link_node(slot, vector);
        leader.changes.clear();
    }
    let mut follower = Follower {
        words: leader.words.clone(),
        ..Follower::default()
    };
    let (mut link_seconds, mut rng) = (0.0, SmallRng::seed_from_u64(1));
    for _ in 0..SWEEP_COUNT {
        let deleted_slots = (1..row_count as u32).sample(&mut rng, row_count / SLOTS_PER_DEAD_SLOT);
        add_cpu_seconds(&mut link_seconds, || leader.sweep_nodes(&deleted_slots));
        for slots in deleted_slots.chunks(REPLACEMENTS_PER_MESSAGE) {
            for (&slot, vector) in slots.iter().zip(&mut vectors) {
                add_cpu_seconds(&mut link_seconds, || leader.link_node(slot, vector));
            }
            follower.receive_changes(&mut leader)?;
        }
    }
    ensure!(
        follower.words == leader.words,
        "the follower's graph differs from the leader's"
    );
    let replacement_count = (SWEEP_COUNT * (row_count / SLOTS_PER_DEAD_SLOT)) as f64;
    println!(
        "per replacement: link_cpu_us={:.0} encode_cpu_us={:.2} apply_cpu_us={:.2} shipped_bytes={:.0}",
        link_seconds * 1e6 / replacement_count,
        follower.encode_seconds * 1e6 / replacement_count,
        follower.apply_seconds * 1e6 / replacement_count,
        follower.received_bytes as f64 / replacement_count,
    );
    Ok(())
}
