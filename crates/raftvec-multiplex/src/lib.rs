//! Concurrent calls over one bidirectional gRPC stream.
//!
//! A unary call costs each side a task, HTTP/2 headers and at least two system calls. Here the
//! calls that are ready at the same time share one message, and so do their replies. A busy server
//! also advises its clients to let calls wait for each other. A call without a send time involves
//! no timer. Requests and responses are opaque bytes.

mod batch_advisor;
mod client;
mod outbox;
mod pending_calls;
mod received_calls;
mod server;

use futures::stream::BoxStream;
use raftvec_api::ReplyBatch;
use tonic::Status;

pub use batch_advisor::BatchAdvisor;
pub use client::{CallStream, Multiplexer};
pub use received_calls::ReceivedCall;
pub use server::serve_calls;

/// Size limit of a request. Send a larger one as a unary call, which delays no other call.
pub const MAX_CALL_BYTES: usize = 32 << 10;
/// Size limit of an encoded [`raftvec_api::CallBatch`].
pub const MAX_CALL_BATCH_BYTES: usize = 128 << 10;
/// This many calls, or replies, need not wait for further ones.
pub const FULL_BATCH_CALL_COUNT: usize = 24;
/// A batch takes no further element once it has this size.
const FULL_BATCH_BYTES: usize = 64 << 10;
/// Upper bound on the id, tags and lengths around one element of a batch.
const ELEMENT_FRAMING_BYTES: usize = 24;

/// The messages from a server.
pub type ReplyStream = BoxStream<'static, Result<ReplyBatch, Status>>;

/// Why a call has no response.
#[derive(Clone, Debug)]
pub enum CallError {
    /// No handler has received the request, and none will.
    NotStarted(Status),
    /// The server may have received the request.
    Interrupted(Status),
    /// The server has answered with several fragments, which exceed this process's memory budget.
    ResponseDiscarded(raftvec_resources::MemoryRefusal),
}
