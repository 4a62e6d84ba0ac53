//! Append-only tables of numbered rows. Items and each generation's vectors are such tables.

mod cache;
mod capacity;
mod column;
mod column_file;
mod compaction;
mod keyed_file;
mod liveness;
mod merge;
mod record_column;
mod row_data;
mod row_numbers;
mod segment;
mod segment_directory;
mod segment_file;
mod spare_columns;
mod storage;
mod table;

pub(crate) use cache::list_published_files;
pub(crate) use column::Column;
pub(crate) use column_file::{check_signature, pad_columns, take_column};
pub(crate) use compaction::Rewrite;
pub(crate) use liveness::Liveness;
pub(crate) use segment::{Record, Segment, hash_row_data};
pub(crate) use segment_file::MetadataChecksum;
pub(crate) use storage::{FileAccess, read_rows};
pub(crate) use table::{Location, Table, TableSegment};

/// The outcome of parsing stored bytes. The error describes the check that failed.
pub(crate) type ParseResult<T> = Result<T, String>;

/// Returns a [`ParseResult`] error with a formatted message unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}
pub(crate) use ensure;
