//! Writes a stored payload into other JSON.

use serde::ser::{Error, SerializeStruct};
use serde::{Serialize, Serializer};

use crate::unique_keys::RESERVED_KEY;

/// A validated payload, which `serde_json` serializes as its text.
///
/// It serializes as a `RawValue` does. That type cannot hold a payload with the reserved key.
pub struct StoredPayload<'a>(pub &'a [u8]);

impl Serialize for StoredPayload<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let text = str::from_utf8(self.0.trim_ascii()).map_err(S::Error::custom)?;
        let mut raw_value = serializer.serialize_struct(RESERVED_KEY, 1)?;
        raw_value.serialize_field(RESERVED_KEY, if text.is_empty() { "{}" } else { text })?;
        raw_value.end()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_with_the_reserved_key_keeps_its_text() {
        let payload = format!(r#"{{"a": {{"{RESERVED_KEY}": "1"}}}}"#);
        let json = serde_json::to_string(&[payload.as_bytes(), b""].map(StoredPayload));
        assert_eq!(json.unwrap(), format!("[{payload},{{}}]"));
    }
}
