//! Validated sparse vectors.

use crate::error::{InputError, ensure_input};

/// The greatest number of indices in a vector.
pub const MAX_TERM_COUNT: usize = 1 << 16;

/// The greatest absolute value in a vector. It keeps every dot product finite as an `f32`.
pub const MAX_VALUE_MAGNITUDE: f32 = 1e15;

/// No IDF of 64-bit counts is greater.
const MAX_IDF: f32 = 64.0;

/// Strictly ascending indices, called *terms*, each with a finite value.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SparseVector {
    indices: Vec<u32>,
    values: Vec<f32>,
}

impl SparseVector {
    /// Validates a vector whose `indices` must be strictly ascending.
    pub fn new(indices: Vec<u32>, values: Vec<f32>) -> Result<Self, InputError> {
        Self::with_max_magnitude(indices, values, MAX_VALUE_MAGNITUDE)
    }

    /// Like [`Self::new`], for a query whose values have been multiplied by their IDF.
    pub fn from_weighted_query(indices: Vec<u32>, values: Vec<f32>) -> Result<Self, InputError> {
        Self::with_max_magnitude(indices, values, MAX_VALUE_MAGNITUDE * MAX_IDF)
    }

    fn with_max_magnitude(
        indices: Vec<u32>,
        values: Vec<f32>,
        max_magnitude: f32,
    ) -> Result<Self, InputError> {
        validate_values(indices.len(), &values, max_magnitude)?;
        for (position, &[previous, index]) in (1..).zip(indices.array_windows()) {
            ensure_input!(
                previous < index,
                format!("indices[{position}]"),
                "is {index}, but must be greater than the previous index, {previous}"
            );
        }
        Ok(Self { indices, values })
    }

    /// Validates and sorts a vector whose `indices` are distinct and in any order, which is what
    /// Qdrant accepts. An error names a position in the arguments.
    pub fn from_unsorted(indices: &[u32], values: &[f32]) -> Result<Self, InputError> {
        validate_values(indices.len(), values, MAX_VALUE_MAGNITUDE)?;
        let mut positions: Vec<usize> = (0..indices.len()).collect();
        positions.sort_by_key(|&position| indices[position]);
        for &[first, second] in positions.array_windows() {
            ensure_input!(
                indices[first] != indices[second],
                format!("indices[{second}]"),
                "is {}, which repeats indices[{first}]",
                indices[second]
            );
        }
        let entries = (positions.iter()).map(|&position| (indices[position], values[position]));
        let (indices, values) = entries.unzip();
        Ok(Self { indices, values })
    }

    /// Returns the terms in ascending order.
    pub fn indices(&self) -> &[u32] {
        &self.indices
    }

    /// Returns the value of each term.
    pub fn values(&self) -> &[f32] {
        &self.values
    }

    /// Returns the number of terms.
    pub fn len(&self) -> usize {
        self.indices.len()
    }

    /// Returns whether the vector has no term.
    pub fn is_empty(&self) -> bool {
        self.indices.is_empty()
    }

    /// Yields each term with its value, in ascending order of terms.
    pub fn iter(&self) -> impl Iterator<Item = (u32, f32)> {
        (self.indices.iter().copied()).zip(self.values.iter().copied())
    }
}

/// Is false for NaN.
pub(crate) fn is_valid_value(value: f32) -> bool {
    value.abs() <= MAX_VALUE_MAGNITUDE
}

fn validate_values(
    index_count: usize,
    values: &[f32],
    max_magnitude: f32,
) -> Result<(), InputError> {
    ensure_input!(
        index_count <= MAX_TERM_COUNT,
        "indices",
        "has {index_count} elements, but the limit is {MAX_TERM_COUNT}"
    );
    ensure_input!(
        values.len() == index_count,
        "values",
        "has {} elements, but indices has {index_count}",
        values.len()
    );
    for (position, &value) in values.iter().enumerate() {
        ensure_input!(
            value.abs() <= max_magnitude,
            format!("values[{position}]"),
            "is {value:e}, but must be a number of magnitude at most {max_magnitude:e}"
        );
    }
    Ok(())
}
