//! The kinds of data. Changing one invalidates the recorded results, so add a new one instead.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, bail};
use ndarray::{Array1, Array2};
use raftvec_index::{IndexConfig, Metric};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rand_distr::{Exp1, StandardNormal};

pub type Vector = Vec<f32>;
type Sampler = Box<dyn Fn(usize, &mut SmallRng) -> Vector + Sync>;
type Translator = Box<dyn Fn(&[f32], &mut SmallRng) -> Vector + Sync>;

pub const SYNTHETIC_NAMES: &str = "reference,shard,reference_768,shard_768,isotropic,topic_sums,\
    full_rank_topic,noisy_rare_topics,separated_clusters,flat_clusters,small_groups,\
    near_duplicates,identical_fifth,offset,clusters_129,varied_norms,sparse_counts,matrix_factors,\
    histograms,table_columns,coordinates,time_series,fingerprints,zero_vectors,short_vectors,\
    long_vectors,subjects,tiny_subjects,subjects_of_tight_topics,subjects_with_spectrum,\
    zero_vectors_with_spectrum,languages,languages_768,languages_dot,near_languages,\
    uneven_languages,languages_with_topics,forty_languages";

/// A distribution of vectors that consists of topics.
pub struct Distribution {
    pub config: IndexConfig,
    /// By descending popularity.
    pub topics: WeightedIndex<f32>,
    topic_count: usize,
    /// Returns a vector of a topic.
    sampler: Sampler,
    /// Set for embeddings of real text.
    pub text: Option<Text>,
    /// Set if the topics are languages. Returns a paraphrase of a row in another one.
    pub translator: Option<Translator>,
}

pub struct Text {
    pub passage_count: usize,
    pub questions: Vec<Vector>,
}

pub fn sample_gaussian(dimension: usize, rng: &mut SmallRng) -> Array1<f32> {
    Array1::from_iter(rng.sample_iter(StandardNormal).take(dimension))
}

/// Returns a Gaussian vector whose variances follow a power law, as those of embeddings do.
pub fn sample_spectrum(dimension: usize, rng: &mut SmallRng) -> Array1<f32> {
    let gaussian = sample_gaussian(dimension, rng).into_iter().zip(1..);
    Array1::from_iter(gaussian.map(|(value, rank)| value / (rank as f32).sqrt()))
}

fn sample_log_normal(deviation: f32, rng: &mut SmallRng) -> f32 {
    (deviation * rng.sample::<f32, _>(StandardNormal)).exp()
}

/// Returns a vector that depends only on `seed` and `topic`.
pub fn get_center(
    sample: fn(usize, &mut SmallRng) -> Array1<f32>,
    dimension: usize,
    seed: u64,
    topic: usize,
) -> Array1<f32> {
    sample(
        dimension,
        &mut SmallRng::seed_from_u64(seed << 32 | topic as u64),
    )
}

impl Distribution {
    pub fn new(
        (dimension, metric): (usize, Metric),
        (topic_count, zipf_exponent): (usize, f32),
        sampler: impl Fn(usize, &mut SmallRng) -> Array1<f32> + Sync + 'static,
    ) -> Self {
        let weights = (1..=topic_count.max(1)).map(|rank| (rank as f32).powf(-zipf_exponent));
        Self {
            config: IndexConfig { dimension, metric },
            topics: WeightedIndex::new(weights).expect("weights are positive"),
            topic_count: topic_count.max(1),
            sampler: Box::new(move |topic, rng| sampler(topic, rng).to_vec()),
            text: None,
            translator: None,
        }
    }

    pub fn sample_vector(&self, rng: &mut SmallRng) -> Vector {
        (self.sampler)(rng.sample(&self.topics), rng)
    }

    /// Samples the least popular quarter of the topics.
    pub fn sample_rare_topic(&self, rng: &mut SmallRng) -> Vector {
        let topics = self.topic_count * 3 / 4..self.topic_count;
        (self.sampler)(rng.random_range(topics), rng)
    }

    /// Samples a topic that has no row.
    pub fn sample_foreign_topic(&self, rng: &mut SmallRng) -> Vector {
        (self.sampler)(self.topic_count + rng.random_range(0..1000), rng)
    }

    /// Makes all further samples come from one isotropic topic, about as wide as the data.
    pub fn replace_topics(&mut self, rng: &mut SmallRng) {
        let [center, other] = [(); 2].map(|()| Array1::from(self.sample_vector(rng)));
        let deviation = 0.5 * (&center - other).pow2().mean().unwrap_or_default().sqrt();
        self.sampler = Box::new(move |_, rng| {
            (&center + deviation * sample_gaussian(center.len(), rng)).to_vec()
        });
    }

    /// Reads a directory that `scripts/embed_text.py` wrote. Samples are drawn without replacement,
    /// until all passages were drawn.
    pub fn load_text(directory: &Path, seed: u64) -> Result<Self> {
        let read_file = |name| {
            std::fs::read(directory.join(name))
                .with_context(|| format!("cannot read {name} in {}", directory.display()))
        };
        let dimension: usize = String::from_utf8(read_file("dimension")?)?.trim().parse()?;
        let read_vectors = |name| -> Result<Vec<Vector>> {
            let values: Vec<f32> = bytemuck::pod_collect_to_vec(&read_file(name)?);
            Ok(values.chunks_exact(dimension).map(<[_]>::to_vec).collect())
        };
        let (mut passages, next_index) = (read_vectors("rows.f32")?, AtomicUsize::new(0));
        passages.shuffle(&mut SmallRng::seed_from_u64(seed));
        let text = Some(Text {
            passage_count: passages.len(),
            questions: read_vectors("questions.f32")?,
        });
        let distribution = Self::new((dimension, Metric::Cosine), (1, 0.0), move |_, _| {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            passages[index % passages.len()].clone().into()
        });
        Ok(Self {
            text,
            ..distribution
        })
    }

    /// The data of `raftvec-synthetic`, with any number of topics.
    fn create_reference(dimension: usize, topic_count: usize, seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let model = Array2::from_shape_simple_fn((dimension, 128), || rng.sample(StandardNormal));
        Self::new(
            (dimension, Metric::Cosine),
            (topic_count, 0.5),
            move |topic, rng| {
                model.dot(
                    &(get_center(sample_spectrum, 128, seed, topic) + sample_spectrum(128, rng)),
                )
            },
        )
    }

    pub fn create_synthetic(name: &str, row_count: usize, seed: u64) -> Result<Self> {
        use Metric::{Cosine, Dot, Euclidean};
        let get_spectrum = move |length, topic| get_center(sample_spectrum, length, seed, topic);
        let get_gaussian = move |length, topic| get_center(sample_gaussian, length, seed, topic);
        let sample_topic = move |length, topic, rng: &mut SmallRng| {
            get_spectrum(length, topic) + sample_spectrum(length, rng)
        };
        Ok(match name {
            "reference" => Self::create_reference(128, row_count / 1000, seed),
            "reference_768" => Self::create_reference(768, row_count / 1000, seed),
            // One sixteenth of the largest tenant of the `scale` scenario.
            "shard" => Self::create_reference(128, row_count / 62, seed),
            "shard_768" => Self::create_reference(768, row_count / 62, seed),
            "isotropic" => Self::new((128, Cosine), (1, 0.0), |_, rng| sample_gaussian(128, rng)),
            // The nearest rows of a rare topic are in popular ones.
            "topic_sums" => Self::new((128, Cosine), (400, 1.2), move |topic, rng| {
                let popular_topic = 400f32.powf(rng.random::<f32>().powi(2)) as usize - 1;
                get_gaussian(128, topic)
                    + 0.7 * get_gaussian(128, popular_topic)
                    + 0.5 * get_gaussian(128, rng.random_range(0..400))
                    + 0.1 * sample_gaussian(128, rng)
            }),
            // The last topic has 2.7% of the rows.
            "full_rank_topic" => {
                Self::new((128, Cosine), (4, 2.5), move |topic, rng| match topic {
                    ..3 => {
                        sample_topic(128, topic, rng)
                            * Array1::from_shape_fn(128, |axis| f32::from(axis < 24))
                    }
                    _ => sample_gaussian(128, rng),
                })
            }
            "noisy_rare_topics" => Self::new((96, Cosine), (500, 1.1), move |topic, rng| {
                get_gaussian(96, topic)
                    + (0.3 + topic.min(500) as f32 / 400.0) * sample_gaussian(96, rng)
            }),
            "separated_clusters" => Self::new(
                (64, Euclidean),
                (row_count / 100, 0.0),
                move |topic, rng| 10.0 * get_gaussian(64, topic) + sample_gaussian(64, rng),
            ),
            "flat_clusters" => Self::new((64, Euclidean), (60, 0.0), move |topic, rng| {
                let mask = Array1::from_shape_fn(64, |axis| f32::from((axis + topic) % 64 < 14));
                get_gaussian(64, topic) + mask * sample_gaussian(64, rng)
            }),
            "small_groups" => Self::new((128, Cosine), (row_count / 8, 0.0), move |topic, rng| {
                get_spectrum(128, topic) + 0.3 * sample_spectrum(128, rng)
            }),
            "near_duplicates" => {
                Self::new((128, Cosine), (row_count / 40, 0.5), move |topic, rng| {
                    get_spectrum(128, topic) + 0.01 * sample_spectrum(128, rng)
                })
            }
            "identical_fifth" => Self::new((64, Cosine), (100, 0.5), move |topic, rng| {
                if rng.random_bool(0.2) {
                    get_spectrum(64, 0)
                } else {
                    sample_topic(64, topic, rng)
                }
            }),
            "offset" => Self::new((100, Euclidean), (100, 0.5), move |topic, rng| {
                sample_topic(100, topic, rng) + 100.0
            }),
            "clusters_129" => Self::new((129, Euclidean), (300, 0.5), move |topic, rng| {
                get_gaussian(129, topic) + 2.0 * sample_spectrum(129, rng)
            }),
            "varied_norms" => Self::new((64, Dot), (100, 0.5), move |topic, rng| {
                sample_topic(64, topic, rng) * sample_log_normal(1.0, rng)
            }),
            // Half of a document's terms are those of its topic, and the others follow Zipf's law.
            "sparse_counts" => Self::new((512, Dot), (200, 0.8), move |topic, rng| {
                let mut counts = Array1::zeros(512);
                for _ in 0..=(20.0 * sample_log_normal(0.5, rng)) as usize {
                    let rank = 512f32.powf(rng.random()) as usize - 1;
                    let shift = usize::from(rng.random::<bool>()) * topic;
                    counts[(rank * (2 * shift + 1) + 37 * shift) % 512] += 1.0;
                }
                counts
            }),
            "matrix_factors" => Self::new((48, Dot), (50, 1.0), move |topic, rng| {
                (sample_topic(48, topic, rng) + 0.2) * sample_log_normal(0.3, rng)
            }),
            "histograms" => Self::new((64, Euclidean), (200, 0.5), move |topic, rng| {
                let bins =
                    get_gaussian(64, topic).mapv(|value| value.exp() * rng.sample::<f32, _>(Exp1));
                &bins / bins.sum()
            }),
            "table_columns" => Self::new((20, Euclidean), (30, 1.0), move |topic, rng| {
                (get_gaussian(20, topic) + sample_gaussian(20, rng))
                    * Array1::from_shape_fn(20, |axis| 1.5f32.powi(axis as i32))
            }),
            "coordinates" => Self::new((2, Euclidean), (1000, 1.0), move |topic, rng| {
                get_gaussian(2, topic) + 0.1 * sample_log_normal(1.0, rng) * sample_gaussian(2, rng)
            }),
            "time_series" => Self::new((256, Euclidean), (1, 0.0), |_, rng| {
                let mut steps = sample_gaussian(256, rng);
                steps
                    .accumulate_axis_inplace(ndarray::Axis(0), |&previous, next| *next += previous);
                steps
            }),
            "fingerprints" => Self::new((256, Cosine), (2000, 0.7), move |topic, rng| {
                (get_gaussian(256, topic) + 0.8 * sample_gaussian(256, rng))
                    .mapv(|value| f32::from(value > 1.0))
            }),
            _ => bail!("data={name:?} is neither a directory nor one of {SYNTHETIC_NAMES}"),
        })
    }
}
