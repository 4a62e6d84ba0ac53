//! Constructors for [`Error`] and its conversion to and from a gRPC status.

use std::fmt;

use prost::Message;
use tonic::{Code, Status};

use crate::{Error, ErrorCode, SessionToken};

/// The result of a raftvec operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A status travels in HTTP/2 headers, whose total size peers limit to a few KiB.
const MAX_STATUS_MESSAGE_BYTES: usize = 1_500;
const MAX_STATUS_TOKEN_BYTES: usize = 1_500;

macro_rules! define_constructors {
    ($($function:ident => $code:ident),* $(,)?) => {
        $(
            #[doc = concat!("Creates an error with [`ErrorCode::", stringify!($code), "`].")]
            pub fn $function(message: impl Into<String>) -> Self {
                Self::new(ErrorCode::$code, message)
            }
        )*
    };
}

impl Error {
    /// Creates an error with no further details.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            code: code.into(),
            message: message.into(),
            ..Self::default()
        }
    }

    define_constructors! {
        outcome_unknown => OutcomeUnknown,
        invalid_argument => InvalidArgument,
        not_found => NotFound,
        already_exists => AlreadyExists,
        failed_precondition => FailedPrecondition,
        unavailable => Unavailable,
        overloaded => Overloaded,
        deadline_exceeded => DeadlineExceeded,
    }

    /// Returns whether the write that got this error will never apply.
    pub fn is_refusal(&self) -> bool {
        !matches!(self.code(), ErrorCode::OutcomeUnknown | ErrorCode::Internal)
    }

    /// Returns whether each keyed retry of a write or change gets this error.
    pub fn is_final_refusal(&self) -> bool {
        use ErrorCode::{
            AlreadyExists, FailedPrecondition, GenerationIncomplete, InvalidArgument, NotFound,
        };
        matches!(
            self.code(),
            AlreadyExists | FailedPrecondition | GenerationIncomplete | InvalidArgument | NotFound
        )
    }

    /// Returns the part of a final refusal that [`crate::RecordRefusal`] can carry.
    pub fn to_recordable(&self) -> Option<Self> {
        const MAX_MESSAGE_BYTES: usize = 1_024;
        let message = &self.message[..self.message.floor_char_boundary(MAX_MESSAGE_BYTES)];
        self.is_final_refusal().then(|| Self {
            missing_count: self.missing_count,
            ..Self::new(self.code(), message)
        })
    }

    /// Prefixes the message with the field or item that it is about.
    #[must_use]
    pub fn add_context(mut self, context: impl fmt::Display) -> Self {
        self.message = format!("{context}: {}", self.message);
        self
    }

    /// Reports the absence of the collection `name`. No log position covers its deletion, so the
    /// token makes the session's next read linearizable.
    pub fn collection_not_found(name: &str) -> Self {
        Self {
            token: Some(SessionToken::for_linearizable_reads().into()),
            ..Self::not_found(format!("collection {name:?} does not exist"))
        }
    }

    /// Records that the error reveals state up to the positions of `token`.
    #[must_use]
    pub fn add_token(mut self, token: &SessionToken) -> Self {
        if !token.positions.is_empty() && !self.has_truncated_token() {
            SessionToken::merge(self.token.get_or_insert_default(), token);
        }
        self
    }

    /// Returns whether the token has no positions, as after the size limit of a gRPC status.
    pub fn has_truncated_token(&self) -> bool {
        (self.token.as_ref()).is_some_and(|token| token.positions.is_empty())
    }

    /// Returns the error that a raftvec node put in `status`, or `None` if the status comes from
    /// the gRPC layer.
    pub fn from_status_details(status: &Status) -> Option<Self> {
        let details = Some(status.details()).filter(|details| !details.is_empty())?;
        Self::decode(details).ok()
    }
}

impl ErrorCode {
    /// Returns the name that users see, such as `GENERATION_INCOMPLETE`.
    pub fn as_name(self) -> &'static str {
        self.as_str_name().trim_start_matches("ERROR_CODE_")
    }

    fn to_grpc_code(self) -> Code {
        match self {
            Self::OutcomeUnknown | Self::DeadlineExceeded => Code::DeadlineExceeded,
            Self::Internal => Code::Internal,
            Self::InvalidArgument => Code::InvalidArgument,
            Self::NotFound => Code::NotFound,
            Self::AlreadyExists => Code::AlreadyExists,
            Self::FailedPrecondition | Self::GenerationIncomplete => Code::FailedPrecondition,
            Self::Unavailable | Self::NotLeader => Code::Unavailable,
            Self::Overloaded | Self::DiskFull | Self::MemoryFull => Code::ResourceExhausted,
            Self::Unauthenticated => Code::Unauthenticated,
            Self::PermissionDenied => Code::PermissionDenied,
            Self::StaleTopology | Self::StaleLayout | Self::ClientExpired => Code::Aborted,
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.code().as_name(), self.message)
    }
}

impl std::error::Error for Error {}

impl From<Error> for Status {
    fn from(mut error: Error) -> Self {
        let length = error.message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES);
        error.message.truncate(length);
        if let Some(token) = &mut error.token
            && token.encoded_len() > MAX_STATUS_TOKEN_BYTES
        {
            **token = SessionToken::for_linearizable_reads();
        }
        let details = error.encode_to_vec().into();
        Self::with_details(error.code().to_grpc_code(), error.message, details)
    }
}

impl From<Status> for Error {
    /// A status from the gRPC layer does not show whether the node processed the request, so it
    /// becomes `OUTCOME_UNKNOWN`.
    fn from(status: Status) -> Self {
        Self::from_status_details(&status).unwrap_or_else(|| {
            Self::outcome_unknown(format!(
                "gRPC status {:?}: {}",
                status.code(),
                status.message()
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_round_trips_through_status() {
        let error = Error {
            missing_count: 7,
            ..Error::new(ErrorCode::GenerationIncomplete, "7 items lack a vector")
        };
        assert_eq!(Error::from(Status::from(error.clone())), error);
        assert_eq!(
            error.to_string(),
            "GENERATION_INCOMPLETE: 7 items lack a vector"
        );
    }

    #[test]
    fn token_that_exceeds_the_headers_loses_all_positions() {
        for (shard_count, expected_count) in [(48, 48), (1_024, 0)] {
            let error = (0..shard_count).fold(Error::not_found("id 7"), |error, shard_index| {
                error.add_token(&SessionToken::new("uuid", shard_index, 1 << 30))
            });
            let token = Error::from(Status::from(error)).token.unwrap();
            assert_eq!(token.positions.len(), expected_count);
            let request = crate::ReadRequest {
                tokens: vec![SessionToken::new("uuid", 0, 5), *token],
                ..Default::default()
            };
            assert_ne!(request.get_token_position("uuid", 0), Some(5));
        }
    }

    #[test]
    fn transport_status_is_not_a_refusal() {
        assert!(!Error::from(Status::unavailable("connection reset")).is_refusal());
    }

    #[test]
    fn long_message_is_truncated_at_a_character_boundary() {
        let status = Status::from(Error::invalid_argument(format!("x{}", "é".repeat(5_000))));
        assert_eq!(status.message().len(), MAX_STATUS_MESSAGE_BYTES - 1);
    }
}
