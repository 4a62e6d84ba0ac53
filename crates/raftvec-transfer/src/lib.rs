//! Transfer of snapshots between replicas.
//!
//! A [`Fetcher`] pulls the blocks that its repository lacks from the [`Donor`]s of all peers at
//! once, and verifies each block before writing it. `docs/internals/snapshots.md` describes the protocol.
//!
//! The crate reads only tokio's clock and uses no randomness, so with [`BlockingExecutor::Inline`]
//! it is deterministic on a current-thread runtime.

mod block_memory;
mod donor;
mod donor_pool;
mod download;
mod download_queue;
mod error;
mod executor;
mod fetcher;
mod file_source;
mod jitter;
mod lease;
mod paced_read;
mod pacer;
mod plan;
mod preload_budget;
mod progress;
mod protocol;
mod rate_limit;
mod upload;
mod window;

pub use donor::Donor;
pub use error::TransferError;
pub use executor::BlockingExecutor;
pub use fetcher::{Fetcher, SnapshotFilter};
pub use file_source::{FileSource, SourceLink};
pub use pacer::Reservation;
pub use progress::{Progress, ProgressReport};
pub use upload::UploadPacer;
