//! Constructors for [`Filter`].

use std::ops::{Bound, Not, RangeBounds};

use crate::filter::Kind;
use crate::{
    Filter, FilterList, IdList, ItemId, MatchCondition, MatchValue, Number, RangeCondition,
    match_value,
};

impl From<Kind> for Filter {
    fn from(kind: Kind) -> Self {
        Self {
            kind: Some(kind),
            has_strict_keys: false,
        }
    }
}

impl Filter {
    /// Matches the items that all of `filters` match.
    pub fn and(filters: impl IntoIterator<Item = Self>) -> Self {
        let filters = filters.into_iter().collect();
        Kind::And(FilterList { filters }).into()
    }

    /// Matches the items that any of `filters` matches.
    pub fn or(filters: impl IntoIterator<Item = Self>) -> Self {
        let filters = filters.into_iter().collect();
        Kind::Or(FilterList { filters }).into()
    }

    /// Matches the items whose `key` has one of `values`.
    pub fn match_any<V: Into<MatchValue>>(
        key: impl Into<String>,
        values: impl IntoIterator<Item = V>,
    ) -> Self {
        Kind::MatchAny(MatchCondition::new(key, values)).into()
    }

    /// Matches the items whose `key` has a value outside `values`.
    pub fn match_except<V: Into<MatchValue>>(
        key: impl Into<String>,
        values: impl IntoIterator<Item = V>,
    ) -> Self {
        Kind::MatchExcept(MatchCondition::new(key, values)).into()
    }

    /// Matches the items whose `key` has a number in `range`.
    pub fn range<N: Copy + Into<Number>>(
        key: impl Into<String>,
        range: impl RangeBounds<N>,
    ) -> Self {
        let split_bound = |bound: Bound<&N>| match bound {
            Bound::Excluded(&value) => (Some(value.into()), None),
            Bound::Included(&value) => (None, Some(value.into())),
            Bound::Unbounded => (None, None),
        };
        let (gt, gte) = split_bound(range.start_bound());
        let (lt, lte) = split_bound(range.end_bound());
        Kind::Range(RangeCondition {
            key: key.into(),
            gt,
            gte,
            lt,
            lte,
        })
        .into()
    }

    /// Matches the items whose `key` is missing, null or an empty array.
    pub fn is_empty(key: impl Into<String>) -> Self {
        Kind::IsEmpty(key.into()).into()
    }

    /// Matches the items whose `key` is null, or an array with a null.
    pub fn is_null(key: impl Into<String>) -> Self {
        Kind::IsNull(key.into()).into()
    }

    /// Matches the items with one of `ids`.
    pub fn has_id<I: Into<ItemId>>(ids: impl IntoIterator<Item = I>) -> Self {
        Kind::HasId(ids.into_iter().collect()).into()
    }

    /// Holds for the items whose ids are in `slices`.
    pub fn in_id_slices(slices: crate::IdSlices) -> Self {
        Kind::InIdSlices(slices).into()
    }

    /// Matches the items that have a vector of `generation`.
    pub fn has_vector(generation: impl Into<String>) -> Self {
        Kind::HasVector(generation.into()).into()
    }

    /// Returns the filter with keys that enter an array only at `[]`, as on Qdrant's routes.
    #[must_use]
    pub fn with_strict_keys(mut self) -> Self {
        self.has_strict_keys = true;
        self
    }
}

impl Not for Filter {
    type Output = Self;

    fn not(self) -> Self {
        Kind::Not(Box::new(self)).into()
    }
}

impl<I: Into<ItemId>> FromIterator<I> for IdList {
    fn from_iter<T: IntoIterator<Item = I>>(ids: T) -> Self {
        Self {
            ids: ids.into_iter().map(Into::into).collect(),
        }
    }
}

impl MatchCondition {
    fn new<V: Into<MatchValue>>(
        key: impl Into<String>,
        values: impl IntoIterator<Item = V>,
    ) -> Self {
        Self {
            key: key.into(),
            values: values.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<String> for MatchValue {
    fn from(text: String) -> Self {
        Self {
            kind: Some(match_value::Kind::Text(text)),
        }
    }
}

impl From<&str> for MatchValue {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

impl From<i64> for MatchValue {
    fn from(integer: i64) -> Self {
        Self {
            kind: Some(match_value::Kind::Integer(integer)),
        }
    }
}

impl From<bool> for MatchValue {
    fn from(boolean: bool) -> Self {
        Self {
            kind: Some(match_value::Kind::Boolean(boolean)),
        }
    }
}
