//! Keyword search over sparse vectors, without I/O.
//!
//! [`Bm25Embedder`] turns a text into a [`SparseVector`], as Qdrant's model `qdrant/bm25` does. A
//! [`SparseIndex`] holds the posting lists of each tenant, and finds the rows with the greatest dot
//! product exactly. To weight a query by inverse document frequency (IDF), sum the
//! [`TermStatistics`] of all shards of the tenant, and send the weighted query to each.
//!
//! ```
//! use raftvec_sparse::{AllRows, Bm25Embedder, Bm25Options, SparseIndex};
//!
//! let embedder = Bm25Embedder::new(Bm25Options::default())?;
//! let (tenant_id, mut index) = (7, SparseIndex::default());
//! for (row, text) in [(0, "The disk is full"), (1, "Writes fail with ENOSPC")] {
//!     index.insert_rows(tenant_id, &[(row, &embedder.embed_document(text)?)])?;
//! }
//! let query = embedder.embed_query("failing writes")?;
//! let query = index.count_terms(tenant_id, &query).apply_idf(&query)?;
//! assert_eq!(index.search(tenant_id, &query, 10, &AllRows)?[0].row, 1);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod bitmap;
mod bm25;
mod collector;
mod config;
mod error;
mod file;
mod index;
mod language;
mod live_segment;
mod postings;
mod rewrite;
mod search;
mod segment;
mod statistics;
mod tenant;
mod tokenizer;
mod vector;

pub use bm25::{Bm25Embedder, Bm25Options, MAX_TEXT_BYTES, compute_term_id};
pub use collector::{AllRows, RowSelector, ScoredRow};
pub use config::IndexConfig;
pub use error::{InputError, LoadError, SearchCancelled};
pub use file::{FileId, FileStore, SaveMode, SavedIndex};
pub use index::{IndexUsage, SparseIndex};
pub use language::Language;
pub use rewrite::{ExecutedRewrite, Rewrite};
pub use segment::RetentionGuard;
pub use statistics::TermStatistics;
pub use tokenizer::{TOKENIZER_VERSION, Tokenizer, TokenizerKind, TokenizerOptions};
pub use vector::{MAX_TERM_COUNT, MAX_VALUE_MAGNITUDE, SparseVector};
