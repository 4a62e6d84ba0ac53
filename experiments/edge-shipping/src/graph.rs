//! A Vamana graph that logs every changed word of its edge lists.

use std::collections::HashSet;

use raftvec_synthetic::compute_score;

pub const MAX_DEGREE: usize = 32;
const PRUNED_DEGREE: usize = 26;
const REPAIRED_DEGREE: usize = 20;
const BEAM_WIDTH: usize = 64;
const MAX_OCCLUSION: f32 = 1.2;
/// Never deleted.
const ENTRY_POINT: u32 = 0;

pub struct Graph {
    pub vectors: Vec<Vec<f32>>,
    /// `MAX_DEGREE` per slot. A word is its target plus one, or zero if it is vacant.
    pub words: Vec<u32>,
    /// Indexes into `words`.
    pub changes: Vec<u32>,
}

impl Graph {
    fn compute_distance(&self, a: u32, b: u32) -> f32 {
        (1.0 - compute_score(&self.vectors[a as usize], &self.vectors[b as usize])).max(0.0)
    }

    fn list_targets(&self, slot: u32) -> Vec<u32> {
        let words = &self.words[slot as usize * MAX_DEGREE..][..MAX_DEGREE];
        words
            .iter()
            .filter_map(|word| word.checked_sub(1))
            .collect()
    }

    /// An edge that stays keeps its word.
    fn set_targets(&mut self, slot: u32, targets: &[u32]) {
        let old_targets = self.list_targets(slot);
        let mut added = targets
            .iter()
            .filter(|target| !old_targets.contains(target));
        for index in (slot as usize * MAX_DEGREE..).take(MAX_DEGREE) {
            if !targets.contains(&self.words[index].wrapping_sub(1)) {
                let word = added.next().map_or(0, |target| target + 1);
                if std::mem::replace(&mut self.words[index], word) != word {
                    self.changes.push(index as u32);
                }
            }
        }
    }

    /// Returns the expanded nodes.
    fn search_candidates(&self, slot: u32) -> Vec<u32> {
        let mut visited = HashSet::from([slot, ENTRY_POINT]);
        let (mut beam, mut expanded) = (vec![(f32::MAX, ENTRY_POINT, false)], Vec::new());
        while let Some((_, node, is_expanded)) = beam.iter_mut().find(|entry| !entry.2) {
            *is_expanded = true;
            expanded.push(*node);
            for target in self
                .list_targets(*node)
                .into_iter()
                .filter(|&target| visited.insert(target))
            {
                let distance = self.compute_distance(slot, target);
                beam.insert(
                    beam.partition_point(|entry| entry.0 < distance),
                    (distance, target, false),
                );
                beam.truncate(BEAM_WIDTH);
            }
        }
        expanded
    }

    fn prune_targets(&self, owner: u32, mut candidates: Vec<u32>) -> Vec<u32> {
        candidates.sort_by_cached_key(|&slot| self.compute_distance(owner, slot).to_bits());
        let mut targets = Vec::new();
        for slot in candidates {
            let limit = self.compute_distance(owner, slot) / MAX_OCCLUSION;
            if targets.len() < PRUNED_DEGREE
                && targets
                    .iter()
                    .all(|&target| self.compute_distance(target, slot) >= limit)
            {
                targets.push(slot);
            }
        }
        targets
    }

    pub fn link_node(&mut self, slot: u32, vector: Vec<f32>) {
        self.vectors[slot as usize] = vector;
        if slot == ENTRY_POINT {
            return;
        }
        let neighbors = self.prune_targets(slot, self.search_candidates(slot));
        self.set_targets(slot, &neighbors);
        for neighbor in neighbors {
            let mut targets = self.list_targets(neighbor);
            targets.push(slot);
            if targets.len() > MAX_DEGREE {
                targets = self.prune_targets(neighbor, targets);
            }
            self.set_targets(neighbor, &targets);
        }
    }

    pub fn sweep_nodes(&mut self, deleted_slots: &[u32]) {
        let mut is_deleted = vec![false; self.vectors.len()];
        deleted_slots
            .iter()
            .for_each(|&slot| is_deleted[slot as usize] = true);
        for owner in (0..self.vectors.len() as u32).filter(|&slot| !is_deleted[slot as usize]) {
            let (lost, mut targets): (Vec<_>, Vec<_>) = self
                .list_targets(owner)
                .into_iter()
                .partition(|&slot| is_deleted[slot as usize]);
            for &slot in lost
                .iter()
                .take(REPAIRED_DEGREE.saturating_sub(targets.len()))
            {
                let mut candidates = self.list_targets(slot);
                candidates.retain(|&slot| {
                    slot != owner && !is_deleted[slot as usize] && !targets.contains(&slot)
                });
                targets.extend(
                    candidates
                        .into_iter()
                        .min_by_key(|&slot| self.compute_distance(owner, slot).to_bits()),
                );
            }
            if !lost.is_empty() {
                self.set_targets(owner, &targets);
            }
        }
        deleted_slots
            .iter()
            .for_each(|&slot| self.set_targets(slot, &[]));
    }
}
