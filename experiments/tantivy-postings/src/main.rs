//! One tantivy index in memory for all tenants. Each term has its tenant as a prefix, so a query
//! reads only that tenant's postings and needs no filter.

#[path = "../../../crates/raftvec-sparse/examples/measure/workload.rs"]
mod workload;

use std::collections::HashMap;
use std::error::Error;
use std::hint::black_box;

use tantivy::collector::TopDocs;
use tantivy::query::{Bm25StatisticsProvider, BooleanQuery, Query, TermQuery};
use tantivy::schema::{Field, INDEXED, IndexRecordOption, Schema, TextFieldIndexing, TextOptions};
use tantivy::{DocSet, Index, IndexWriter, ReloadPolicy, Searcher, Term, doc};
use workload::{BATCH_ROW_COUNT, Passage, Workload, measure_cpu_time};

const WRITER_MEMORY_BYTES: usize = 100 << 20;

/// Counts a tenant's live rows, where tantivy's own statistics count all tenants and deleted rows.
struct LiveStatistics<'a> {
    searcher: &'a Searcher,
    row_count: u64,
}

impl Bm25StatisticsProvider for LiveStatistics<'_> {
    fn total_num_tokens(&self, _field: Field) -> tantivy::Result<u64> {
        Ok(self.row_count * 60)
    }

    fn total_num_docs(&self) -> tantivy::Result<u64> {
        Ok(self.row_count)
    }

    fn doc_freq(&self, term: &Term) -> tantivy::Result<u64> {
        let mut row_count = 0;
        for segment in self.searcher.segment_readers() {
            let inverted_index = segment.inverted_index(term.field())?;
            row_count += match segment.alive_bitset() {
                None => inverted_index.doc_freq(term)?,
                Some(live_rows) => (inverted_index
                    .read_postings(term, IndexRecordOption::Basic)?)
                .map_or(0, |mut postings| postings.count(live_rows)),
            };
        }
        Ok(row_count.into())
    }
}

fn add_tenant_prefixes(passage: &Passage) -> String {
    passage
        .to_text()
        .replace('w', &format!("{}w", passage.tenant_id))
}

fn main() -> Result<(), Box<dyn Error>> {
    let workload = Workload::from_arguments()?;
    let mut schema = Schema::builder();
    let item_field = schema.add_u64_field("item", INDEXED);
    let indexing = TextFieldIndexing::default()
        .set_tokenizer("whitespace")
        .set_index_option(IndexRecordOption::WithFreqs);
    let text_field = schema.add_text_field(
        "text",
        TextOptions::default().set_indexing_options(indexing),
    );
    let index = Index::create_in_ram(schema.build());
    let reader = index
        .reader_builder()
        .reload_policy(ReloadPolicy::Manual)
        .try_into()?;
    // A write is visible only after a commit and a reload. The time includes the merge threads'.
    let measure_writes =
        |label: &str, writes: &[(usize, &Passage)], batch_row_count, is_replacement| {
            let texts: Vec<_> = writes
                .iter()
                .map(|(item, passage)| (*item as u64, add_tenant_prefixes(passage)))
                .collect();
            let mut writer: IndexWriter = index.writer_with_num_threads(1, WRITER_MEMORY_BYTES)?;
            measure_cpu_time(label, writes.len(), || {
                for batch in texts.chunks(batch_row_count) {
                    for (item, text) in batch {
                        if is_replacement {
                            writer.delete_term(Term::from_field_u64(item_field, *item));
                        }
                        writer
                            .add_document(doc!(item_field => *item, text_field => text.as_str()))?;
                    }
                    writer.commit()?;
                    reader.reload()?;
                }
                writer.wait_merging_threads()?;
                reader.reload()
            })
        };
    let inserts: Vec<_> = workload.passages.iter().enumerate().collect();
    measure_writes(
        "insert a row, with one commit in all",
        &inserts,
        inserts.len(),
        false,
    )?;
    let replacements: Vec<_> = workload
        .replacements
        .iter()
        .map(|(item, passage)| (*item, passage))
        .collect();
    let (single, batched) = replacements.split_at(200.min(replacements.len()));
    measure_writes("replace a row, with a commit for each", single, 1, true)?;
    measure_writes("replace a row, in batches", batched, BATCH_ROW_COUNT, true)?;
    let searcher = reader.searcher();
    println!(
        "{} segments, {:?}",
        searcher.segment_readers().len(),
        searcher.space_usage()?.total()
    );
    measure_searches(&searcher, text_field, &workload)
}

fn measure_searches(
    searcher: &Searcher,
    text_field: Field,
    workload: &Workload,
) -> Result<(), Box<dyn Error>> {
    let mut row_counts = HashMap::new();
    for passage in &workload.passages {
        *row_counts.entry(passage.tenant_id).or_insert(0) += 1;
    }
    let create_term_query = |word: &str| -> Box<dyn Query> {
        Box::new(TermQuery::new(
            Term::from_field_text(text_field, word),
            IndexRecordOption::WithFreqs,
        ))
    };
    let queries: Vec<_> = (workload.queries.iter())
        .map(|passage| {
            let terms = add_tenant_prefixes(passage)
                .split_whitespace()
                .map(create_term_query)
                .collect();
            (BooleanQuery::union(terms), row_counts[&passage.tenant_id])
        })
        .collect();
    let collector = TopDocs::with_limit(10).order_by_score();
    measure_cpu_time("top 10 with tantivy's statistics", queries.len(), || {
        queries.iter().try_for_each(|(query, _)| {
            searcher
                .search(query, &collector)
                .map(|rows| drop(black_box(rows)))
        })
    })?;
    measure_cpu_time("exact statistics and top 10", queries.len(), || {
        for (query, row_count) in &queries {
            let statistics = LiveStatistics {
                searcher,
                row_count: *row_count,
            };
            black_box(searcher.search_with_statistics_provider(query, &collector, &statistics)?);
        }
        Ok(())
    })
}
