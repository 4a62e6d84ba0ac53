//! Exact comparison of integers and floats.

use crate::Number;
use crate::number::Kind;

/// A number as its nearest float and the remainder. The derived order is the numeric one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(Rust, packed(2))]
pub struct ExactNumber {
    /// The bits of the float's magnitude, with its sign.
    nearest_float: i64,
    remainder: i16,
}

impl ExactNumber {
    /// Returns the representation, for storage.
    pub fn to_parts(self) -> (i64, i16) {
        (self.nearest_float, self.remainder)
    }

    /// The inverse of [`Self::to_parts`].
    pub fn from_parts(nearest_float: i64, remainder: i16) -> Self {
        Self {
            nearest_float,
            remainder,
        }
    }

    /// Returns the number if it is an integer of at most 64 bits.
    pub fn to_integer(self) -> Option<i128> {
        let magnitude = f64::from_bits({ self.nearest_float }.unsigned_abs());
        (magnitude.fract() == 0.0 && magnitude <= u64::MAX as f64).then(|| {
            magnitude as i128 * i128::from({ self.nearest_float }.signum())
                + i128::from(self.remainder)
        })
    }

    /// Returns the nearest float.
    pub fn to_float(self) -> f64 {
        f64::from_bits({ self.nearest_float }.unsigned_abs()).copysign(self.nearest_float as f64)
    }

    /// Returns a number that differs by `step`, which is 1 or -1, with no other number between.
    pub(crate) fn add_step(mut self, step: i16) -> Self {
        self.remainder += step;
        self
    }
}

impl From<f64> for ExactNumber {
    fn from(float: f64) -> Self {
        let magnitude = float.abs().to_bits() as i64;
        Self {
            nearest_float: if float < 0.0 { -magnitude } else { magnitude },
            remainder: 0,
        }
    }
}

impl From<i128> for ExactNumber {
    /// `integer` has at most 64 bits, so the remainder is at most 1,024.
    fn from(integer: i128) -> Self {
        // Conversions between `i128` and `f64` are slow library calls.
        if let Ok(small_integer) = i32::try_from(integer) {
            return f64::from(small_integer).into();
        }
        let nearest_float = integer as f64;
        Self {
            remainder: (integer - nearest_float as i128) as i16,
            ..nearest_float.into()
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
