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
/// A frame whose scale is off by this factor is replaced, well before estimates overflow.
const MAX_SCALE_RATIO: f32 = 1024.0;

pub(super) struct CenterSample {
    vectors: Vec<Vec<f32>>,
    /// Its center is the componentwise median.
    pub frame: Frame,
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
        Some(Self { vectors, frame })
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

    /// Returns whether the center of the table's records is as good for the sample as its own. It then
    /// tells no more than the live rows do.
    pub fn confirms_center(&self, table: &Table) -> bool {
        !self.has_gain(table.quantizer.get_center(), MAX_CONFIRMED_CENTER_GAIN)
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
            true => self.frame.get_center(),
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
