//! Collects new vectors, so that another thread can encode them while later entries apply.

use std::sync::Arc;

use raftvec_index::{GenerationIndex, Placement};

/// One call holds the lock that the tenant's other writes and its maintenance take.
pub(crate) const MAX_ROWS_PER_INDEX_CALL: usize = 64;

/// Rows that must reach their indexes before a view in which they are live is published.
#[derive(Default)]
pub(crate) struct IndexAppends(Vec<GenerationAppends>);

struct GenerationAppends {
    index: Arc<GenerationIndex>,
    /// Tenant ids, row numbers and vectors.
    rows: Vec<(u32, u64, Vec<f32>)>,
}

impl IndexAppends {
    pub fn push_row(
        &mut self,
        index: &Arc<GenerationIndex>,
        tenant_id: u32,
        row_number: u64,
        values: Vec<f32>,
    ) {
        let row = (tenant_id, row_number, values);
        let mut generations = self.0.iter_mut();
        match generations.find(|appends| Arc::ptr_eq(&appends.index, index)) {
            Some(appends) => appends.rows.push(row),
            None => self.0.push(GenerationAppends {
                index: index.clone(),
                rows: vec![row],
            }),
        }
    }

    pub fn apply_to_indexes(self, placement: Placement) {
        for GenerationAppends { index, rows } in self.0 {
            let runs = rows.chunk_by(|left, right| left.0 == right.0);
            for batch in runs.flat_map(|run| run.chunks(MAX_ROWS_PER_INDEX_CALL)) {
                let vectors = batch
                    .iter()
                    .map(|(_, row_number, values)| (*row_number, &values[..]));
                index.append_rows(batch[0].0, &Vec::from_iter(vectors), placement);
            }
        }
    }
}
