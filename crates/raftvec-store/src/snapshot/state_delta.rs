//! The difference between the [`StoredState`]s of two snapshots.

use std::collections::HashMap;

use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::format::{StoredState, StoredTable};
use super::stored_rows::StoredRows;
use crate::deduplication::ClientDelta;
use crate::generation::GenerationMetadata;
use crate::rows::{Liveness, ParseResult, ensure};
use crate::tenant::TenantDelta;
use crate::view::IndexedKeys;

#[derive(Serialize, Deserialize)]
pub(super) struct StateDelta {
    previous_applied_index: u64,
    applied_index: u64,
    items: TableDelta,
    generations: Vec<(GenerationMetadata, TableDelta)>,
    #[serde(deserialize_with = "crate::collections::deserialize_set")]
    dropped_generations: OrdSet<String>,
    indexed_keys: IndexedKeys,
    tenants: TenantDelta,
    clients: ClientDelta,
}

#[derive(Serialize, Deserialize)]
struct TableDelta {
    next_row_number: u64,
    segments: Vec<SegmentDelta>,
}

#[derive(Serialize, Deserialize)]
enum SegmentDelta {
    Whole(StoredRows, Liveness),
    Kept {
        previous_index: usize,
        newly_dead_offsets: Vec<u16>,
    },
}

impl StateDelta {
    pub fn compute(previous: &StoredState, current: &StoredState) -> Self {
        let generations = current.generations.iter().map(|(metadata, vectors)| {
            let previous_segments = find_vector_segments(previous, metadata.id);
            (
                metadata.clone(),
                TableDelta::compute(previous_segments, vectors),
            )
        });
        Self {
            previous_applied_index: previous.applied_index,
            applied_index: current.applied_index,
            items: TableDelta::compute(&previous.items.segments, &current.items),
            generations: generations.collect(),
            dropped_generations: current.dropped_generations.clone(),
            indexed_keys: current.indexed_keys.clone(),
            tenants: current.tenants.compute_delta(&previous.tenants),
            clients: current.clients.compute_delta(&previous.clients),
        }
    }

    pub fn apply_to(self, mut state: StoredState) -> ParseResult<StoredState> {
        ensure!(
            self.previous_applied_index == state.applied_index,
            "the delta has previous_applied_index={}; expected {}",
            self.previous_applied_index,
            state.applied_index
        );
        let generations = self.generations.into_iter().map(|(metadata, delta)| {
            let vectors = delta.apply_to(find_vector_segments(&state, metadata.id))?;
            Ok((metadata, vectors))
        });
        state.generations = generations.collect::<ParseResult<_>>()?;
        state.applied_index = self.applied_index;
        state.items = self.items.apply_to(&state.items.segments)?;
        state.dropped_generations = self.dropped_generations;
        state.indexed_keys = self.indexed_keys;
        state.tenants.apply_delta(self.tenants);
        state.clients.apply_delta(self.clients);
        Ok(state)
    }
}

impl TableDelta {
    fn compute(previous_segments: &[(StoredRows, Liveness)], current: &StoredTable) -> Self {
        let previous_rows = previous_segments.iter().map(|(rows, _)| rows);
        let previous_indexes: HashMap<_, usize> = previous_rows.zip(0..).collect();
        let describe_as_kept = |rows, liveness: &Liveness| {
            let previous_index = *previous_indexes.get(rows)?;
            let (_, previous_liveness) = &previous_segments[previous_index];
            Some(SegmentDelta::Kept {
                previous_index,
                newly_dead_offsets: liveness.list_newly_dead_offsets(previous_liveness)?,
            })
        };
        let segments = current.segments.iter().map(|(rows, liveness)| {
            describe_as_kept(rows, liveness)
                .unwrap_or_else(|| SegmentDelta::Whole(rows.clone(), liveness.clone()))
        });
        Self {
            next_row_number: current.next_row_number,
            segments: segments.collect(),
        }
    }

    fn apply_to(self, previous_segments: &[(StoredRows, Liveness)]) -> ParseResult<StoredTable> {
        let segments = self.segments.into_iter().map(|delta| match delta {
            SegmentDelta::Whole(rows, liveness) => Ok((rows, liveness)),
            SegmentDelta::Kept {
                previous_index,
                newly_dead_offsets,
            } => {
                let (rows, mut liveness) = (previous_segments.get(previous_index).cloned())
                    .ok_or_else(|| format!("no segment has previous_index={previous_index}"))?;
                liveness.mark_dead_rows(newly_dead_offsets.iter().copied().map(usize::from));
                Ok((rows, liveness))
            }
        });
        Ok(StoredTable {
            next_row_number: self.next_row_number,
            segments: segments.collect::<ParseResult<_>>()?,
        })
    }
}

fn find_vector_segments(state: &StoredState, generation_id: u64) -> &[(StoredRows, Liveness)] {
    state
        .find_vectors(generation_id)
        .map_or(&[], |vectors| &vectors.segments)
}
