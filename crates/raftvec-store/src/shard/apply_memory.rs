//! Bounds the memory that applying a log takes beyond its live data.
//!
//! Apply cannot refuse an entry, and a replay has neither saves nor index maintenance. So a view ends after
//! a bounded number of bytes, the applying thread then frees what the entries have replaced, and only as many
//! shards apply at once as fit in memory. None of this changes the state (journal 3501).

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use raftvec_resources::{Reservation, ReservedTotal, get_memory_budget};
use raftvec_snapshot::Repository;

use super::Shard;
use crate::rows::{Record, Segment, Table};
use crate::view::View;

/// The entries of one view append or replace this fraction of the available memory, within the two bounds.
const AVAILABLE_BYTES_PER_VIEW_BYTE: u64 = 256;
const MIN_VIEW_BYTES: u64 = 256 << 10;
const MAX_VIEW_BYTES: u64 = 64 << 20;
/// The postings of a sparse vector, and the buffers that build them, are larger than its row.
const USED_BYTES_PER_VIEW_BYTE: u64 = 4;
/// The last entry of a view, or the copy of one segment.
const STEP_BYTES: u64 = 32 << 20;
/// A shard that waits for its disk stops the others only this long.
const EXCLUSIVE_PERMIT_TIMEOUT: Duration = Duration::from_secs(5);

static PERMITTED_BYTES: LazyLock<ReservedTotal> = LazyLock::new(ReservedTotal::default);
static EXCLUSIVE_PERMIT_LOCK: Mutex<()> = Mutex::new(());

/// Allows temporary allocations that cannot be refused. Those that do not fit in memory take turns.
pub(super) struct MemoryPermit {
    _reservation: Option<Reservation<'static>>,
    _guard: Option<MutexGuard<'static, ()>>,
}

impl MemoryPermit {
    pub fn acquire_for_copy() -> Self {
        let capacity = get_memory_budget().get_status().get_loadable_bytes();
        Self::acquire(STEP_BYTES, capacity)
    }

    fn acquire(byte_count: u64, capacity: u64) -> Self {
        let reservation = PERMITTED_BYTES.reserve_bytes(byte_count, capacity).ok();
        let lock = reservation.is_none().then_some(&EXCLUSIVE_PERMIT_LOCK);
        Self {
            _guard: lock.and_then(|lock| lock.try_lock_for(EXCLUSIVE_PERMIT_TIMEOUT)),
            _reservation: reservation,
        }
    }
}

/// The memory for the entries of one view.
pub(super) struct ViewBudget {
    max_bytes: u64,
    /// These are from before the first entry.
    initial_appended_bytes: u64,
    initial_replaced_bytes: u64,
    initial_posting_count: usize,
    _permit: MemoryPermit,
}

impl ViewBudget {
    /// Returns whether `view` must be published before the next entry.
    pub fn is_spent(&self, view: &View) -> bool {
        // Dropping a generation lowers the first sum.
        let appended_bytes =
            (view.get_appended_bytes()).saturating_sub(self.initial_appended_bytes);
        let replaced_bytes = view.items.total_replaced_bytes - self.initial_replaced_bytes;
        appended_bytes + replaced_bytes >= self.max_bytes
    }
}

impl Shard {
    /// May wait for other shards, so the caller must hold no lock.
    pub(super) fn acquire_view_budget(&self) -> ViewBudget {
        let status = get_memory_budget().get_status();
        let max_bytes = (status.get_available_bytes() / AVAILABLE_BYTES_PER_VIEW_BYTE)
            .clamp(MIN_VIEW_BYTES, MAX_VIEW_BYTES);
        let byte_count = STEP_BYTES + USED_BYTES_PER_VIEW_BYTE * max_bytes;
        let permit = MemoryPermit::acquire(byte_count, status.get_loadable_bytes());
        let view = self.published_view.load();
        ViewBudget {
            max_bytes,
            initial_appended_bytes: view.get_appended_bytes(),
            initial_replaced_bytes: view.items.total_replaced_bytes,
            initial_posting_count: view.sparse_indexes.count_postings().stored_count,
            _permit: permit,
        }
    }

    /// Follows the publication of the view that `budget` was for.
    pub(super) fn release_replaced_data(
        &self,
        budget: ViewBudget,
        repository: Option<&Repository>,
    ) {
        let view = self.published_view.load();
        let has_replaced_items = view.items.total_replaced_bytes > budget.initial_replaced_bytes;
        let has_appended_rows = view.get_appended_bytes() > budget.initial_appended_bytes;
        let generation_count = view.generations.len();
        drop(view);
        if has_replaced_items {
            self.release_item_sources(|| ());
        }
        if !has_appended_rows {
            return;
        }
        if let Some(repository) = repository {
            self.spill_payloads(repository);
        }
        let is_memory_short = get_memory_budget().get_optional_bytes() == 0;
        // Otherwise the threads that load vectors do this, once the replica serves.
        for index in (0..generation_count).filter(|_| is_memory_short) {
            let find_segment =
                || find_mergeable_segment(&self.published_view.load().generations[index].vectors);
            while let Some(segment) = find_segment()
                && segment.replace_sources()
            {}
        }
        self.limit_dead_postings(budget.initial_posting_count, is_memory_short);
    }

    /// With `keeps_payloads_on_disk` and above the growth limit, moves the payloads of sealed segments to
    /// their files without waiting for a save, which then finds these files (journal 3551).
    fn spill_payloads(&self, repository: &Repository) {
        if !self.config.keeps_payloads_on_disk
            || get_memory_budget().get_status().get_available_bytes() > 0
        {
            return;
        }
        // A guard of the published view would keep the spilled segments.
        let items = self.published_view.load().items.clone();
        let segments = items.segments.iter().map(|segment| &segment.rows);
        let segments = segments.filter(|segment| segment.is_sealed && segment.has_data_in_memory());
        let (segments, access) = (Vec::from_iter(segments.cloned()), items.file_access.clone());
        drop(items);
        if !segments.is_empty() {
            // Later edits have replaced the segments of earlier files, and no save runs meanwhile.
            super::cache::remove_released_files(repository);
        }
        for segment in segments {
            match segment.spill_data(repository, &access) {
                Ok(Some(replacement)) => self.replace_item_segment(&segment, replacement),
                Ok(None) => {}
                Err(error) => return tracing::warn!(%error, "spilling an item segment failed"),
            }
        }
    }

    /// Gives merged item segments their own data, one at a time, each under a result of `acquire_permit`.
    pub(super) fn release_item_sources<P>(&self, acquire_permit: impl Fn() -> P) {
        // A guard of the published view would keep the sources.
        let find_segment = || find_mergeable_segment(&self.published_view.load().items);
        while find_segment().is_some() {
            let _permit = acquire_permit();
            if !find_segment().is_some_and(|segment| segment.replace_sources()) {
                break;
            }
        }
        if self.config.keeps_payloads_on_disk {
            return;
        }
        let find_replacement = || {
            let view = self.published_view.load();
            let mut segments = view.items.segments.iter().map(|segment| &segment.rows);
            segments.find_map(|segment| Some((segment.to_resident_segment()?, segment.clone())))
        };
        while let Some((replacement, segment)) = find_replacement() {
            self.replace_item_segment(&segment, replacement);
        }
    }
}

fn find_mergeable_segment<R: Record>(table: &Table<R>) -> Option<Arc<Segment<R>>> {
    let mut segments = table.segments.iter().map(|segment| &segment.rows);
    (segments.find(|segment| segment.can_replace_sources())).cloned()
}
