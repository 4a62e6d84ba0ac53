//! Stored forms of persistent collections.
//!
//! They are deserialized through the standard collections. Their own implementations allocate for
//! the stored length before they read an element, so a malformed length would panic.

use std::collections::{BTreeMap, BTreeSet};

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize};

pub(crate) fn deserialize_map<'de, D, K, V>(deserializer: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    BTreeMap::<K, V>::deserialize(deserializer).map(OrdMap::from_iter)
}

pub(crate) fn deserialize_set<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<OrdSet<String>, D::Error> {
    BTreeSet::<String>::deserialize(deserializer).map(OrdSet::from_iter)
}

/// The keys whose values differ between two maps, each with its new value or `None` if removed.
#[derive(Serialize, Deserialize)]
pub(crate) struct MapDelta<K, V>(Vec<(K, Option<V>)>);

impl<K: Ord + Clone, V: PartialEq + Clone> MapDelta<K, V> {
    /// Skips the nodes that the maps share, so the time follows the number of changes.
    pub fn compute(previous: &OrdMap<K, V>, current: &OrdMap<K, V>) -> Self {
        let changes = previous.diff(current).map(|change| match change {
            DiffItem::Add(key, value)
            | DiffItem::Update {
                new: (key, value), ..
            } => (key.clone(), Some(value.clone())),
            DiffItem::Remove(key, _) => (key.clone(), None),
        });
        Self(changes.collect())
    }

    pub fn apply_to(self, map: &mut OrdMap<K, V>) {
        for (key, value) in self.0 {
            match value {
                Some(value) => map.insert(key, value),
                None => map.remove(&key),
            };
        }
    }
}
