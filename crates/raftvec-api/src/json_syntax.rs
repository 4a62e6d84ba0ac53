//! Accepts the JSON that `serde_json::Value` accepts, with the same errors, but builds no tree.
//!
//! `IgnoredAny` is no substitute: it checks neither depth, number range, surrogates nor UTF-8.

use std::fmt;

use serde::de::value::{MapAccessDeserializer, StrDeserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::unique_keys::{RESERVED_KEY, accept_scalars};

/// Fails like the parsing of `json` as a `serde_json::Map`.
///
/// Replicas evaluate this, so its result for a given argument must never change.
pub(crate) fn check_json_object(json: &[u8]) -> serde_json::Result<()> {
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    deserializer.deserialize_map(RootObject)?;
    deserializer.end()
}

/// Reads the value of `map`'s first key, which was [`RESERVED_KEY`]. `Value` replaces such an
/// object with the JSON in that string.
pub(crate) fn parse_reserved_entry<'de, T: DeserializeOwned, A: MapAccess<'de>>(
    map: A,
) -> Result<T, A::Error> {
    let json = Box::<RawValue>::deserialize(MapAccessDeserializer::new(ReservedEntry(map)))?;
    serde_json::from_str(json.get()).map_err(de::Error::custom)
}

/// Repeats the key that was already read.
struct ReservedEntry<A>(A);

impl<'de, A: MapAccess<'de>> MapAccess<'de> for ReservedEntry<A> {
    type Error = A::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, A::Error> {
        seed.deserialize(StrDeserializer::new(RESERVED_KEY))
            .map(Some)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, A::Error> {
        self.0.next_value_seed(seed)
    }
}

struct RootObject;

impl<'de> Visitor<'de> for RootObject {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        while map.next_entry::<AnyValue, AnyValue>()?.is_some() {}
        Ok(())
    }
}

/// A value or a key.
#[derive(Default)]
struct AnyValue {
    is_reserved_key: bool,
}

impl<'de> Deserialize<'de> for AnyValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self::default())
    }
}

impl<'de> Visitor<'de> for AnyValue {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any valid JSON value")
    }

    accept_scalars!(
        visit_unit(),
        visit_bool(bool),
        visit_i64(i64),
        visit_u64(u64),
        visit_f64(f64)
    );

    fn visit_str<E>(self, text: &str) -> Result<Self, E> {
        let is_reserved_key = text == RESERVED_KEY;
        Ok(Self { is_reserved_key })
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self, A::Error> {
        while sequence.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        match map.next_key::<Self>()? {
            Some(key) if key.is_reserved_key => return parse_reserved_entry(map),
            Some(_) => {
                map.next_value::<Self>()?;
                RootObject.visit_map(map)?;
            }
            None => {}
        }
        Ok(self)
    }
}
