//! Fits a center to a sample of a table's rows, and decides whether it is worth a migration.

use rand::prelude::*;

use crate::cells::Frame;
use crate::metric::compute_squared_distance;
use crate::norm_range::NormRange;
use crate::record::Record;
use crate::row_source::RowSource;
use crate::table::Table;

const SAMPLE_SIZE: usize = 64;
/// A new center must divide the squared norm of the residuals by this, which gains one bit.
const MIN_CENTER_GAIN: f64 = 4.0;
/// The same for the first frame of a table's cells, while they have at most `MAX_FIRST_FRAME_ROW_COUNT` rows.
const MIN_FIRST_FRAME_GAIN: f64 = 1.3;
const MAX_FIRST_FRAME_ROW_COUNT: usize = 1 << 16;
/// Another sample of the same rows gains less than this.
const MAX_CONFIRMED_CENTER_GAIN: f64 = 1.2;
/// A center that a purge keeps lies on a grid that is at most this much finer than that of a new one.
const MAX_GRID_RATIO: f64 = 4.0;
/// A frame whose scale is off by this factor is replaced, well before estimates overflow.
const MAX_SCALE_RATIO: f32 = 1024.0;

pub(super) struct CenterSample {
    vectors: Vec<Vec<f32>>,
    /// Its center is the componentwise median.
    pub frame: Frame,
    /// The median on the sample's grid. Each component of the median itself is that of one row, which
    /// a table would keep after that row's deletion.
    rounded_center: Vec<f32>,
}

/// Returns the multiple of `spacing` that is nearest to `value`, or `value` if `spacing` is 0.
fn round_to_grid(value: f32, spacing: f64) -> f32 {
    match spacing > 0.0 {
        true => ((f64::from(value) / spacing).round() * spacing) as f32,
        false => value,
    }
}

impl CenterSample {
    /// Returns `None` if few of the table's slots have rows that are live in `rows`.
    pub fn new(table: &Table, rows: &impl RowSource, seed: u64) -> Option<Self> {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let vectors: Vec<Vec<f32>> = (0..SAMPLE_SIZE)
            .map(|_| Some(table.sample_row(rows, rng)?.1))
            .collect::<Option<_>>()?;
        let sample = Vec::from_iter(vectors.iter().map(Vec::as_slice));
        let frame = Frame::fit_sample(table.context.config.metric, &sample);
        let mut sample = Self {
            vectors,
            frame,
            rounded_center: Vec::new(),
        };
        let (median, spacing) = (sample.frame.get_center(), sample.compute_grid_spacing());
        sample.rounded_center = Vec::from_iter(median.iter().map(|&x| round_to_grid(x, spacing)));
        Some(sample)
    }

    /// Returns a power of two between a quarter and half of a component's typical deviation. Rounding to
    /// it adds at most 2% to the spread.
    fn compute_grid_spacing(&self) -> f64 {
        let variance = self.compute_spread(self.frame.get_center()) / self.vectors[0].len() as f64;
        (variance.sqrt() / 2.0).log2().floor().exp2()
    }

    /// A high quantile ignores outliers, and unlike the median it does not make the center alternate
    /// between two clusters of similar size. An empty `center` is the origin.
    fn compute_spread(&self, center: &[f32]) -> f64 {
        let mut center = center.to_vec();
        center.resize(self.vectors[0].len(), 0.0);
        let compute_distance = |vector: &Vec<f32>| compute_squared_distance(vector, &center);
        let mut distances = Vec::from_iter(self.vectors.iter().map(compute_distance));
        *distances
            .select_nth_unstable_by(SAMPLE_SIZE * 7 / 8, f64::total_cmp)
            .1
    }

    fn has_gain(&self, old_center: &[f32], min_gain: f64) -> bool {
        self.compute_spread(old_center) > min_gain * self.compute_spread(self.frame.get_center())
    }

    /// Returns whether the center of the table's records is as good for the sample as its own, and about
    /// as coarse. It then tells no more than the live rows do.
    pub fn confirms_center(&self, table: &Table) -> bool {
        let center = table.quantizer.get_center();
        let spacing = self.compute_grid_spacing() / MAX_GRID_RATIO;
        !self.has_gain(center, MAX_CONFIRMED_CENTER_GAIN)
            && center.iter().all(|&x| round_to_grid(x, spacing) == x)
    }

    /// Returns whether a graph could rank these rows by their dot products.
    pub fn has_equal_norms(&self, table: &Table) -> bool {
        let mut norms = NormRange::default();
        for vector in &self.vectors {
            norms.add_record(Record(&table.quantizer.encode_row(vector)));
        }
        norms.has_equal_norms()
    }

    /// Returns the center for a new table's records.
    pub fn select_center<'a>(&'a self, old_center: &'a [f32]) -> &'a [f32] {
        match self.has_gain(old_center, MIN_CENTER_GAIN) {
            true => &self.rounded_center,
            false => old_center,
        }
    }

    /// Returns whether the sample's center or scale repays copying the `live_count` rows of `table`.
    pub fn is_better(&self, table: &Table, live_count: usize) -> bool {
        let Some(frame) = table.cells.get().map(|cells| cells.get_frame()) else {
            return self.has_gain(table.quantizer.get_center(), MIN_CENTER_GAIN);
        };
        let is_first = frame.get_center().is_empty() && live_count <= MAX_FIRST_FRAME_ROW_COUNT;
        let min_gain = match is_first {
            true => MIN_FIRST_FRAME_GAIN,
            false => MIN_CENTER_GAIN,
        };
        self.has_gain(frame.get_center(), min_gain)
            || self.frame.compute_scale_ratio(&frame) >= MAX_SCALE_RATIO
    }
}
