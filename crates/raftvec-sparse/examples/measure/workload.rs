//! Seeded passages and queries with Zipf-distributed terms, for tenants of Zipf-distributed sizes.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Zipf};

const VOCABULARY_SIZE: f64 = 200_000.0;
/// The most frequent words stand for stop words, which a tokenizer drops.
const STOP_WORD_COUNT: u32 = 30;
/// The number of rows that one write replaces, and after which a new view is published.
pub const BATCH_ROW_COUNT: usize = 100;

pub struct Passage {
    pub tenant_id: u32,
    pub words: Vec<u32>,
}

pub struct Workload {
    /// By item.
    pub passages: Vec<Passage>,
    /// Items with their new passages.
    pub replacements: Vec<(usize, Passage)>,
    /// Six words of a passage each, so a tenant's traffic is proportional to its size.
    pub queries: Vec<Passage>,
}

impl Workload {
    /// Reads the arguments `ITEM_COUNT TENANT_COUNT`.
    pub fn from_arguments() -> Result<Self, Box<dyn std::error::Error>> {
        let arguments: Vec<String> = std::env::args().skip(1).collect();
        let [item_count, tenant_count] = &arguments[..] else {
            return Err("the arguments must be ITEM_COUNT TENANT_COUNT".into());
        };
        let item_count = item_count.parse::<std::num::NonZeroUsize>()?.get();
        let tenants = Zipf::new(tenant_count.parse()?, 1.0)?;
        let vocabulary = Zipf::new(VOCABULARY_SIZE, 1.0)?;
        let rng = &mut StdRng::seed_from_u64(1);
        let generate_passage = |tenant_id, rng: &mut StdRng| {
            let word_count = rng.random_range(20..=100);
            let words = vocabulary.sample_iter(rng).map(|rank: f64| rank as u32);
            let words = words
                .filter(|&word| word > STOP_WORD_COUNT)
                .take(word_count)
                .collect();
            Passage { tenant_id, words }
        };
        let passages: Vec<_> = (0..item_count)
            .map(|_| generate_passage(tenants.sample(rng) as u32, rng))
            .collect();
        let replacements = (0..item_count / 5)
            .map(|_| {
                let item = rng.random_range(0..item_count);
                (item, generate_passage(passages[item].tenant_id, rng))
            })
            .collect();
        let queries = (0..2000)
            .map(|_| {
                let passage = &passages[rng.random_range(0..item_count)];
                let mut words = passage.words[..6].to_vec();
                words.sort_unstable();
                words.dedup();
                Passage {
                    tenant_id: passage.tenant_id,
                    words,
                }
            })
            .collect();
        Ok(Self {
            passages,
            replacements,
            queries,
        })
    }
}

impl Passage {
    pub fn to_text(&self) -> String {
        self.words.iter().map(|word| format!("w{word} ")).collect()
    }
}

/// Runs `work`, and prints the CPU time of all threads for each of `count` units.
pub fn measure_cpu_time<T>(label: &str, count: usize, work: impl FnOnce() -> T) -> T {
    let read_seconds = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let start_s = read_seconds();
    let result = work();
    println!(
        "{label}: {:.1} us",
        (read_seconds() - start_s) * 1e6 / count as f64
    );
    result
}
