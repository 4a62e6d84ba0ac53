//! Measures the CPU time of writes, searches, saves and loads, and the memory in use.
//!
//! ```sh
//! cargo run --release -p raftvec-sparse --example measure -- 200000 9000
//! ```

#[path = "../../tests/sparse/memory_store.rs"]
mod memory_store;
mod workload;

use std::error::Error;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use memory_store::MemoryStore;
use raftvec_sparse::{
    AllRows, Bm25Embedder, Bm25Options, IndexConfig, InputError, SaveMode, SavedIndex, SparseIndex,
    SparseVector,
};
use workload::{BATCH_ROW_COUNT, Passage, Workload, measure_cpu_time};

/// An item, its tenant's id and its vector.
type Write = (usize, u32, SparseVector);

#[derive(Default)]
struct Writer {
    index: SparseIndex,
    item_rows: Vec<Option<u64>>,
    next_row: u64,
    longest_batch: Duration,
}

impl Writer {
    /// Applies one row at a time, while a reader holds the view from before each batch.
    fn apply_writes(&mut self, writes: &[Write]) -> Result<(), InputError> {
        for batch in writes.chunks(BATCH_ROW_COUNT) {
            let (_view, start) = (self.index.clone(), Instant::now());
            for (item, tenant_id, vector) in batch {
                if let Some(old_row) = self.item_rows[*item].replace(self.next_row) {
                    self.index.remove_rows(*tenant_id, &[old_row]);
                }
                self.index
                    .insert_rows(*tenant_id, &[(self.next_row, vector)])?;
                self.next_row += 1;
            }
            self.longest_batch = self.longest_batch.max(start.elapsed());
            while let Some(rewrite) = self.index.plan_rewrite() {
                self.index.install_rewrite(&rewrite.execute(), Arc::new(()));
            }
        }
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let workload = Workload::from_arguments()?;
    let embedder = Bm25Embedder::new(Bm25Options {
        avg_len: 60.0,
        ..Bm25Options::default()
    })?;
    let embed_write = |item, passage: &Passage| -> Result<Write, InputError> {
        Ok((
            item,
            passage.tenant_id,
            embedder.embed_document(&passage.to_text())?,
        ))
    };
    let inserts: Vec<_> = measure_cpu_time("embed a passage", workload.passages.len(), || {
        (workload.passages.iter().enumerate())
            .map(|(item, passage)| embed_write(item, passage))
            .collect::<Result<_, _>>()
    })?;
    let replacements: Vec<_> = (workload.replacements.iter())
        .map(|(item, passage)| embed_write(*item, passage))
        .collect::<Result<_, _>>()?;
    let mut writer = Writer {
        item_rows: vec![None; inserts.len()],
        ..Writer::default()
    };
    measure_cpu_time("insert a row", inserts.len(), || {
        writer.apply_writes(&inserts)
    })?;
    measure_cpu_time("replace a row", replacements.len(), || {
        writer.apply_writes(&replacements)
    })?;
    println!(
        "longest batch: {:?}\n{:?}",
        writer.longest_batch,
        writer.index.get_usage()
    );
    measure_searches(&writer.index, &embedder, &workload.queries)?;

    let store = MemoryStore::default();
    let mut saved = SavedIndex::default();
    for label in ["first save", "save after replacing 1% of the rows"] {
        saved = measure_cpu_time(label, 1, || {
            writer.index.save(&saved, SaveMode::Incremental, &store)
        })?;
        println!(
            "  {} bytes of files, {} of root",
            store.written_bytes.take(),
            saved.get_root().len()
        );
        writer.apply_writes(&replacements[..inserts.len() / 100])?;
    }
    measure_cpu_time("load", 1, || {
        SparseIndex::load(IndexConfig::default(), saved.get_root(), &store)
    })?;
    Ok(())
}

fn measure_searches(
    index: &SparseIndex,
    embedder: &Bm25Embedder,
    passages: &[Passage],
) -> Result<(), Box<dyn Error>> {
    let queries: Vec<_> = (passages.iter())
        .map(|passage| Ok((passage.tenant_id, embedder.embed_query(&passage.to_text())?)))
        .collect::<Result<_, InputError>>()?;
    measure_cpu_time("exact statistics", queries.len(), || {
        for (tenant_id, query) in &queries {
            black_box(index.count_terms(*tenant_id, query));
        }
    });
    measure_cpu_time("exact statistics and top 10", queries.len(), || {
        for (tenant_id, query) in &queries {
            let query = index.count_terms(*tenant_id, query).apply_idf(query)?;
            black_box(index.search(*tenant_id, &query, 10, &AllRows)?);
        }
        Ok(())
    })
}
