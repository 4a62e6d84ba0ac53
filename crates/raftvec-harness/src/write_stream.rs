//! The seeded sequence of upserts and deletes that follows the bulk load.
//!
//! A tenant has one slot for each initial row. A delete empties slots, and later upserts refill
//! them under new ids. So the live count is stable, and a deleted id must stay absent forever.

use std::collections::VecDeque;

use raftvec_synthetic::{Corpus, Passage};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Zipf;

/// Operations in each write of the mixed load.
pub const WRITE_BATCH_SIZE: usize = 20;
const DELETE_FRACTION: f64 = 0.2;
const UNIFORM_FRACTION: f64 = 0.5;
const ZIPF_EXPONENT: f64 = 1.0;
/// The revision of the rows of the bulk load.
pub const INITIAL_REVISION: u32 = 0;

/// One upsert or delete request.
#[derive(Clone, Debug, PartialEq)]
pub struct WriteBatch {
    pub(crate) tenant: u32,
    /// Distinct.
    pub(crate) ids: Vec<u64>,
    /// The revision to upsert, or `None` to delete.
    pub(crate) revision: Option<u32>,
    /// One of the passages that this write replaces or deletes.
    pub(crate) superseded: Option<Passage>,
}

impl WriteBatch {
    /// Returns the number of rows that it upserts or deletes.
    pub fn get_operation_count(&self) -> usize {
        self.ids.len()
    }
}

struct Slot {
    id: u64,
    /// `None` while the slot is empty.
    revision: Option<u32>,
}

struct TenantSlots {
    slots: Vec<Slot>,
    empty_indexes: VecDeque<usize>,
    rank_distribution: Zipf<f64>,
}

impl TenantSlots {
    fn new(row_count: u64) -> Self {
        let revision = Some(INITIAL_REVISION);
        Self {
            slots: (0..row_count).map(|id| Slot { id, revision }).collect(),
            empty_indexes: VecDeque::new(),
            rank_distribution: Zipf::new(row_count.max(1) as f64, ZIPF_EXPONENT)
                .expect("the parameters are positive"),
        }
    }

    /// Returns `count` distinct occupied slots, or all of them if there are fewer.
    fn sample_occupied(&self, count: usize, rng: &mut impl Rng) -> Vec<usize> {
        let count = count.min(self.slots.len() - self.empty_indexes.len());
        let mut indexes = Vec::with_capacity(count);
        while indexes.len() < count {
            let index = if rng.random_bool(UNIFORM_FRACTION) {
                rng.random_range(..self.slots.len())
            } else {
                (rng.sample(self.rank_distribution) as usize).min(self.slots.len()) - 1
            };
            if self.slots[index].revision.is_some() && !indexes.contains(&index) {
                indexes.push(index);
            }
        }
        indexes
    }

    /// Selects the slots of a write, and updates the list of empty ones.
    fn select_slots(&mut self, is_delete: bool, count: usize, rng: &mut impl Rng) -> Vec<usize> {
        if is_delete {
            let indexes = self.sample_occupied(count, rng);
            self.empty_indexes.extend(&indexes);
            return indexes;
        }
        let refill_count = self.empty_indexes.len().min(count.div_ceil(2));
        let mut indexes = self.sample_occupied(count - refill_count, rng);
        indexes.extend(self.empty_indexes.drain(..refill_count));
        indexes
    }
}

pub struct WriteStream {
    rng: Xoshiro256PlusPlus,
    tenants: Vec<TenantSlots>,
    last_revision: u32,
}

impl WriteStream {
    pub fn new(seed: u64, corpus: &Corpus) -> Self {
        let row_counts = (0..corpus.get_tenant_count()).map(|tenant| corpus.get_row_count(tenant));
        Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            tenants: row_counts.map(TenantSlots::new).collect(),
            last_revision: INITIAL_REVISION,
        }
    }

    pub fn generate_mixed_batch(&mut self, corpus: &Corpus) -> WriteBatch {
        self.generate_batch(corpus, WRITE_BATCH_SIZE, DELETE_FRACTION)
    }

    pub fn generate_single_upsert(&mut self, corpus: &Corpus) -> WriteBatch {
        self.generate_batch(corpus, 1, 0.0)
    }

    /// Returns upserts of at most `batch_size` rows that replace `fraction` of each tenant's live
    /// rows, in random order.
    pub fn generate_replacements(&mut self, batch_size: usize, fraction: f64) -> Vec<WriteBatch> {
        let mut batches = Vec::new();
        for (tenant, state) in (0..).zip(&mut self.tenants) {
            let mut slots = Vec::from_iter(
                state
                    .slots
                    .iter_mut()
                    .filter(|slot| slot.revision.is_some()),
            );
            slots.shuffle(&mut self.rng);
            slots.truncate((slots.len() as f64 * fraction).ceil() as usize);
            for slots in slots.chunks_mut(batch_size) {
                self.last_revision += 1;
                let revision = Some(self.last_revision);
                slots.iter_mut().for_each(|slot| slot.revision = revision);
                batches.push(WriteBatch {
                    tenant,
                    ids: slots.iter().map(|slot| slot.id).collect(),
                    revision,
                    superseded: None,
                });
            }
        }
        batches.shuffle(&mut self.rng);
        batches
    }

    fn generate_batch(&mut self, corpus: &Corpus, size: usize, delete_fraction: f64) -> WriteBatch {
        let tenant = corpus.sample_tenant(&mut self.rng);
        let state = &mut self.tenants[tenant as usize];
        let slot_count = state.slots.len();
        let is_delete =
            self.rng.random_bool(delete_fraction) && state.empty_indexes.len() < slot_count;
        self.last_revision += 1;
        let mut batch = WriteBatch {
            tenant,
            ids: Vec::with_capacity(size),
            revision: (!is_delete).then_some(self.last_revision),
            superseded: None,
        };
        for index in state.select_slots(is_delete, size, &mut self.rng) {
            let slot = &mut state.slots[index];
            batch.ids.push(slot.id);
            if let Some(revision) = slot.revision {
                batch.superseded = Some(Passage {
                    tenant,
                    id: slot.id,
                    revision,
                });
            }
            slot.revision = batch.revision;
            if is_delete {
                slot.id += slot_count as u64;
            }
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn generate_batches(row_count: u64, tenant_count: u32) -> Vec<WriteBatch> {
        let corpus = Corpus::new(1, row_count, tenant_count);
        let mut stream = WriteStream::new(1, &corpus);
        (0..5_000)
            .map(|_| stream.generate_mixed_batch(&corpus))
            .collect()
    }

    #[test]
    fn live_count_is_stable_and_deleted_ids_never_return() {
        let mut live_ids: HashSet<u64> = (0..10_000).collect();
        let mut deleted_ids = HashSet::new();
        for batch in generate_batches(10_000, 1) {
            assert_eq!(
                batch.ids.iter().collect::<HashSet<_>>().len(),
                WRITE_BATCH_SIZE
            );
            for id in batch.ids {
                assert!(!deleted_ids.contains(&id));
                if batch.revision.is_some() {
                    live_ids.insert(id);
                } else {
                    assert!(live_ids.remove(&id));
                    deleted_ids.insert(id);
                }
            }
            assert!((9_700..=10_000).contains(&live_ids.len()));
        }
        assert!((18_000..22_000).contains(&deleted_ids.len()));
    }

    #[test]
    fn ids_are_skewed_and_seeded() {
        let batches = generate_batches(10_000, 1);
        assert_eq!(batches, generate_batches(10_000, 1));
        let ids = batches.iter().flat_map(|batch| &batch.ids);
        // The first 1% of the slots get about half of the Zipf half.
        let hot_count = ids.filter(|&id| id % 10_000 < 100).count();
        assert!((20_000..30_000).contains(&hot_count), "{hot_count}");
    }

    #[test]
    fn tenants_smaller_than_a_batch_get_no_empty_write() {
        assert!(
            generate_batches(30, 10)
                .iter()
                .all(|batch| !batch.ids.is_empty())
        );
    }
}
