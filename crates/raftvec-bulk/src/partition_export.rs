//! Writes a tenant's rows on chosen shards, whatever its layout.

use std::io::Write;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use raftvec_api::{ExportedRows, RowExport, read_request, read_response};
use raftvec_client::ShardCaller;

use crate::REQUEST_TIMEOUT;
use crate::npy::is_npy_path;
use crate::output_file::OutputFile;
use crate::row::format_row;

/// Rows in one request, unless their size ends it earlier.
const BATCH_ROW_COUNT: usize = 2_048;

/// Rows that no request may change during their export.
pub struct Partition {
    /// The shard that has them.
    pub shard_index: u32,
    /// Whether they are the hidden partition of a move.
    pub is_staged: bool,
    /// The export fails if it finds another number.
    pub item_count: u64,
}

/// Writes the `partitions` of `tenant`, for which `caller` was created, to a new JSON Lines file.
/// An incomplete file is removed.
pub async fn export_partitions(
    caller: &ShardCaller,
    tenant: &str,
    partitions: &[Partition],
    path: &Path,
) -> Result<()> {
    ensure!(
        !is_npy_path(path),
        "{path:?} ends in .npy, but a copy is exported as JSON Lines"
    );
    let mut file = OutputFile::create(path)?;
    for partition in partitions {
        let listing = read_rows(caller, partition, &[]).await?;
        let keys = Vec::from_iter(listing.iter_row_keys());
        let (mut remaining_keys, mut item_count) = (&keys[..], 0);
        while !remaining_keys.is_empty() {
            let keys = &remaining_keys[..remaining_keys.len().min(BATCH_ROW_COUNT)];
            let items = read_rows(caller, partition, keys).await?.items;
            remaining_keys = &remaining_keys[items.len().clamp(1, keys.len())..];
            for mut item in items.into_iter().filter(|item| item.id.is_some()) {
                item.version = 0;
                file.writer.write_all(&format_row(tenant, &item)?)?;
                item_count += 1;
            }
        }
        ensure!(
            item_count == partition.item_count,
            "shard {} returned {item_count} items; expected {}; list the copies again",
            partition.shard_index,
            partition.item_count
        );
    }
    file.finish()
}

async fn read_rows(
    caller: &ShardCaller,
    partition: &Partition,
    row_keys: &[u64],
) -> Result<ExportedRows> {
    let operation = read_request::Operation::ExportRows(RowExport {
        row_keys: row_keys.to_vec(),
        is_staged: partition.is_staged,
    });
    let response = caller.read(partition.shard_index, &operation, REQUEST_TIMEOUT);
    match response.await?.result {
        Some(read_response::Result::Rows(rows)) => Ok(rows),
        _ => bail!("the response has no rows"),
    }
}
