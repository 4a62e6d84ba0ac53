//! Kinds of data in which a row is a language's offset plus a passage's content (journal 2200).

use ndarray::{Array1, ArrayView1};
use raftvec_index::Metric::{self, Cosine, Dot};
use rand::prelude::*;

use crate::data::{Distribution, Vector, get_center, sample_gaussian};
use crate::rare_rows::normalize_array;

/// The norm of a paraphrase's noise is up to this multiple of the content's.
const MAX_NOISE_RATIO: f32 = 0.6;

#[derive(Clone, Copy)]
struct Parameters {
    dimension: usize,
    metric: Metric,
    language_count: usize,
    /// Of the languages' popularity.
    zipf_exponent: f32,
    /// An offset has the norm 1.
    content_norm: f32,
    /// If positive, half of a content's variance is that of one of this many topics, which all languages share.
    topic_count: usize,
}

/// The languages of a kind of data, at the scale of its rows.
struct Languages {
    offsets: Vec<Array1<f32>>,
    content_norm: f32,
}

fn sample_content(dimension: usize, rng: &mut SmallRng) -> Array1<f32> {
    let scales = Array1::from_shape_fn(dimension, |axis| (axis as f32 + 1.0).powf(-0.3));
    normalize_array(sample_gaussian(dimension, rng) * scales)
}

impl Languages {
    /// Returns a paraphrase of `row` in another language.
    fn translate_row(&self, row: &[f32], rng: &mut SmallRng) -> Vector {
        let (row, count) = (ArrayView1::from(row), self.offsets.len());
        let get_product = |&index: &usize| self.offsets[index].dot(&row);
        let index = (0..count).max_by(|a, b| get_product(a).total_cmp(&get_product(b)));
        let index = index.expect("there are languages");
        let other_offset = &self.offsets[(index + rng.random_range(1..count)) % count];
        let noise_norm = rng.random_range(0.0..MAX_NOISE_RATIO) * self.content_norm;
        let noise = noise_norm * sample_content(row.len(), rng);
        (&row - &self.offsets[index] + other_offset + noise).to_vec()
    }
}

/// Returns `None` if `name` is another kind of data.
pub fn create_languages(name: &str, seed: u64) -> Option<Distribution> {
    let mut parameters = Parameters {
        dimension: 128,
        metric: Cosine,
        language_count: 4,
        zipf_exponent: 0.0,
        content_norm: 1.5,
        topic_count: 0,
    };
    match name {
        "languages" => {}
        "languages_768" => parameters.dimension = 768,
        "languages_dot" => parameters.metric = Dot,
        "near_languages" => parameters.content_norm = 2.5,
        "uneven_languages" => (parameters.language_count, parameters.zipf_exponent) = (12, 2.0),
        "languages_with_topics" => (parameters.content_norm, parameters.topic_count) = (2.0, 300),
        "forty_languages" => parameters.language_count = 40,
        "hundred_languages" => parameters.language_count = 100,
        "fifty_languages" => (parameters.language_count, parameters.dimension) = (50, 96),
        "two_hundred_languages" => parameters.language_count = 200,
        _ => return None,
    }
    let Parameters {
        dimension,
        content_norm,
        topic_count,
        ..
    } = parameters;
    let get_offset =
        move |language| normalize_array(get_center(sample_gaussian, dimension, seed, language));
    let mut data = Distribution::new(
        (dimension, parameters.metric),
        (parameters.language_count, parameters.zipf_exponent),
        move |language, rng| {
            let mut content = sample_content(dimension, rng);
            if let Some(topic) = (0..topic_count).choose(rng) {
                content += &get_center(sample_content, dimension, !seed, topic);
            }
            normalize_array(get_offset(language) + content_norm * normalize_array(content))
        },
    );
    let scale = content_norm.hypot(1.0).recip();
    let languages = Languages {
        offsets: Vec::from_iter((0..parameters.language_count).map(|at| scale * get_offset(at))),
        content_norm: scale * content_norm,
    };
    data.translator = Some(Box::new(move |row, rng| languages.translate_row(row, rng)));
    Some(data)
}
