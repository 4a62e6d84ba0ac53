//! The encoding of peer messages: a version byte, then postcard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::TransportError;

const MESSAGE_FORMAT_VERSION: u8 = 1;
/// The greatest cluster version of this build. The encoding is the same in all versions.
const MAX_MESSAGE_VERSION: u8 = 5;

/// Encodes a peer message.
///
/// # Panics
///
/// If the type's `Serialize` implementation fails or needs a self-describing format.
pub fn encode_message(message: &impl Serialize) -> Bytes {
    encode_versioned_message(MESSAGE_FORMAT_VERSION.into(), message)
}

/// Like [`encode_message`], but a node that does not support `cluster_version` rejects the result.
///
/// # Panics
///
/// As [`encode_message`] does.
pub fn encode_versioned_message(cluster_version: u32, message: &impl Serialize) -> Bytes {
    postcard::to_io(message, vec![cluster_version as u8])
        .expect("peer message types are serializable with postcard")
        .into()
}

/// Decodes the output of [`encode_message`].
pub fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, TransportError> {
    match bytes {
        [MESSAGE_FORMAT_VERSION..=MAX_MESSAGE_VERSION, body @ ..] => postcard::from_bytes(body)
            .map_err(|error| format!("peer message is malformed: {error}")),
        [version, ..] => Err(format!(
            "peer message has format version {version}; expected at most {MAX_MESSAGE_VERSION}"
        )),
        [] => Err("peer message is empty".to_owned()),
    }
    .map_err(TransportError::Rejected)
}

/// Decodes a trailing field that an older release omits.
pub fn deserialize_or_default<'de, T: Deserialize<'de> + Default, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_round_trips_only_with_its_version() {
        let mut bytes = encode_message(&(7_u64, "text")).to_vec();
        assert_eq!(decode_message(&bytes), Ok((7_u64, "text")));
        bytes[0] = 6;
        let error = decode_message::<(u64, &str)>(&bytes).unwrap_err();
        assert!(error.to_string().contains("format version 6"), "{error}");
    }
}
