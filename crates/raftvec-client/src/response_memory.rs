//! Charges a unary response to the memory budget of a node or proxy before tonic allocates for it.

use futures::StreamExt;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use raftvec_api::Error;
use raftvec_resources::{Reservation, get_memory_budget};
use tonic::Status;
use tonic::body::Body;

/// A flag, and the length of the message.
const HEADER_BYTES: usize = 5;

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
