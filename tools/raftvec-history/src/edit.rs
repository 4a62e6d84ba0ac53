//! The writes whose effect depends on the stored items.

use serde::{Deserialize, Serialize};

use crate::{Filter, Generation, Key};

/// A conditional write or a payload edit. Keys are distinct, and conditions are evaluated on the
/// state before the write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Edit {
    /// Like [`crate::Change::Upsert`], for the keys that `mode` and `condition` select.
    Upsert {
        /// The candidates.
        keys: Vec<Key>,
        /// The generations whose vectors each item carries.
        generations: Vec<Generation>,
        /// A live item is replaced only if it matches.
        condition: Filter,
        /// Whether live or absent keys are skipped.
        mode: UpsertMode,
    },
    /// Deletes the items with `bucket`, and then applies [`crate::Change::Upsert`], at one position.
    Replace {
        /// The [`crate::Payload::bucket`] of the items to delete.
        bucket: u64,
        /// The items to store.
        keys: Vec<Key>,
        /// The generations whose vectors each item carries.
        generations: Vec<Generation>,
    },
    /// Gives matching live items the vectors of this write's id. An item that had one of these
    /// generations loses its other vectors, and gets a new version.
    UpdateVectors {
        /// The candidates.
        keys: Vec<Key>,
        /// The generations of the vectors.
        generations: Vec<Generation>,
        /// An item is changed only if it matches.
        condition: Filter,
    },
    /// Gives live items [`crate::Payload::new_overwritten`] of this write's id, and a new version.
    OverwritePayload(Vec<Key>),
    /// Applies [`crate::Payload::with_edit`] of this write's id, and assigns a new version.
    SetFields(Selection),
    /// Removes [`crate::Payload::edit_id`], and assigns a new version.
    DeleteEditId(Selection),
}

/// The keys that a conditional upsert may write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpsertMode {
    /// Live and absent keys.
    InsertOrUpdate,
    /// Absent keys.
    InsertOnly,
    /// Live keys.
    UpdateOnly,
}

/// The live items that a payload edit changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    /// Those among these keys.
    Keys(Vec<Key>),
    /// Those with this [`crate::Payload::bucket`].
    Bucket(u64),
}
