//! The encoding of the catalog in log entries, snapshots, peer messages and the node file.
//!
//! All of those are postcard, in which the state starts with a byte string. From cluster version 4
//! that string is empty, and a second one holds a [`messages::State`]. Before, a node may run release
//! 0.3.0, so the state has the [`legacy`] format.

use std::fmt;

use bytes::Bytes;
use prost::Message;
use raftvec_api::{CLUSTER_VERSION_4, MAX_CLUSTER_VERSION, decode_stored_message};
use serde::de::{Error as _, SeqAccess, Visitor};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{CatalogState, legacy, messages};

impl CatalogState {
    pub fn encode_tagged(&self) -> Bytes {
        messages::State::from(self).encode_to_vec().into()
    }

    /// Fails on anything that this build would lose or misread.
    pub fn decode_tagged(bytes: &[u8]) -> Result<Self, String> {
        let state = Self::try_from(decode_stored_message::<messages::State>(bytes)?)?;
        let version = state.extension.cluster_version;
        match version {
            ..=MAX_CLUSTER_VERSION => Ok(state),
            _ => Err(format!(
                "cluster version {version} exceeds the supported {MAX_CLUSTER_VERSION}"
            )),
        }
    }
}

impl Serialize for CatalogState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.extension.cluster_version >= CLUSTER_VERSION_4 {
            return (Bytes::new(), self.encode_tagged()).serialize(serializer);
        }
        (legacy::encode_state(self).map_err(S::Error::custom)?).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for CatalogState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, StateVisitor)
    }
}

struct StateVisitor;

impl<'de> Visitor<'de> for StateVisitor {
    type Value = CatalogState;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a header and the catalog's state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<CatalogState, A::Error> {
        let create_error = || A::Error::custom("the catalog's state is truncated");
        let header: Bytes = fields.next_element()?.ok_or_else(create_error)?;
        let result = if header.is_empty() {
            CatalogState::decode_tagged(&fields.next_element::<Bytes>()?.ok_or_else(create_error)?)
        } else {
            legacy::decode_state(&header, fields.next_element()?.ok_or_else(create_error)?)
        };
        // postcard discards the message of a custom error.
        result
            .inspect_err(|reason| tracing::error!(reason, "cannot decode the catalog's state"))
            .map_err(A::Error::custom)
    }
}

#[cfg(test)]
mod tests;
