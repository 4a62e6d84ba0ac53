//! Lets a repeated search of an unchanged table return the same rows, which `offset` pages rely on. Audits would
//! otherwise change them: an audited search gets the scan's rows, and each audit moves a margin (journal 2450).
//!
//! It is no cache of results. A repeated search does all its work, and tests its own filter on each row.

use std::sync::Arc;

use hashbrown::HashMap;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::config::ResultCount;

/// The total weight of the entries of one generation. That many entries fill a map of 8,192 buckets.
const MAX_GENERATION_WEIGHT: usize = 7168;
/// This many rows take as much memory as an entry.
const ROWS_PER_WEIGHT: usize = 4;

/// The inputs of a graph search that vary on an unchanged table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct GraphParameters {
    pub margin_factor: f32,
    pub cell_cost: usize,
}

/// How a search was answered.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum SearchRecord {
    Graph(GraphParameters),
    /// The scan's results. A repetition adds them to its candidates, so it needs no scan.
    Scan(Arc<[u64]>),
}

/// A hash of a search's arguments, apart from its filter, and of the table's version.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct SearchKey(u64);

impl SearchKey {
    pub fn new(
        query: &[f32],
        count: ResultCount,
        rows_per_match: Option<usize>,
        change_count: u64,
    ) -> Self {
        let selection = count.selection;
        let fields = [
            count.k,
            count.effective_k,
            selection.shard_count,
            selection.merged_k,
            selection.min_kept_count,
            selection.tenant_count,
            selection.has_other_threshold.into(),
            (selection.score_threshold).map_or(usize::MAX, |score| score.to_bits() as usize),
            rows_per_match.unwrap_or(0),
        ];
        let seed = xxh3_64_with_seed(bytemuck::cast_slice(&fields), change_count);
        Self(xxh3_64_with_seed(bytemuck::cast_slice(query), seed))
    }
}

#[derive(Default)]
struct Generation {
    records: HashMap<SearchKey, SearchRecord>,
    weight: usize,
    row_count: usize,
}

/// The current generation of records, and the previous one. Its lock is held only for one access.
#[derive(Default)]
pub(crate) struct RecentSearches(Mutex<[Generation; 2]>);

impl RecentSearches {
    pub fn find_record(&self, key: SearchKey) -> Option<SearchRecord> {
        (self.0.lock().iter()).find_map(|generation| generation.records.get(&key).cloned())
    }

    pub fn insert_record(&self, key: SearchKey, record: SearchRecord) {
        let row_count = match &record {
            SearchRecord::Graph(_) => 0,
            SearchRecord::Scan(rows) => rows.len(),
        };
        // Declared first, so that it is freed after the unlock.
        let _evicted;
        let [current, previous] = &mut *self.0.lock();
        if current.records.get(&key) == Some(&record) {
            return;
        }
        if current.weight >= MAX_GENERATION_WEIGHT {
            _evicted = std::mem::replace(previous, std::mem::take(current));
        }
        current.records.insert(key, record);
        current.weight += 1 + row_count.div_ceil(ROWS_PER_WEIGHT);
        current.row_count += row_count;
    }

    pub fn get_memory_bytes(&self) -> usize {
        let count_bytes = |generation: &Generation| {
            generation.records.allocation_size() + generation.row_count * size_of::<u64>()
        };
        self.0.lock().iter().map(count_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_bounded_and_a_repeated_search_stays_recorded() {
        let (searches, first_key) = (RecentSearches::default(), SearchKey(0));
        let create_record = |row_count| SearchRecord::Scan(vec![0; row_count].into());
        searches.insert_record(first_key, create_record(10));
        for index in 1..100_000 {
            let row_count = if index < 50_000 { 1 } else { 1000 };
            searches.insert_record(SearchKey(index), create_record(row_count));
            if index % 10 == 0 {
                searches.insert_record(first_key, searches.find_record(first_key).unwrap());
                assert!(searches.get_memory_bytes() < 1 << 20);
            }
        }
        assert_eq!(searches.find_record(SearchKey(1)), None);
    }
}
