//! Separates writes, which can wait for seconds, from reads, so that they cannot displace them.

use axum::http::Method;
use axum::http::request::Parts;
use raftvec_api::Result;
use raftvec_resources::{MAX_SMALL_REQUEST_BYTES, Reservation, get_memory_budget};

use crate::memory::create_overload_error;

/// The ends of the paths of the `POST` requests, in gRPC and HTTP, that wait for a shard's write pacer.
const WRITE_PATH_SUFFIXES: &[&str] = &[
    ".Data/Write",
    "/delete",
    "/payload",
    "/clear",
    "/backfill",
    "/points/batch",
    "/Upsert",
    "/Delete",
    "/UpdateVectors",
    "/UpdateBatch",
    "Payload",
    "FieldIndex",
    "VectorName",
    "ShardKey",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RequestClass {
    /// Includes administrative calls.
    Read,
    Write,
}

impl RequestClass {
    pub fn from_head(head: &Parts) -> Self {
        let has_suffix = |suffix: &&str| head.uri.path().ends_with(suffix);
        match head.method {
            Method::PUT | Method::DELETE => Self::Write,
            Method::POST if WRITE_PATH_SUFFIXES.iter().any(has_suffix) => Self::Write,
            _ => Self::Read,
        }
    }

    pub fn reserve_memory(self, byte_count: usize) -> Result<Reservation<'static>> {
        let reservation = match self {
            Self::Read => get_memory_budget().reserve_request(byte_count as u64),
            Self::Write => get_memory_budget().reserve_write(byte_count as u64),
        };
        reservation.map_err(create_overload_error)
    }

    /// Grows `reservation` to at least `byte_count`. It is empty after an error.
    pub fn extend_reservation(
        self,
        reservation: &mut Reservation<'static>,
        byte_count: usize,
    ) -> Result<()> {
        const STEP_BYTES: usize = MAX_SMALL_REQUEST_BYTES as usize;
        if byte_count as u64 > reservation.get_byte_count() {
            reservation.shrink_to(0);
            *reservation = self.reserve_memory(match byte_count {
                ..=STEP_BYTES => byte_count,
                // Each large reservation takes a measurement, which a short chunk must not cause.
                _ => byte_count.next_multiple_of(2 * STEP_BYTES),
            })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::RequestClass::{Read, Write};
    use super::*;

    #[test]
    fn method_and_path_determine_the_class() {
        for (method, path, expected) in [
            ("POST", "/raftvec.v1.Data/Write", Write),
            ("POST", "/raftvec.v1.Data/Read", Read),
            ("POST", "/qdrant.Points/SetPayload", Write),
            ("POST", "/qdrant.Points/Query", Read),
            ("PUT", "/collections/a/points", Write),
            ("POST", "/collections/a/points", Read),
            ("POST", "/collections/a/points/delete?wait=true", Write),
            ("POST", "/collections/a/points/payload", Write),
            ("POST", "/collections/delete/points/query", Read),
            ("GET", "/collections/payload", Read),
        ] {
            let request = Request::builder().method(method).uri(path).body(());
            let (head, ()) = request.unwrap().into_parts();
            assert_eq!(RequestClass::from_head(&head), expected, "{method} {path}");
        }
    }
}
