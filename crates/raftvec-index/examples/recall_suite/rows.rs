//! The original vectors, in memory.

use std::sync::atomic::{AtomicU64, Ordering};

use raftvec_index::{RowSource, VectorReadError};

/// A new row.
pub struct Write {
    pub row: u64,
    pub replaced_row: Option<u64>,
}

#[derive(Default)]
pub struct Rows {
    dimension: usize,
    components: Vec<f32>,
    liveness: Vec<bool>,
    pub read_count: AtomicU64,
}

impl Rows {
    pub fn new(dimension: usize) -> Self {
        Self {
            dimension,
            ..Self::default()
        }
    }

    pub fn apply_write(&mut self, vector: &[f32], replaced_row: Option<u64>) -> Write {
        if let Some(row) = replaced_row {
            self.liveness[row as usize] = false;
        }
        self.components.extend(vector);
        self.liveness.push(true);
        Write {
            row: self.liveness.len() as u64 - 1,
            replaced_row,
        }
    }

    pub fn get_vector(&self, row: u64) -> &[f32] {
        &self.components[row as usize * self.dimension..][..self.dimension]
    }
}

impl RowSource for Rows {
    fn is_live(&self, row: u64) -> bool {
        self.liveness.get(row as usize) == Some(&true)
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> Result<(), VectorReadError> {
        self.read_count
            .fetch_add(rows.len() as u64, Ordering::Relaxed);
        for &row in rows.iter().filter(|&&row| self.is_live(row)) {
            visit(row, self.get_vector(row));
        }
        Ok(())
    }
}
