//! Sparse vectors: their encoding in an item's row, their inverted indexes, and their queries.
//!
//! An item's row holds its sparse vectors, so whatever copies, compacts, hashes or purges the row
//! does the same to them. The indexes are derived, and are keyed by item row numbers.

mod indexes;
mod query;
mod section;

pub(crate) use self::indexes::SparseIndexes;
pub(crate) use self::section::{check_sparse_vectors, iter_section, merge_section};
