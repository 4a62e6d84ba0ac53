//! A visited node as one integer, so that SIMD instructions can compare and move it.

/// `Unexpanded` is the greatest, so the least entry of a slot is the one that records any progress.
#[derive(Clone, Copy)]
pub(super) enum Status {
    Rejected = 0,
    Accepted = 1,
    Expanded = 2,
    Unexpanded = 3,
}

/// Distance (32 bits), slot (30 bits) and status (2 bits), ordered by distance as an integer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, bytemuck::Pod, bytemuck::Zeroable,
)]
#[repr(transparent)]
pub(super) struct Entry(pub i64);

impl Entry {
    pub const MAX: Self = Self(i64::MAX);
    pub const DISTANCE_MASK: i64 = -1 << 32;
    pub const STATUS_BIT_COUNT: i32 = 2;
    pub const STATUS_MASK: i64 = (1 << Self::STATUS_BIT_COUNT) - 1;

    /// Returns an unexpanded entry.
    #[inline(always)]
    pub fn new(slot: u32, distance: f32) -> Self {
        let low_bits = slot << Self::STATUS_BIT_COUNT | Status::Unexpanded as u32;
        Self(i64::from(flip_negative_bits(distance.to_bits() as i32)) << 32 | i64::from(low_bits))
    }

    pub fn get_slot(self) -> u32 {
        self.0 as u32 >> Self::STATUS_BIT_COUNT
    }

    pub fn get_distance(self) -> f32 {
        f32::from_bits(flip_negative_bits((self.0 >> 32) as i32) as u32)
    }

    /// Returns the greatest entry with this distance.
    pub fn get_last_copy(self) -> Self {
        Self(self.0 | !Self::DISTANCE_MASK)
    }

    pub fn has_same_distance(self, other: Self) -> bool {
        (self.0 ^ other.0) & Self::DISTANCE_MASK == 0
    }

    pub fn has_status(self, status: Status) -> bool {
        self.0 & Self::STATUS_MASK == status as i64
    }

    pub fn set_status(&mut self, status: Status) {
        self.0 = self.0 & !Self::STATUS_MASK | status as i64;
    }
}

/// Maps the bits of a float to an integer with the same order. It is its own inverse.
#[inline(always)]
fn flip_negative_bits(bits: i32) -> i32 {
    bits ^ (bits >> 31 & i32::MAX)
}
