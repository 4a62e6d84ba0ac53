//! Reading one block from one donor, in as many requests as the path's window requires.
//!
//! A whole block occupies a 250 Mbit/s link for 34 ms, and a query can wait behind one from each
//! receiver. Whole blocks are therefore requested only while the window is large.

use std::ops::Range;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use raftvec_resources::attach_guard;
use raftvec_snapshot::{Block, FileRef};
use raftvec_transport::TransportError;

use crate::block_memory::BlockMemory;
use crate::pacer::{Admission, Reservation};
use crate::protocol::DonorClient;
use crate::window::Priority;

/// One reset connection must not discard the parts that have arrived on the others.
const MAX_PART_ATTEMPT_COUNT: usize = 4;

/// Returns `None` if the donor has no intact copy of the file. The block is not verified, and
/// holds its part of `memory` until it is dropped.
pub(crate) async fn read_paced_block(
    client: &DonorClient,
    file: FileRef,
    block_index: u64,
    priority: Priority,
    memory: &BlockMemory,
) -> Result<Option<Block>, TransportError> {
    let admission = client.path.wait_for_admission(priority).await;
    // In this order, the blocks that wait for a slow or silent donor's window hold no memory.
    let permit = (memory.reserve_bytes(file.get_block_length(block_index))).await;
    match read_parts(client, file, block_index, admission).await {
        Ok(parts) => Ok(join_parts(parts).map(|block| Block {
            data: attach_guard(block.data, permit),
            ..block
        })),
        Err(PartError::Unavailable) => Ok(None),
        Err(PartError::Transport(error)) => Err(error),
    }
}

enum PartError {
    Unavailable,
    Transport(TransportError),
}

async fn read_parts(
    client: &DonorClient,
    file: FileRef,
    block_index: u64,
    admission: Admission<'_>,
) -> Result<Vec<Block>, PartError> {
    let block_length = file.get_block_length(block_index);
    let (mut requests, mut parts) = (FuturesOrdered::new(), Vec::new());
    let mut offset = 0;
    while offset < block_length {
        tokio::select! {
            biased;
            Some(part) = requests.next() => parts.push(part?),
            reservation = admission.reserve_bytes(1..=block_length - offset) => {
                let range = offset..offset + reservation.byte_count();
                offset = range.end;
                requests.push_back(read_part(client, file, block_index, range, reservation));
            }
        }
    }
    drop(admission);
    while let Some(part) = requests.next().await {
        parts.push(part?);
    }
    Ok(parts)
}

async fn read_part(
    client: &DonorClient,
    file: FileRef,
    block_index: u64,
    range: Range<usize>,
    _reservation: Reservation,
) -> Result<Block, PartError> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        match client.read_block(file, block_index, range.clone()).await {
            Ok(part) => return part.ok_or(PartError::Unavailable),
            Err(error)
                if error != TransportError::Timeout && attempt_count < MAX_PART_ATTEMPT_COUNT => {}
            Err(error) => return Err(PartError::Transport(error)),
        }
    }
}

fn join_parts(parts: Vec<Block>) -> Option<Block> {
    let mut block = parts.first()?.clone();
    if parts.len() > 1 {
        let slices: Vec<&[u8]> = parts.iter().map(|part| &*part.data).collect();
        block.data = slices.concat().into();
    }
    Some(block)
}
