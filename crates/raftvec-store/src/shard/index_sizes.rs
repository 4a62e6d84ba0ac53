//! Caches the sizes of a shard's indexes, because measuring them visits every tenant.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::memory_estimate::estimate_index_bytes;
use crate::view::View;

/// With fewer tenants, a measurement takes under a millisecond and is never reused.
const MIN_CACHED_TENANT_COUNT: usize = 2_000;
/// About a thousand times the duration of a measurement.
const LIFETIME_PER_TENANT: Duration = Duration::from_micros(300);
/// A measurement expires once the rows have grown or shrunk by one part in this many.
const ROW_BYTES_DIVISOR: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct IndexSizes {
    /// Of the vector and payload indexes.
    pub measured_bytes: u64,
    /// Of the vector indexes, with the unused parts of their allocations.
    pub estimated_bytes: u64,
}

struct Measurement {
    sizes: IndexSizes,
    row_bytes: usize,
    expiry_time: Instant,
}

#[derive(Default)]
pub(super) struct IndexSizeCache(Mutex<Option<Measurement>>);

impl IndexSizeCache {
    pub fn get_sizes(&self, view: &View) -> IndexSizes {
        let (tenant_count, row_bytes) = (view.tenants.len(), view.get_row_bytes());
        if let Some(measurement) = &*self.0.lock()
            && tenant_count >= MIN_CACHED_TENANT_COUNT
            && Instant::now() < measurement.expiry_time
            && row_bytes.abs_diff(measurement.row_bytes) <= row_bytes / ROW_BYTES_DIVISOR
        {
            return measurement.sizes;
        }
        let sizes = measure_sizes(view);
        *self.0.lock() = Some(Measurement {
            sizes,
            row_bytes,
            expiry_time: Instant::now() + LIFETIME_PER_TENANT * tenant_count as u32,
        });
        sizes
    }
}

fn measure_sizes(view: &View) -> IndexSizes {
    let generations = view.generations.iter();
    let vector_index_bytes =
        (generations.clone()).map(|generation| generation.index.get_statistics().memory_bytes);
    IndexSizes {
        measured_bytes: view.payload_indexes.get_memory_bytes() + vector_index_bytes.sum::<u64>(),
        estimated_bytes: estimate_index_bytes(
            view.format_version,
            &view.tenants,
            generations.map(|generation| &generation.metadata),
        ),
    }
}
