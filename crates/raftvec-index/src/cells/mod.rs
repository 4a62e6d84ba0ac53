//! An index that partitions one table's rows into *cells* of about 256 rows around centroids.
//!
//! A row is addressed by a *slot*, a dense number that the caller assigns and that never changes while
//! the row moves between cells. Its cell stores its residual twice: as a *sketch* of signs, which scans
//! read, and as a *code* of two or four bits per dimension, which refines the best estimates. A search
//! scans all sketches, unless it only completes the results of a graph. Nothing is calibrated.
//!
//! All that a search reads is immutable. A write copies what it changes and publishes a new
//! *directory*, so searches take no lock, and a capture for a snapshot is one reference.
//!
//! A *score* is higher for nearer rows. It is the inner product with `Dot`, and otherwise minus half the
//! squared distance.

mod blob;
mod block;
mod cell;
mod clustering;
mod directory;
mod encoding;
mod file;
mod frame;
mod grouping;
mod index;
mod kernels;
mod lanes;
mod layout;
mod locations;
mod memory_estimate;
mod nearest;
mod packed_routes;
mod packing;
mod partition;
mod rebuild;
mod replacement;
mod search;
mod strays;
#[cfg(test)]
mod tests;
mod writer;

pub use file::{CellFiles, LoadedCells, SavedCells};
pub use frame::Frame;
pub(crate) use grouping::cluster_vectors;
pub use index::CellIndex;
pub(crate) use memory_estimate::estimate_cell_bytes;
pub use partition::{CellCapture, Placement};
pub use replacement::ReplacementStep;
pub use search::{CellQuery, CellResults, GraphResults, SearchCost};
