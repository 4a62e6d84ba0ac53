//! Scores vectors by their similarities to several examples. read.proto has the formulas.

use raftvec_api::{Comparison, ComparisonMode, Result, Vector};
use raftvec_index::Metric;

use crate::generation::{Generation, decode_vector};
use crate::view::View;

pub(crate) struct ExampleScorer {
    mode: ComparisonMode,
    metric: Metric,
    positive: Vec<Vec<f32>>,
    negative: Vec<Vec<f32>>,
}

fn compute_sigmoid(value: f32) -> f32 {
    value / (1.0 + value.abs())
}

fn compute_scaled_sigmoid(value: f32) -> f32 {
    0.5 * (compute_sigmoid(value) + 1.0)
}

impl ExampleScorer {
    pub fn new(view: &View, generation: &Generation, comparison: &Comparison) -> Result<Self> {
        let decode_example = |vector: &Vector| {
            view.check_vector(vector)?;
            Ok(decode_vector(vector, generation.metadata.spec.metric()).to_vec())
        };
        let decode_examples =
            |vectors: &[Vector]| vectors.iter().map(decode_example).collect::<Result<_>>();
        Ok(Self {
            mode: comparison.mode(),
            metric: generation.metadata.get_index_config().metric,
            positive: decode_examples(&comparison.positive)?,
            negative: decode_examples(&comparison.negative)?,
        })
    }

    pub fn get_example_count(&self) -> usize {
        self.positive.len() + self.negative.len()
    }

    pub fn compute_score(&self, target: &[f32], vector: &[f32]) -> f32 {
        let compute_similarity = |example: &[f32]| match self.metric.compute_score(example, vector)
        {
            distance if self.metric == Metric::Euclidean => -distance * distance,
            score => score,
        };
        let [positive, negative] = [&self.positive, &self.negative]
            .map(|examples| examples.iter().map(|example| compute_similarity(example)));
        match self.mode {
            ComparisonMode::BestScore => {
                match [positive, negative].map(|scores| scores.fold(f32::NEG_INFINITY, f32::max)) {
                    [positive, negative] if positive > negative => compute_scaled_sigmoid(positive),
                    [_, negative] => -compute_scaled_sigmoid(negative),
                }
            }
            // The sum of 100 extreme similarities exceeds a float32.
            ComparisonMode::SumScores => {
                let sum =
                    positive.map(f64::from).sum::<f64>() - negative.map(f64::from).sum::<f64>();
                (sum as f32).clamp(f32::MIN, f32::MAX)
            }
            ComparisonMode::Context => {
                (positive.zip(negative)).fold(0.0, |sum, (positive, negative)| {
                    sum + compute_sigmoid((positive - negative - f32::EPSILON).min(0.0))
                })
            }
            ComparisonMode::Discover => {
                let signs = positive.zip(negative).map(|(positive, negative)| {
                    f32::from(positive > negative) - f32::from(positive < negative)
                });
                signs.sum::<f32>() + compute_scaled_sigmoid(compute_similarity(target))
            }
        }
    }
}
