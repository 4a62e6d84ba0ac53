//! A query in the forms that are compared with centroids, sketches and codes, and their error bounds.

use crate::cells::cell::Cell;
use crate::cells::encoding::{ByteVector, SignTables};
use crate::cells::frame::{Frame, ScoreConversion};

use crate::cells::lanes::TINY;
use crate::cells::layout::Layout;
use crate::metric::Metric;

/// The error bounds are this many standard deviations wide, plus an extra width. Similar queries share a
/// row's error, and up to `MAX_SMALL_K` one row that they all miss breaks the recall promise. Beyond that,
/// the extra width falls in proportion to k (journal 3606).
const BOUND_WIDTH: f32 = 2.3;
const EXTRA_SKETCH_WIDTH: f32 = 1.7;
/// A code's error is smaller, so fewer results are within it of the k-th score.
const EXTRA_CODE_WIDTH: f32 = 1.3;
const MAX_SMALL_K: usize = 20;
/// With fewer dimensions, the rotated components repeat a few values, whose errors add up. The bounds are
/// then up to `MAX_BOUND_FACTOR` times as wide.
const MIN_REGULAR_DIMENSION: f32 = 64.0;
const MAX_BOUND_FACTOR: f32 = 3.0;
/// Queries that are this many radii from a cell may all lie in one direction. They then share their errors,
/// which no mean evens out, so their bounds are `DISTANT_BOUND_FACTOR` times as wide. With `Dot`, the
/// distance is the frame's center along the query (journal 1601).
const MIN_DISTANT_RATIO: f32 = 10.0;
const DISTANT_BOUND_FACTOR: f32 = 1.4;
/// The rounding of the query and of a sketch's bias acts like this share of its squared norm.
const QUERY_ROUNDING_SHARE: f32 = 0.005;
/// A query and a centroid in almost one direction are rounded alike, and the centroid's error is part
/// of every residual. This bounds the mean product of their errors, in steps (journal 1920).
const SHARED_ROUNDING_ERROR: f32 = 1.0 / 8.0;
/// The f32 error of a score, relative to the magnitude of its terms.
const FLOAT_ERROR: f32 = 5e-7;
/// The squared norm of a shorter residual underflows, so its scale is 0.
const MIN_RESIDUAL_NORM: f32 = 1e-15;

pub(super) struct EncodedQuery {
    pub layout: Layout,
    /// In the table's frame. With `Dot`, it has unit length and is not centered.
    pub values: Vec<f32>,
    pub conversion: ScoreConversion,
    pub tables: SignTables,
    pub bytes: ByteVector,
    /// The bound of a sketch's estimate, per unit of its scale and of the vector that it is multiplied with.
    sketch_error: f32,
    /// Likewise for a code.
    code_error: f32,
    /// The bound of the rounding of `tables`, per unit of a sketch's scale.
    table_error: f32,
}

/// The bound of an estimate is its error times the row's scale, plus `constant`.
#[derive(Clone, Copy)]
pub(super) struct CellErrors {
    pub sketch: f32,
    pub code: f32,
    pub constant: f32,
}

impl EncodedQuery {
    /// Returns `None` if estimates could overflow.
    pub fn new(layout: Layout, frame: &Frame, vector: &[f32], k: usize) -> Option<Self> {
        let (values, conversion) = frame.transform_query(layout, vector)?;
        let factor = (MIN_REGULAR_DIMENSION / layout.unpadded_dimension as f32).sqrt();
        let extra_share = MAX_SMALL_K as f32 / k.max(MAX_SMALL_K) as f32;
        let [sketch_width, code_width] = [EXTRA_SKETCH_WIDTH, EXTRA_CODE_WIDTH]
            .map(|extra| (BOUND_WIDTH + extra_share * extra) * factor.clamp(1.0, MAX_BOUND_FACTOR));
        let deviation = layout.get_sketch_error();
        let tables = SignTables::new(&values);
        Some(Self {
            layout,
            table_error: sketch_width * tables.compute_rounding_error(layout.get_sign_count()),
            tables,
            bytes: ByteVector::new(layout, &values),
            values,
            conversion,
            sketch_error: (sketch_width * deviation).max(layout.get_max_sketch_bias() + deviation),
            code_error: code_width * layout.row_quantizer.get_product_error(),
        })
    }

    /// `centroid_score` is exact, and `squared_centroid_norm` is also that of `cell`.
    #[inline(always)]
    pub fn compute_errors(
        &self,
        cell: &Cell,
        centroid_score: f32,
        squared_centroid_norm: f32,
    ) -> CellErrors {
        let (squared_norm, squared_radius) = (self.tables.squared_norm, cell.header.squared_radius);
        let (squared_factor, magnitude) = match self.layout.metric {
            Metric::Dot => (squared_norm, squared_centroid_norm.sqrt()),
            metric => (
                -2.0 * centroid_score + QUERY_ROUNDING_SHARE * squared_norm,
                // Normalized vectors have unit length only within f32 precision.
                (squared_norm + squared_centroid_norm + squared_radius)
                    .max(f32::from(metric == Metric::Cosine)),
            ),
        };
        let squared_distance = match self.layout.metric {
            Metric::Dot => self.conversion.convert_sort_key(0.0).powi(2),
            _ => squared_factor,
        };
        let is_distant = squared_distance > MIN_DISTANT_RATIO.powi(2) * squared_radius;
        let distant_factor = if is_distant {
            DISTANT_BOUND_FACTOR
        } else {
            1.0
        };
        let factor = squared_factor.sqrt() * distant_factor;
        let sketch_errors = [
            self.sketch_error * factor,
            self.table_error * distant_factor,
        ];
        let rounding_error = SHARED_ROUNDING_ERROR
            * self.layout.dimension as f32
            * (self.bytes.step * cell.centroid.scale);
        CellErrors {
            sketch: (sketch_errors[0].powi(2) + sketch_errors[1].powi(2)).sqrt(),
            code: self.code_error * factor,
            constant: rounding_error + FLOAT_ERROR * magnitude + MIN_RESIDUAL_NORM * factor + TINY,
        }
    }
}
