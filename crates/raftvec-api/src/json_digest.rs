//! Compares JSON texts as `serde_json::Value`s, but holds only the keys of the open objects.

use std::collections::BTreeMap;
use std::fmt;

use blake3::{Hash, Hasher};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::json_syntax::parse_reserved_entry;
use crate::unique_keys::RESERVED_KEY;

/// Returns whether both texts are valid, have equal values, and contain no rounded integer.
pub(crate) fn have_equal_values(texts: [&str; 2]) -> bool {
    matches!(
        texts.map(serde_json::from_str),
        [Ok(Digest(Some(left))), Ok(Digest(Some(right)))] if left == right
    )
}

/// `None` if the value contains a float that different integers of over 64 bits can parse as.
struct Digest(Option<Hash>);

impl Digest {
    fn hash_scalar(type_tag: u8, bytes: &[u8]) -> Self {
        Self(Some(
            Hasher::new().update(&[type_tag]).update(bytes).finalize(),
        ))
    }

    fn hash_members(type_tag: u8, members: impl Iterator<Item = Self>) -> Self {
        let (mut hasher, mut is_exact) = (Box::new(Hasher::new()), true);
        hasher.update(&[type_tag]);
        for Self(member) in members {
            match member {
                Some(hash) => _ = hasher.update(hash.as_bytes()),
                None => is_exact = false,
            }
        }
        Self(is_exact.then(|| hasher.finalize()))
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DigestVisitor)
    }
}

struct DigestVisitor;

impl<'de> Visitor<'de> for DigestVisitor {
    type Value = Digest;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Digest, E> {
        Ok(Digest::hash_scalar(b'n', &[]))
    }

    fn visit_bool<E>(self, value: bool) -> Result<Digest, E> {
        Ok(Digest::hash_scalar(b'b', &[value.into()]))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Digest, E> {
        Ok(Digest::hash_scalar(b'i', &i128::from(value).to_le_bytes()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Digest, E> {
        Ok(Digest::hash_scalar(b'i', &i128::from(value).to_le_bytes()))
    }

    fn visit_f64<E>(self, value: f64) -> Result<Digest, E> {
        if value.abs() >= i64::MAX as f64 {
            return Ok(Digest(None));
        }
        // The addition turns -0.0 into 0.0, which it equals.
        Ok(Digest::hash_scalar(b'f', &(value + 0.0).to_le_bytes()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Digest, E> {
        Ok(Digest::hash_scalar(b's', text.as_bytes()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Digest, A::Error> {
        let mut result = Ok(());
        let elements = std::iter::from_fn(|| {
            (sequence.next_element())
                .map_err(|error| result = Err(error))
                .ok()?
        });
        let digest = Digest::hash_members(b'[', elements);
        result.map(|()| digest)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Digest, A::Error> {
        let mut fields = BTreeMap::<String, Digest>::new();
        while let Some(key) = map.next_key::<String>()? {
            if fields.is_empty() && key == RESERVED_KEY {
                return parse_reserved_entry(map);
            }
            fields.insert(key, map.next_value()?);
        }
        let members = (fields.into_iter())
            .flat_map(|(key, value)| [Digest::hash_scalar(b's', key.as_bytes()), value]);
        Ok(Digest::hash_members(b'{', members))
    }
}
