//! Fixed-size edge lists that are read without a lock.

use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::{Mutex, MutexGuard};

use crate::column::Column;
use crate::kernels::prefetch_slice;

/// A list fills two cache lines.
pub(crate) const MAX_DEGREE: usize = 32;
const LOCK_COUNT: usize = 1 << 16;

/// Striped writer locks, shared by all tables so that a table pays no memory for them. A thread
/// holds at most one.
static LIST_LOCKS: [Mutex<()>; LOCK_COUNT] = [const { Mutex::new(()) }; LOCK_COUNT];

/// `(target + 1) << 1 | is_anchor`. A zero word ends a list, so zeroed memory holds empty lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Edge(pub u32);

impl Edge {
    pub fn new(target: u32, is_anchor: bool) -> Self {
        Self((target + 1) << 1 | u32::from(is_anchor))
    }

    #[inline(always)]
    fn from_word(word: u32) -> Option<Self> {
        (word > 1).then_some(Self(word))
    }

    #[inline(always)]
    pub fn get_target(self) -> u32 {
        (self.0 >> 1) - 1
    }

    pub fn is_anchor(self) -> bool {
        self.0 & 1 == 1
    }
}

pub(crate) struct Adjacency {
    pub lists: Column<AtomicU32>,
}

impl Adjacency {
    pub fn new() -> Self {
        Self {
            lists: Column::new(MAX_DEGREE),
        }
    }

    /// During a concurrent write, the result may mix edges of the old and the new list.
    #[inline(always)]
    pub fn iter_edges(&self, slot: u32) -> impl Iterator<Item = Edge> {
        iter_list(self.lists.get(slot))
    }

    #[inline(always)]
    pub fn prefetch_list(&self, slot: u32) {
        prefetch_slice(self.lists.get(slot));
    }

    pub fn lock_list(&self, slot: u32) -> LockedList<'_> {
        let words = self.lists.get(slot);
        let lock_index = words.as_ptr().addr() / size_of::<[u32; MAX_DEGREE]>() % LOCK_COUNT;
        LockedList {
            words,
            _guard: LIST_LOCKS[lock_index].lock(),
        }
    }
}

#[inline(always)]
fn iter_list(words: &[AtomicU32]) -> impl Iterator<Item = Edge> {
    words
        .iter()
        .map_while(|word| Edge::from_word(word.load(Ordering::Acquire)))
}

/// An edge list that no other thread writes.
pub(crate) struct LockedList<'a> {
    words: &'a [AtomicU32],
    _guard: MutexGuard<'static, ()>,
}

impl LockedList<'_> {
    pub fn iter(&self) -> impl Iterator<Item = Edge> {
        iter_list(self.words)
    }

    pub fn to_vec(&self) -> Vec<Edge> {
        let mut edges = Vec::with_capacity(MAX_DEGREE + 1);
        edges.extend(self.iter());
        edges
    }

    pub fn set_edges(&self, edges: &[Edge]) {
        debug_assert!(edges.len() <= MAX_DEGREE);
        for (index, word) in self.words.iter().enumerate() {
            word.store(edges.get(index).map_or(0, |edge| edge.0), Ordering::Release);
        }
    }
}
