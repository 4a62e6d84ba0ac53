//! Converts vectors to and from the data of their rows.

use half::f16;
use half::slice::HalfFloatSliceExt;
use raftvec_api::{Datatype, GenerationSpec, Metric, Vector};

use crate::generation::decode_vector;
use crate::rows::hash_row_data;

/// Rounding to float16 changes a unit norm by at most 2^-11, plus the errors of subnormal values.
const MAX_FLOAT16_NORM_ERROR: f64 = 5e-4;

/// A vector as a generation stores it.
pub(crate) struct StoredVector {
    /// What a read of the row returns.
    pub values: Vec<f32>,
    /// The row's data, unless that is `values`.
    halves: Option<Vec<f16>>,
    /// The [`hash_row_data`] of the row.
    pub hash: u64,
}

impl StoredVector {
    pub fn new(vector: &Vector, spec: &GenerationSpec) -> Self {
        Self::from_values(decode_vector(vector, spec.metric()), spec.datatype())
    }

    /// Returns `vector` unchanged if it can be a row of the float16 cosine generation `spec`.
    /// Normalizing such a row again could change its values.
    pub fn from_rounded_unit_vector(vector: &Vector, spec: &GenerationSpec) -> Option<Self> {
        if (spec.datatype(), spec.metric()) != (Datatype::Float16, Metric::Cosine) {
            return None;
        }
        let values = vector.to_floats();
        let square_if_rounded = |&value: &f32| {
            (f16::from_f32(value).to_f32() == value).then(|| f64::from(value) * f64::from(value))
        };
        let norm = values
            .iter()
            .map(square_if_rounded)
            .sum::<Option<f64>>()?
            .sqrt();
        ((norm - 1.0).abs() <= MAX_FLOAT16_NORM_ERROR)
            .then(|| Self::from_values(values, Datatype::Float16))
    }

    /// Rounding is to the nearest even value on every CPU, and does not change rounded values.
    pub fn from_values(mut values: Vec<f32>, datatype: Datatype) -> Self {
        let halves = (datatype == Datatype::Float16).then(|| {
            let mut halves = vec![f16::ZERO; values.len()];
            halves.convert_from_f32_slice(&values);
            halves.convert_to_f32_slice(&mut values);
            halves
        });
        let mut vector = Self {
            values,
            halves,
            hash: 0,
        };
        vector.hash = hash_row_data(vector.as_bytes());
        vector
    }

    pub fn as_bytes(&self) -> &[u8] {
        match &self.halves {
            Some(halves) => bytemuck::cast_slice(halves),
            None => bytemuck::cast_slice(&self.values),
        }
    }
}

/// Returns the values of a row's `data`, which are in `buffer` if they need a conversion.
pub(crate) fn decode_row<'a>(
    data: &'a [u8],
    datatype: Datatype,
    buffer: &'a mut Vec<f32>,
) -> &'a [f32] {
    if datatype == Datatype::Float32 {
        return bytemuck::cast_slice(data);
    }
    let halves: &[f16] = bytemuck::cast_slice(data);
    buffer.resize(halves.len(), 0.0);
    halves.convert_to_f32_slice(buffer);
    buffer
}
