//! Limits that apply while a body is parsed. Parsed JSON can be tens of times larger than its text,
//! so a check after parsing would come too late.

use std::fmt;
use std::marker::PhantomData;

use raftvec_api::check_unique_keys;
use raftvec_api::limits::MAX_BATCH_ITEM_COUNT;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

/// A value whose text has at most `MAX_BYTES`, and repeats no key.
pub struct Bounded<T, const MAX_BYTES: usize = { 16 << 10 }>(pub T);

impl<'de, T: Deserialize<'de>, const MAX_BYTES: usize> Deserialize<'de> for Bounded<T, MAX_BYTES> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <&RawValue>::deserialize(deserializer)?.get();
        if text.len() > MAX_BYTES {
            return Err(D::Error::custom(format!(
                "the value has {} bytes; the limit is {MAX_BYTES}",
                text.len()
            )));
        }
        check_unique_keys(text.as_bytes()).map_err(D::Error::custom)?;
        serde_json::from_str(text)
            .map(Self)
            .map_err(D::Error::custom)
    }
}

/// A list of at most `MAX_LENGTH` elements.
pub struct BoundedList<T, const MAX_LENGTH: usize = MAX_BATCH_ITEM_COUNT>(pub Vec<T>);

impl<T, const MAX_LENGTH: usize> IntoIterator for BoundedList<T, MAX_LENGTH> {
    type Item = T;
    type IntoIter = std::vec::IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<'de, T: Deserialize<'de>, const MAX_LENGTH: usize> Deserialize<'de>
    for BoundedList<T, MAX_LENGTH>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let visitor = ListVisitor {
            max_length: MAX_LENGTH,
            element_type: PhantomData,
        };
        deserializer.deserialize_seq(visitor).map(Self)
    }
}

struct ListVisitor<T> {
    max_length: usize,
    element_type: PhantomData<T>,
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut elements = Vec::new();
        while let Some(element) = sequence.next_element()? {
            if elements.len() == self.max_length {
                return Err(A::Error::custom(format!(
                    "the list has more than {} elements",
                    self.max_length
                )));
            }
            elements.push(element);
        }
        Ok(elements)
    }
}
