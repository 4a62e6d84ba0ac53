//! Writes responses as JSON, with a fast path for the numbers of vectors.
//!
//! The text equals that of `serde_json`, whose general formatter took most of a scroll's time. See
//! journal/104-backup-pacing-and-json-vectors.md.

use std::io::{self, Write};

use raftvec_api::Vector;
use serde::{Serialize, Serializer};
use serde_json::ser::Formatter;

const DECIMAL_COUNT: usize = 12;
/// More than a comma and the longest `f32`, and than the store of one `u128`.
const MAX_NUMBER_BYTES: usize = 20;
const NUMBERS_PER_WRITE: usize = 64;
const FRACTION_BITS: u32 = f32::MANTISSA_DIGITS - 1;

/// Serializes as a list of numbers, but only through [`write_json`].
pub struct PackedVector<'a>(pub &'a Vector);

impl Serialize for PackedVector<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0.values)
    }
}

pub fn write_json(output: &mut impl Write, value: &impl Serialize) -> serde_json::Result<()> {
    value.serialize(&mut serde_json::Serializer::with_formatter(
        output,
        VectorFormatter,
    ))
}

struct VectorFormatter;

impl Formatter for VectorFormatter {
    fn write_byte_array<W: ?Sized + Write>(
        &mut self,
        writer: &mut W,
        bytes: &[u8],
    ) -> io::Result<()> {
        let mut text = [0; NUMBERS_PER_WRITE * MAX_NUMBER_BYTES];
        writer.write_all(b"[")?;
        for (index, values) in bytes.as_chunks().0.chunks(NUMBERS_PER_WRITE).enumerate() {
            let length = write_numbers(values, &mut text)?;
            writer.write_all(&text[usize::from(index == 0)..length])?;
        }
        writer.write_all(b"]")
    }
}

/// Writes a comma before each number, and returns the length of the text.
///
/// Each step is a pass of its own. In one loop, a number would wait for the length of the previous.
fn write_numbers(values: &[[u8; 4]], output: &mut [u8]) -> io::Result<usize> {
    let mut decimals = [0; NUMBERS_PER_WRITE];
    for (decimals, &value) in decimals.iter_mut().zip(values) {
        *decimals = find_shortest_decimals(f32::from_le_bytes(value).abs()).unwrap_or(0);
    }
    let mut length = 0;
    for (&digits, &value) in decimals.map(split_digits).iter().zip(values) {
        let value = f32::from_le_bytes(value);
        if digits == 0 {
            let mut cursor = io::Cursor::new(&mut output[length..]);
            cursor.write_all(b",")?;
            serde_json::to_writer(&mut cursor, &value)?;
            length += cursor.position() as usize;
            continue;
        }
        let is_negative = value.is_sign_negative();
        let text = std::hint::select_unpredictable(
            is_negative,
            digits << 32 | u128::from_le_bytes(*b",-0.000000000000"),
            digits << 24 | u128::from_le_bytes(*b",0.0000000000000"),
        );
        *output[length..]
            .first_chunk_mut()
            .expect("each number has MAX_NUMBER_BYTES") = text.to_le_bytes();
        let digit_count = size_of::<u128>() - digits.leading_zeros() as usize / 8;
        length += b",0.".len() + usize::from(is_negative) + digit_count;
    }
    Ok(length)
}

/// Returns 10^12 times the shortest decimal that parses to `value`, for a value in (2^-13, 1) that
/// is not a power of two. Its rounding interval is then symmetric, and all products fit in a `u64`.
#[inline]
fn find_shortest_decimals(value: f32) -> Option<u64> {
    /// For each `shift` from 24: the lowest power of ten above 2^shift, and its ratio to 10^12.
    const SCALES: [(u64, u64); 13] = {
        let (mut scales, mut index) = ([(0, 0); 13], 0);
        while index < scales.len() {
            let scale = 10_u64.pow((1_u64 << (24 + index)).ilog10() + 1);
            scales[index] = (scale, 10_u64.pow(DECIMAL_COUNT as u32) / scale);
            index += 1;
        }
        scales
    };
    // value = significand / 2^shift
    let shift = (127 + FRACTION_BITS).wrapping_sub(value.to_bits() >> FRACTION_BITS);
    let fraction = value.to_bits() % (1 << FRACTION_BITS);
    let &(scale, padding) = SCALES
        .get(shift.wrapping_sub(24) as usize)
        .filter(|_| fraction != 0)?;
    let significand = u64::from(fraction | 1 << FRACTION_BITS);
    let round_half_even =
        |product: u64| (product + (1 << (shift - 1)) - 1 + (product >> shift & 1)) >> shift;
    // The interval holds the nearest multiple of 1 / scale, and at most one multiple of 10 / scale.
    let coarse_product = significand * (scale / 10);
    let coarse = round_half_even(coarse_product);
    let is_coarse_exact = 2 * (coarse << shift).abs_diff(coarse_product) < scale / 10;
    let fine = round_half_even(significand * scale);
    Some(padding * std::hint::select_unpredictable(is_coarse_exact, coarse * 10, fine))
}

/// Returns the 12 digits of `decimals` as bytes, with the first in the lowest byte.
#[inline]
fn split_digits(decimals: u64) -> u128 {
    /// Divides all lanes at once, by multiplying with reciprocals of 100 and 10.
    fn split_eight_digits(number: u64) -> u64 {
        let quads = (number / 10_000) | ((number % 10_000) << 32);
        let hundreds = ((quads * 10_486) >> 20) & 0x0000_007f_0000_007f;
        let pairs = hundreds | ((quads - hundreds * 100) << 16);
        let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
        tens | ((pairs - tens * 10) << 8)
    }
    u128::from(split_eight_digits(decimals / 100_000_000) >> 32)
        | u128::from(split_eight_digits(decimals % 100_000_000)) << 32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_text_matches(values: &[f32]) {
        let mut text = Vec::new();
        write_json(&mut text, &PackedVector(&Vector::new("", values))).unwrap();
        assert_eq!(
            String::from_utf8(text).unwrap(),
            serde_json::to_string(values).unwrap()
        );
    }

    #[test]
    fn text_equals_that_of_serde_json() {
        assert_text_matches(&[]);
        assert_text_matches(&[
            0.0,
            -0.0,
            0.1,
            -0.5,
            0.375,
            1.0_f32.next_down(),
            f32::MIN,
            f32::NAN,
        ]);
        let values = Vec::from_iter((0..=u32::MAX).step_by(9_973).map(f32::from_bits));
        values.chunks(130).for_each(assert_text_matches);
    }

    #[test]
    #[ignore = "checks 112 million values; run it with --release"]
    fn every_value_of_the_fast_path_has_the_text_of_serde_json() {
        for first_bits in (1e-4_f32.to_bits()..1.1_f32.to_bits()).step_by(100) {
            assert_text_matches(&Vec::from_iter(
                (first_bits..first_bits + 100).map(f32::from_bits),
            ));
        }
    }
}
