//! The memory layout of an encoded row. It is part of the file format.
//!
//! A graph search is limited by the cache lines that it reads. A record therefore stores the high
//! nibbles of its code bytes first (the *coarse plane*), then the low nibbles (the *fine plane*),
//! and has no separate header. Each plane has one 64-byte line per group of 128 components. Byte
//! `i` of a line holds component `i` in its low half, and component `64 + i` in its high half.
//!
//! The header takes one bit from 80 components of the first group:
//!
//! | Line | Bit | Bytes | Field |
//! |---|---|---|---|
//! | coarse | 0 | 0..16 | the upper half of the f32 `scale` |
//! | fine | 4 | 0..32 | `squared_norm` |
//! | fine | 4 | 32..64 | `center_product` |
//!
//! A component is `16 * coarse + fine - 128`, without the header bit of `fine`. Where the header
//! dictates the parity of `coarse`, it is `16 * coarse + 2 * fine - 136`.

use crate::kernels::{Line, gather_bits};

/// The number of components in one line of a plane. A code's length is a multiple of it.
pub(crate) const GROUP_LENGTH: usize = 2 * LINE_BYTES;
const LINE_BYTES: usize = size_of::<Line>();
/// The number of leading components whose coarse nibbles hold the scale.
pub(crate) const SCALE_BIT_COUNT: usize = 16;
/// The number of components that lose a bit to the header.
pub(crate) const HEADER_BIT_COUNT: usize = SCALE_BIT_COUNT + LINE_BYTES;
/// Added to every component to make it unsigned.
pub(crate) const COMPONENT_OFFSET: i32 = 128;
/// Also added to the first `SCALE_BIT_COUNT` components.
pub(crate) const PARITY_OFFSET: i32 = 8;
const MAX_COMPONENT: f32 = 126.0;
/// The fine plane's header bit, which is the lowest of the high nibble.
const FINE_HEADER_BIT: i32 = 4;
/// For the halves of the first group: the components with a dictated parity, and the header bits.
const HEADER_MASKS: [Line; 2] = {
    let mut parts = [[0; SCALE_BIT_COUNT]; LINE_BYTES / SCALE_BIT_COUNT];
    parts[0] = [u8::MAX; SCALE_BIT_COUNT];
    [bytemuck::must_cast(parts), [1; LINE_BYTES]]
};

/// How much of a record an estimate reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Precision {
    /// The coarse plane. It is used only to traverse the graph.
    Coarse,
    /// Both planes.
    Full,
}

/// An encoded vector. Its code times its scale approximates the rotated residual.
#[derive(Clone, Copy, Default)]
pub(crate) struct Record<'a>(pub &'a [u32]);

impl<'a> Record<'a> {
    /// Returns the coarse and the fine plane.
    #[inline(always)]
    fn get_planes(self) -> (&'a [Line], &'a [Line]) {
        let lines = bytemuck::must_cast_slice::<_, u8>(self.0).as_chunks().0;
        lines.split_at(lines.len() / 2)
    }

    #[inline(always)]
    pub fn get_code_length(self) -> usize {
        size_of_val(self.0)
    }

    #[inline(always)]
    pub fn get_scale(self) -> f32 {
        read_scale(&self.get_planes().0[0])
    }

    #[inline(always)]
    pub fn get_squared_norm(self) -> f32 {
        read_squared_norm(&self.get_planes().1[0])
    }

    /// Inner product of the residual and the center.
    pub fn get_center_product(self) -> f32 {
        read_center_product(&self.get_planes().1[0])
    }

    /// Returns the squared norm of the vector, minus that of the table's center.
    pub fn compute_norm_key(self) -> f32 {
        self.get_squared_norm() + 2.0 * self.get_center_product()
    }

    /// Returns for each group a bit per component, which is set unless the component is negative.
    /// The first `SCALE_BIT_COUNT` bits are approximate.
    pub fn iter_signs(self) -> impl Iterator<Item = [u32; 4]> {
        self.get_planes().0.iter().map(|line| {
            let (first, second) = line.split_at(LINE_BYTES / 2);
            [
                gather_bits::<3>(first),
                gather_bits::<3>(second),
                gather_bits::<7>(first),
                gather_bits::<7>(second),
            ]
        })
    }

    /// Writes the components, which are in -126..=126, to `code`.
    #[inline(always)]
    pub fn copy_code(self, code: &mut [i8]) {
        let (coarse, fine) = self.get_planes();
        let groups = code.as_chunks_mut::<GROUP_LENGTH>().0;
        let mut masks = &HEADER_MASKS;
        for ((group, &coarse), &fine) in groups.iter_mut().zip(coarse).zip(fine) {
            // Whole lines by value, and masks instead of ranges, because only that vectorizes.
            let (mut low, mut high) = ([0; LINE_BYTES], [0; LINE_BYTES]);
            for index in 0..LINE_BYTES {
                let (coarse, fine) = (coarse[index] ^ 0x88, fine[index]);
                let addend = (fine & 15).wrapping_sub(PARITY_OFFSET as u8) & masks[0][index];
                low[index] = (coarse << 4 | fine & 15).wrapping_add(addend);
                high[index] = (coarse & !15 | fine >> 4) & !masks[1][index];
            }
            *group = bytemuck::must_cast([low, high]);
            masks = &[[0; LINE_BYTES]; 2];
        }
    }
}

#[inline(always)]
pub(crate) fn read_scale(first_coarse_line: &Line) -> f32 {
    f32::from_bits(gather_bits::<0>(&first_coarse_line[..SCALE_BIT_COUNT]) << SCALE_BIT_COUNT)
}

#[inline(always)]
pub(crate) fn read_squared_norm(first_fine_line: &Line) -> f32 {
    f32::from_bits(gather_bits::<FINE_HEADER_BIT>(&first_fine_line[..32]))
}

#[inline(always)]
pub(crate) fn read_center_product(first_fine_line: &Line) -> f32 {
    f32::from_bits(gather_bits::<FINE_HEADER_BIT>(&first_fine_line[32..]))
}

/// Returns the greatest magnitude. Unlike `f32::max`, the maximum of bit patterns vectorizes.
#[inline(always)]
pub(crate) fn find_max_magnitude(values: &[f32]) -> f32 {
    let bits = values.iter().map(|value| value.abs().to_bits());
    f32::from_bits(bits.fold(0, u32::max))
}

/// Unlike `round` and a saturating cast, this vectorizes on every target.
#[inline(always)]
pub(crate) fn round_to_component(value: f32) -> i8 {
    // Adding 1.5 * 2^23 leaves the nearest integer in the low mantissa bits.
    (value + 12_582_912.0).to_bits() as i8
}

/// Scales the largest magnitude to 127 and rounds. Returns the squared norm of `code`.
#[inline(always)]
pub(crate) fn round_to_code(values: &[f32], code: &mut [i8]) -> i32 {
    let factor = (127.0 / find_max_magnitude(values)).min(f32::MAX);
    for (component, value) in code.iter_mut().zip(values) {
        *component = round_to_component(value * factor);
    }
    sum_squares(code)
}

#[inline(always)]
pub(crate) fn sum_squares(code: &[i8]) -> i32 {
    let squares = code.iter().map(|&component| i32::from(component).pow(2));
    squares.fold(0, i32::wrapping_add)
}

/// Returns the least scale that a record can store and that clips none of `values`.
#[inline(always)]
pub(crate) fn choose_scale(values: &[f32]) -> f32 {
    let max_leading_component = MAX_COMPONENT - PARITY_OFFSET as f32;
    let scale = (find_max_magnitude(values) / MAX_COMPONENT)
        .max(find_max_magnitude(&values[..SCALE_BIT_COUNT]) / max_leading_component)
        .max(f32::MIN_POSITIVE);
    f32::from_bits(scale.to_bits().next_multiple_of(1 << SCALE_BIT_COUNT))
}

/// Rounds `values / scale` to the nearest components that a record can store.
#[inline(always)]
pub(crate) fn round_to_record_code(values: &[f32], scale: f32, code: &mut [i8]) {
    let factor = scale.recip();
    for (component, value) in code.iter_mut().zip(values) {
        *component = round_to_component(value * factor);
    }
    for range in [0..SCALE_BIT_COUNT, LINE_BYTES..GROUP_LENGTH] {
        for (component, value) in code[range.clone()].iter_mut().zip(&values[range]) {
            *component = round_to_component(0.5 * value * factor) << 1;
        }
    }
}

/// The fields that a record stores beside its code.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    /// From `choose_scale`, or infinite.
    pub scale: f32,
    pub squared_norm: f32,
    pub center_product: f32,
}

/// Returns the words of the record with `header` and a `code` from `round_to_record_code`.
#[inline(always)]
pub(crate) fn pack_record(header: Header, code: &[i8]) -> Vec<u32> {
    let mut words = vec![0; code.len() / size_of::<u32>()];
    let lines: &mut [Line] = bytemuck::must_cast_slice_mut(&mut words).as_chunks_mut().0;
    let (coarse, fine) = lines.split_at_mut(code.len() / GROUP_LENGTH);
    let groups = code.as_chunks::<GROUP_LENGTH>().0;
    for ((group, coarse), fine) in groups.iter().zip(&mut *coarse).zip(&mut *fine) {
        for index in 0..LINE_BYTES {
            let (low, high) = (group[index] as u8, group[LINE_BYTES + index] as u8);
            coarse[index] = (high & !15 | low >> 4) ^ 0x88;
            fine[index] = high << 4 | low & 15;
        }
    }
    let (coarse, fine) = (&mut coarse[0], &mut fine[0]);
    for index in 0..SCALE_BIT_COUNT {
        let parity = (header.scale.to_bits() >> (SCALE_BIT_COUNT + index) & 1) as u8;
        let offset = (COMPONENT_OFFSET + PARITY_OFFSET) as u8 - 16 * parity;
        let value = (code[index] as u8).wrapping_add(offset);
        coarse[index] = coarse[index] & !15 | value >> 5 << 1 | parity;
        fine[index] = fine[index] & !15 | value >> 1 & 15;
    }
    let fields = [header.squared_norm, header.center_product];
    for (bytes, field) in fine.as_chunks_mut::<32>().0.iter_mut().zip(fields) {
        for (index, byte) in bytes.iter_mut().enumerate() {
            *byte |= ((field.to_bits() >> index & 1) as u8) << FINE_HEADER_BIT;
        }
    }
    words
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn record_returns_its_header_and_code() {
        let mut rng = StdRng::seed_from_u64(1);
        for length in [128, 256, 768].repeat(100) {
            // A quarter of the values are at the limits of the range.
            let values = (0..length).map(|_| rng.random_range(-4.0..4.0f32).clamp(-3.0, 3.0));
            let mut values = Vec::from_iter(values);
            let factor = rng.random_range(-30.0..30.0f32).exp();
            values.iter_mut().for_each(|value| *value *= factor);
            let header = Header {
                scale: choose_scale(&values),
                squared_norm: rng.random(),
                center_product: -rng.random::<f32>(),
            };
            let (mut expected, mut actual) = (vec![0; length], vec![0; length]);
            round_to_record_code(&values, header.scale, &mut expected);
            let words = pack_record(header, &expected);
            let record = Record(&words);
            record.copy_code(&mut actual);
            assert_eq!(actual, expected);
            assert_eq!(record.get_scale(), header.scale);
            assert_eq!(record.get_squared_norm(), header.squared_norm);
            assert_eq!(record.get_center_product(), header.center_product);
            for (component, value) in actual.into_iter().zip(values) {
                assert!((f32::from(component) - value / header.scale).abs() <= 1.001);
            }
        }
    }
}
