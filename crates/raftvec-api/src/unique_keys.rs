//! Refuses JSON that repeats a key. Parsers keep the last value, whereas a filter tests each. It
//! also refuses [`RESERVED_KEY`].
//!
//! Stored payloads may have such keys, so only new requests are checked.

use std::collections::HashSet;
use std::fmt;

use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::limits::MAX_PAYLOAD_BYTES;
use crate::payload_edit::Change;
use crate::write_request::Operation;
use crate::{ConditionalUpsert, Error, Result, Upsert};

/// `serde_json` cannot parse a `RawValue` that has an object with this first key.
pub(crate) const RESERVED_KEY: &str = "$serde_json::private::RawValue";

/// Fails if an object in `json` has a repeated or reserved key. Other defects are left to the
/// caller's parser.
pub fn check_unique_keys(json: &[u8]) -> serde_json::Result<()> {
    match serde_json::from_slice::<UniqueKeys>(json) {
        Err(error) if error.is_data() => Err(error),
        _ => Ok(()),
    }
}

/// Like [`check_unique_keys`], for a payload of a request, whose size is validated later.
pub fn check_payload_keys(payload: &[u8]) -> Result<()> {
    if payload.len() > MAX_PAYLOAD_BYTES {
        return Ok(());
    }
    check_unique_keys(payload).map_err(|error| Error::invalid_argument(format!("payload: {error}")))
}

impl Operation {
    /// Applies [`check_payload_keys`] to every payload that the operation stores.
    pub fn check_payload_keys(&self) -> Result<()> {
        match self {
            Self::Upsert(Upsert { items })
            | Self::ConditionalUpsert(ConditionalUpsert { items, .. }) => items
                .iter()
                .try_for_each(|item| check_payload_keys(&item.payload)),
            Self::EditPayload(edit) => match &edit.change {
                Some(Change::Set(set)) if set.key.contains(RESERVED_KEY) => Err(
                    Error::invalid_argument(format!("key {RESERVED_KEY:?} is reserved")),
                ),
                Some(Change::Set(set)) => check_payload_keys(&set.payload),
                Some(Change::Overwrite(payload)) => check_payload_keys(payload),
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }
}

struct UniqueKeys;

impl<'de> Deserialize<'de> for UniqueKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($type:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $type)?) -> Result<Self, E> {
            Ok(self)
        })*
    };
}
pub(crate) use accept_scalars;

impl<'de> Visitor<'de> for UniqueKeys {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    accept_scalars!(
        visit_unit(),
        visit_bool(bool),
        visit_i64(i64),
        visit_u64(u64),
        visit_f64(f64),
        visit_str(&str)
    );

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self, A::Error> {
        while sequence.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        let mut keys = HashSet::new();
        while let Some((key, Self)) = map.next_entry::<String, Self>()? {
            if key == RESERVED_KEY {
                return Err(de::Error::custom(format!("key {key:?} is reserved")));
            }
            if let Some(key) = keys.replace(key) {
                let key = key.escape_debug().to_string();
                return Err(de::Error::custom(format!("duplicate key \"{key:.100}\"")));
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Item;

    #[test]
    fn both_kinds_of_upsert_refuse_a_repeated_key() {
        let items = vec![Item {
            payload: r#"{"a": 1, "a": 2}"#.into(),
            ..Item::default()
        }];
        let conditional = ConditionalUpsert {
            items: items.clone(),
            ..ConditionalUpsert::default()
        };
        for operation in [
            Operation::Upsert(Upsert { items }),
            Operation::ConditionalUpsert(conditional),
        ] {
            assert!(operation.check_payload_keys().is_err());
        }
    }
}
