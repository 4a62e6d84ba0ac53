//! Allocates the data of future segments and touches it on other threads.
//!
//! In a virtual machine, the page faults of new memory can cost more than all the rest of applying
//! a row (journal 030).

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, sync_channel};

use parking_lot::Mutex;

use super::column::Column;

const MIN_SPARE_BYTES: usize = 1 << 20;
/// For all shards of the process.
const MAX_SPARE_COUNT: usize = 4;

/// Capacities and columns, oldest first.
static SPARES: Mutex<VecDeque<(usize, Receiver<Column<u8>>)>> = Mutex::new(VecDeque::new());

/// Returns an empty column without waiting, and prepares the next one of the same capacity.
pub(super) fn take_column(capacity: usize) -> Column<u8> {
    if capacity < MIN_SPARE_BYTES {
        return Column::with_capacity(capacity);
    }
    let mut spares = SPARES.lock();
    let index = spares
        .iter()
        .position(|(spare_capacity, _)| *spare_capacity == capacity);
    let column = index.and_then(|index| {
        let column = spares[index].1.try_recv().ok()?;
        spares.remove(index);
        Some(column)
    });
    if index.is_none() && spares.len() == MAX_SPARE_COUNT {
        spares.pop_front();
    }
    // A spare that was not ready stays listed, so their number grows with the rate of appends.
    if spares.len() < MAX_SPARE_COUNT {
        let (sender, receiver) = sync_channel(1);
        rayon::spawn(move || drop(sender.send(Column::with_resident_capacity(capacity))));
        spares.push_back((capacity, receiver));
    }
    column.unwrap_or_else(|| Column::with_capacity(capacity))
}
