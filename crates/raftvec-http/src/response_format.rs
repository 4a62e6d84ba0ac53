//! Writes a result in Qdrant's JSON envelope, or as the message of a gRPC response.

use std::io::{self, Write};
use std::time::Instant;

use axum::http::header;
use axum::response::{IntoResponse, Response};
use prost::encoding::double;
use raftvec_api::Error;
use raftvec_qdrant::{Route, encode_point_id, encode_result};
use serde::Serialize;

use crate::error::HttpError;
use crate::json::output::write_json;
use crate::json::record::{Record, RecordPage};
use crate::response_writer::{ResponseWriter, reserve_bytes};

/// Two bytes of a payload become a value of 56 bytes in a list with spare capacity, or a map.
const DECODED_BYTES_PER_PAYLOAD_BYTE: usize = 128;
const MAX_UNRESERVED_PAYLOAD_BYTES: usize = 16 << 10;

/// A result with points. Its gRPC message is encoded one point at a time, because the decoded form
/// of a payload can be a hundred times larger than its text.
pub trait PointsResult: Serialize + Send + 'static {
    /// The number of the message's field `time`.
    const TIME_FIELD: u32 = 2;

    /// Writes the other fields of the message.
    fn write_fields(&self, output: &mut ResponseWriter) -> io::Result<()>;
}

pub fn write_records(
    number: u32,
    records: &[Record],
    output: &mut ResponseWriter,
) -> io::Result<()> {
    let mut message = Vec::new();
    for record in records {
        let payload = record.select_payload();
        let _reservation = (payload.len() > MAX_UNRESERVED_PAYLOAD_BYTES)
            .then(|| reserve_bytes(payload.len() * DECODED_BYTES_PER_PAYLOAD_BYTE))
            .transpose()?;
        message.clear();
        record.to_grpc_point(&payload).encode(&mut message)?;
        output.write_field(number, &message)?;
    }
    Ok(())
}

impl PointsResult for Vec<Record> {
    fn write_fields(&self, output: &mut ResponseWriter) -> io::Result<()> {
        write_records(1, self, output)
    }
}

/// The results of a batch, or groups.
impl<T: PointsResult> PointsResult for Vec<T> {
    fn write_fields(&self, output: &mut ResponseWriter) -> io::Result<()> {
        (self.iter())
            .try_for_each(|result| output.write_message(1, |output| result.write_fields(output)))
    }
}

impl PointsResult for RecordPage {
    const TIME_FIELD: u32 = 3;

    fn write_fields(&self, output: &mut ResponseWriter) -> io::Result<()> {
        if let Some(id) = &self.next_page_offset {
            output.write_field(1, &encode_point_id(&id.0))?;
        }
        write_records(2, &self.points, output)
    }
}

#[derive(Clone, Copy)]
pub struct ResponseFormat {
    /// Absent for HTTP.
    pub grpc_route: Option<Route>,
    pub start_time: Instant,
}

#[derive(Serialize)]
struct Envelope<T> {
    result: T,
    status: &'static str,
    time: f64,
}

impl ResponseFormat {
    /// Only the response of a read may be refused for lack of memory while it is small.
    pub fn format_result(self, result: impl Serialize, is_read: bool) -> Response {
        let time = self.start_time.elapsed().as_secs_f64();
        self.format_body(is_read, |output| match self.grpc_route {
            Some(route) => {
                output.write_all(&encode_result(route, &serde_json::to_value(result)?, time))
            }
            None => Ok(write_json(
                output,
                &Envelope {
                    result,
                    status: "ok",
                    time,
                },
            )?),
        })
    }

    pub fn format_points<T: PointsResult>(self, result: T) -> Response {
        if self.grpc_route.is_none() {
            return self.format_result(result, true);
        }
        self.format_body(true, |output| {
            let (time, mut field) = (self.start_time.elapsed().as_secs_f64(), Vec::new());
            double::encode(T::TIME_FIELD, &time, &mut field);
            result.write_fields(output)?;
            output.write_all(&field)
        })
    }

    fn format_body(
        self,
        is_read: bool,
        write: impl FnOnce(&mut ResponseWriter) -> io::Result<()>,
    ) -> Response {
        let mut body = ResponseWriter::new();
        let result = match self.grpc_route {
            Some(_) => body.write_grpc_frame(write),
            None => write(&mut body),
        };
        match result.and_then(|()| {
            if is_read {
                body.reserve_chunk()
            } else {
                Ok(())
            }
        }) {
            Ok(()) if self.grpc_route.is_some() => body.into_grpc_response(),
            Ok(()) => ([(header::CONTENT_TYPE, "application/json")], body).into_response(),
            Err(error) if error.kind() == io::ErrorKind::OutOfMemory => {
                HttpError(Error::overloaded(error.to_string())).into_response()
            }
            Err(error) => HttpError(Error::outcome_unknown(format!(
                "cannot format the result: {error}"
            )))
            .into_response(),
        }
    }
}
