//! Counts the values of a facet, on a shard and across shards.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use crate::match_value::Kind;
use crate::{MatchValue, PayloadFieldType, PayloadPath, PayloadValue, ValueCount, ValueCounts};

/// A count with its value, in a table with spare capacity and in the sorted result.
const MEMORY_PER_VALUE_BYTES: usize = 192;

/// The derived order is that of equal counts.
#[derive(PartialEq, Eq, PartialOrd, Ord, Hash)]
enum FacetValue {
    Boolean(bool),
    Integer(i64),
    Text(String),
}

/// The number of items with each value.
#[derive(Default)]
pub struct ValueCounter {
    counts: HashMap<FacetValue, u64>,
    text_bytes: usize,
}

impl ValueCounter {
    /// Counts each distinct value at `path` in one item's `payload`. As in Qdrant, a key that is
    /// declared as a keyword, an integer or a boolean has only values of that `field_type`.
    pub fn add_payload(
        &mut self,
        path: &PayloadPath,
        field_type: Option<PayloadFieldType>,
        payload: &[u8],
    ) {
        use PayloadFieldType::{Bool, Integer, Keyword};
        let mut values = BTreeSet::new();
        path.visit_values(payload, |value| {
            let is_other_type = match field_type {
                Some(Keyword) => !matches!(value, PayloadValue::Text(_)),
                Some(Integer) => !matches!(value, PayloadValue::Number(_)),
                Some(Bool) => !matches!(value, PayloadValue::Boolean(_)),
                _ => false,
            };
            values.extend(match value {
                _ if is_other_type => None,
                PayloadValue::Text(text) => Some(FacetValue::Text(text.to_owned())),
                PayloadValue::Boolean(boolean) => Some(FacetValue::Boolean(boolean)),
                PayloadValue::Number(number) => (number.to_integer())
                    .and_then(|integer| integer.try_into().ok())
                    .map(FacetValue::Integer),
                PayloadValue::Object => None,
            });
        });
        values
            .into_iter()
            .for_each(|value| self.add_value(value, 1));
    }

    /// Adds the result of one shard.
    pub fn add_counts(&mut self, counts: Vec<ValueCount>) {
        for ValueCount { value, count } in counts {
            match value.and_then(|value| value.kind) {
                Some(Kind::Text(text)) => self.add_value(FacetValue::Text(text), count),
                Some(Kind::Integer(integer)) => self.add_value(FacetValue::Integer(integer), count),
                Some(Kind::Boolean(boolean)) => self.add_value(FacetValue::Boolean(boolean), count),
                None => {}
            }
        }
    }

    fn add_value(&mut self, value: FacetValue, count: u64) {
        *self.counts.entry(value).or_insert_with_key(|value| {
            if let FacetValue::Text(text) = value {
                self.text_bytes += text.len();
            }
            0
        }) += count;
    }

    /// Returns the number of distinct values.
    pub fn get_value_count(&self) -> usize {
        self.counts.len()
    }

    /// Returns about the memory that the counter and its result need.
    pub fn estimate_memory_bytes(&self) -> usize {
        self.text_bytes + self.counts.len() * MEMORY_PER_VALUE_BYTES
    }

    /// Returns about the memory of the table after `added_count` further values, without their texts.
    pub fn estimate_table_bytes(&self, added_count: usize) -> usize {
        // The standard table has a control byte for each bucket, and doubles when 7/8 are used.
        let bucket_count = ((self.counts.len() + added_count) * 8 / 7 + 1).next_power_of_two();
        bucket_count * (size_of::<(FacetValue, u64)>() + 1)
    }

    /// Returns the `limit` most frequent values.
    pub fn into_counts(self, limit: u32) -> ValueCounts {
        let limit = limit as usize;
        let mut entries = Vec::with_capacity(self.counts.len().min(2 * limit + 1));
        for (value, count) in self.counts {
            entries.push((Reverse(count), value));
            if entries.len() > 2 * limit {
                entries.select_nth_unstable(limit);
                entries.truncate(limit);
            }
        }
        entries.sort_unstable();
        let counts = entries
            .into_iter()
            .take(limit)
            .map(|(Reverse(count), value)| {
                let kind = Some(match value {
                    FacetValue::Text(text) => Kind::Text(text),
                    FacetValue::Integer(integer) => Kind::Integer(integer),
                    FacetValue::Boolean(boolean) => Kind::Boolean(boolean),
                });
                ValueCount {
                    value: Some(MatchValue { kind }),
                    count,
                }
            });
        ValueCounts {
            counts: counts.collect(),
        }
    }
}
