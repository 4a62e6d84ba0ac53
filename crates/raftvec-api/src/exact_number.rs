//! Exact comparison of integers and floats.

use crate::Number;
use crate::number::Kind;

/// A number as its nearest float and the remainder. The derived order is the numeric one.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) struct ExactNumber {
    nearest_float: f64,
    remainder: i16,
}

impl From<f64> for ExactNumber {
    fn from(nearest_float: f64) -> Self {
        Self {
            nearest_float,
            remainder: 0,
        }
    }
}

impl From<i128> for ExactNumber {
    /// `integer` has at most 64 bits, so the remainder is at most 1,024.
    fn from(integer: i128) -> Self {
        let nearest_float = integer as f64;
        Self {
            nearest_float,
            remainder: (integer - nearest_float as i128) as i16,
        }
    }
}

impl From<Kind> for ExactNumber {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::Float(float) => float.into(),
            Kind::Signed(integer) => i128::from(integer).into(),
            Kind::Unsigned(integer) => i128::from(integer).into(),
        }
    }
}

impl From<f64> for Number {
    fn from(value: f64) -> Self {
        Self {
            kind: Some(Kind::Float(value)),
        }
    }
}

impl From<i64> for Number {
    fn from(value: i64) -> Self {
        Self {
            kind: Some(Kind::Signed(value)),
        }
    }
}

impl From<u64> for Number {
    fn from(value: u64) -> Self {
        Self {
            kind: Some(Kind::Unsigned(value)),
        }
    }
}
