//! Charges a response to the memory budget of a node or proxy before it is received and decoded.

use futures::StreamExt;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use raftvec_api::limits::MAX_K;
use raftvec_api::read_request::Operation;
use raftvec_api::{Error, ReadResponse};
use raftvec_resources::{Reservation, get_memory_budget};
use tonic::Status;
use tonic::body::Body;

use crate::retained_memory::RetainedMemory;

/// A flag, and the length of the message.
const HEADER_BYTES: usize = 5;

/// An item of ten bytes as decoded, as merged and as the record of an HTTP response.
const MEMORY_PER_ITEM_BYTES: usize = 512;

/// Reserves the structs of the most items that `operation` can return, if that exceeds a query's.
pub(crate) fn reserve_items(operation: &Operation) -> Result<RetainedMemory, Error> {
    let item_count = match operation {
        Operation::Get(get) => get.ids.len(),
        Operation::Scroll(scroll) => scroll.limit as usize,
        Operation::OrderedScroll(scroll) => scroll.limit as usize,
        _ => 0,
    };
    match item_count {
        ..=MAX_K => Ok(RetainedMemory::default()),
        _ => RetainedMemory::reserve_bytes(item_count * MEMORY_PER_ITEM_BYTES),
    }
}

/// A shard's result, with the reservation that must be kept until the merge.
pub(crate) type ReservedResult = (Result<ReadResponse, Error>, RetainedMemory);

/// Replaces a response with `OVERLOADED` unless the budget has room to keep it.
pub(crate) fn reserve_shard_result(result: Result<ReadResponse, Error>) -> ReservedResult {
    let Ok(response) = &result else {
        return (result, RetainedMemory::default());
    };
    match RetainedMemory::reserve_bytes(response.estimate_memory_bytes()) {
        Ok(memory) => (result, memory),
        Err(error) => (Err(error), RetainedMemory::default()),
    }
}

#[derive(Default)]
struct ResponseMemory {
    header: Vec<u8>,
    reservation: Option<Reservation<'static>>,
}

impl ResponseMemory {
    fn inspect_data(&mut self, data: &[u8]) -> Result<(), Error> {
        self.header
            .extend(data.iter().take(HEADER_BYTES - self.header.len()));
        if self.reservation.is_none()
            && let Some(&[_, length @ ..]) = self.header.first_chunk::<HEADER_BYTES>()
        {
            let result = get_memory_budget().reserve_response(u32::from_be_bytes(length).into());
            self.reservation =
                Some(result.map_err(|refusal| Error::overloaded(refusal.to_string()))?);
        }
        Ok(())
    }
}

/// Returns a body that fails with `OVERLOADED` unless the budget has room for its message.
pub(crate) fn charge_response_body(
    body: impl BodyExt<Data = bytes::Bytes, Error = Status> + Send + 'static,
) -> Body {
    let mut memory = ResponseMemory::default();
    Body::new(StreamBody::new(BodyStream::new(body).map(move |frame| {
        let frame = frame?;
        if let Some(data) = frame.data_ref() {
            memory.inspect_data(data)?;
        }
        Ok::<_, Status>(frame)
    })))
}
