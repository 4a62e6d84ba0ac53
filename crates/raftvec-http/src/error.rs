//! Error responses.

use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use raftvec_api::{Error, ErrorCode, RefusalDetail};
use serde_json::json;

const RETRY_AFTER_SECONDS: &str = "1";
/// A message can quote a value of the request, and an error response has no reservation.
const MAX_MESSAGE_TEXT_BYTES: usize = 32 << 10;

pub(crate) type HttpResult = Result<Response, HttpError>;

/// An error as an HTTP response. A refusal is 4xx or 503, and an unknown outcome is 504.
/// The response also has the error as an extension, from which a gRPC call gets its status.
#[derive(Debug)]
pub struct HttpError(pub Error);

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

fn get_status_code(code: ErrorCode) -> StatusCode {
    use ErrorCode::*;
    match code {
        OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        DeadlineExceeded => StatusCode::REQUEST_TIMEOUT,
        Internal => StatusCode::INTERNAL_SERVER_ERROR,
        InvalidArgument => StatusCode::BAD_REQUEST,
        Unauthenticated => StatusCode::UNAUTHORIZED,
        PermissionDenied => StatusCode::FORBIDDEN,
        NotFound => StatusCode::NOT_FOUND,
        AlreadyExists | FailedPrecondition | GenerationIncomplete => StatusCode::CONFLICT,
        Overloaded => StatusCode::TOO_MANY_REQUESTS,
        Unavailable | DiskFull | MemoryFull | NotLeader | StaleTopology | StaleLayout
        | ClientExpired => StatusCode::SERVICE_UNAVAILABLE,
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let Self(mut error) = self;
        let message_bytes = error.message.floor_char_boundary(MAX_MESSAGE_TEXT_BYTES);
        error.message.truncate(message_bytes);
        let refusal = RefusalDetail::from_error(&error, "", "").map(Extension);
        let (code, grpc_error) = (error.code(), Extension(error.clone()));
        let mut status = json!({"error": error.message, "code": code.as_name()});
        if code == ErrorCode::GenerationIncomplete {
            status["missing_count"] = error.missing_count.into();
        }
        if code == ErrorCode::OutcomeUnknown {
            status["unfinished_shard_indexes"] = error.unfinished_shard_indexes.into();
        }
        let retry_after = matches!(code, ErrorCode::Overloaded | ErrorCode::MemoryFull)
            .then_some([(RETRY_AFTER, RETRY_AFTER_SECONDS)]);
        (
            get_status_code(code),
            retry_after,
            refusal,
            grpc_error,
            Json(json!({"status": status})),
        )
            .into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_code_distinguishes_refusals_from_unknown_outcomes() {
        for code in (0..100).filter_map(|number| ErrorCode::try_from(number).ok()) {
            let status = get_status_code(code);
            let is_refusal = status.is_client_error() || status == StatusCode::SERVICE_UNAVAILABLE;
            assert_eq!(is_refusal, Error::new(code, "").is_refusal(), "{code:?}");
        }
    }

    #[test]
    fn overload_is_429_with_retry_after() {
        let response = HttpError(Error::overloaded("the queue is full")).into_response();
        assert_eq!(response.status(), StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(response.headers()[RETRY_AFTER], RETRY_AFTER_SECONDS);
    }
}
