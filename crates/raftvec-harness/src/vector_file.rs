//! Real embeddings from a file, in place of synthetic vectors.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use raftvec_synthetic::{Corpus, Passage, normalize_vector};

/// The least number of rows beyond the initial ones.
const MIN_SPARE_ROW_COUNT: u64 = 2_000;

/// The first rows of the file are the initial items. Half of the others are the queries, and half
/// are the later revisions. Both repeat when they run out.
pub struct VectorFile {
    values: Vec<f32>,
    dimension: usize,
    /// The index of each tenant's first row, followed by the number of initial rows.
    tenant_offsets: Vec<u64>,
    query_offset: u64,
    query_count: u64,
}

impl VectorFile {
    /// Reads a float32 matrix in the .npy format.
    pub fn load(path: &Path, corpus: &Corpus, dimension: usize) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        let matrix = npyz::NpyFile::new(BufReader::new(file))?;
        let mut tenant_offsets = vec![0];
        let mut query_offset = 0;
        for tenant in 0..corpus.get_tenant_count() {
            query_offset += corpus.get_row_count(tenant);
            tenant_offsets.push(query_offset);
        }
        let (shape, min_row_count) = (matrix.shape(), query_offset + MIN_SPARE_ROW_COUNT);
        ensure!(
            matches!(*shape, [row_count, column_count] if row_count >= min_row_count && column_count == dimension as u64)
                && matrix.order() == npyz::Order::C,
            "{path:?} has shape={shape:?}, expected at least {min_row_count} rows of \
             dimension={dimension} in C order"
        );
        Ok(Self {
            query_count: (shape[0] - query_offset) / 2,
            values: matrix.into_vec()?,
            dimension,
            tenant_offsets,
            query_offset,
        })
    }

    pub(crate) fn get_query(&self, query_index: u64) -> Vec<f32> {
        self.get_row(self.query_offset + query_index % self.query_count)
    }

    pub(crate) fn get_passage(&self, passage: Passage) -> Vec<f32> {
        let initial_index = self.tenant_offsets[passage.tenant as usize] + passage.id;
        if passage.revision == crate::write_stream::INITIAL_REVISION {
            return self.get_row(initial_index);
        }
        let spare_index = (initial_index + u64::from(passage.revision)) % self.query_count;
        self.get_row(self.query_offset + self.query_count + spare_index)
    }

    fn get_row(&self, row_index: u64) -> Vec<f32> {
        let start = row_index as usize * self.dimension;
        normalize_vector(self.values[start..start + self.dimension].to_vec())
    }
}
