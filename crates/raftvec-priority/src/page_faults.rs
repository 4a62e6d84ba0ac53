//! Limits the cores that fill new huge pages at the same time.
//!
//! The kernel may not preempt a thread while it zeroes a huge page. In a virtual machine whose host
//! has to supply the memory, that takes several milliseconds (journal 101).

use std::sync::LazyLock;
use std::thread::available_parallelism;

use parking_lot::{Condvar, Mutex};

static FREE_PERMIT_COUNT: LazyLock<Mutex<usize>> = LazyLock::new(|| {
    Mutex::new(available_parallelism().map_or(1, |count| count.get().div_ceil(2)))
});
static PERMIT_RELEASED: Condvar = Condvar::new();

/// Permission to fill new memory, until it is dropped.
#[must_use]
pub struct PageFaultPermit(());

impl PageFaultPermit {
    /// Waits while half of the cores have a permit. The caller must not hold another.
    pub fn acquire() -> Self {
        let mut free_count = FREE_PERMIT_COUNT.lock();
        PERMIT_RELEASED.wait_while(&mut free_count, |count| *count == 0);
        *free_count -= 1;
        Self(())
    }
}

impl Drop for PageFaultPermit {
    fn drop(&mut self) {
        *FREE_PERMIT_COUNT.lock() += 1;
        PERMIT_RELEASED.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[test]
    fn every_thread_gets_a_permit_but_only_half_of_the_cores_at_once() {
        let core_count = available_parallelism().unwrap().get();
        let holder_count = AtomicUsize::new(0);
        let hold_permits = || {
            for _ in 0..20 {
                let _permit = PageFaultPermit::acquire();
                assert!(holder_count.fetch_add(1, Ordering::SeqCst) < core_count.div_ceil(2));
                std::thread::yield_now();
                holder_count.fetch_sub(1, Ordering::SeqCst);
            }
        };
        std::thread::scope(|scope| (0..2 * core_count).for_each(|_| _ = scope.spawn(hold_permits)));
    }
}
