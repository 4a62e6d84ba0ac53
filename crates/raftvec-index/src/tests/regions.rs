//! Queries whose nearest row is in another region.

use rand::prelude::*;

use super::audit::sample_directions;
use super::data::{Generator, list_seeds, map_components};
use super::fixture::*;
use crate::{Metric, normalize_vector};

const DIMENSION: usize = 128;
const ROW_COUNT: usize = 24_000;
/// This many ordinary queries precede each paraphrase, so that the mean of their class hides its misses.
const ORDINARY_QUERIES_PER_PARAPHRASE: usize = 30;

/// Row `i` is the offset of `languages[i]` plus `contents[i]`.
struct Corpus {
    generator: Generator,
    offsets: Vec<Vec<f32>>,
    contents: Vec<Vec<f32>>,
    languages: Vec<usize>,
    fixture: Fixture,
}

impl Corpus {
    /// One further language has no rows.
    fn new(metric: Metric, language_count: usize, seed: u64) -> Self {
        let (mut generator, fixture) = (
            Generator::new(DIMENSION, seed),
            Fixture::with_cells(DIMENSION, metric),
        );
        fixture.index.set_graph_threshold(4096);
        let mut corpus = Self {
            offsets: sample_directions(&mut generator, language_count + 1, 0.0),
            contents: Vec::new(),
            languages: Vec::new(),
            generator,
            fixture,
        };
        corpus.append_passages(Vec::from_iter(
            (0..ROW_COUNT).map(|row| row % language_count),
        ));
        corpus
    }

    fn append_passages(&mut self, languages: Vec<usize>) {
        let contents = sample_directions(&mut self.generator, languages.len(), 0.6);
        let pairs = languages.iter().zip(&contents);
        let vectors = pairs.map(|(&language, content)| self.embed_passage(language, content));
        self.fixture.append_vectors(vectors.collect());
        self.fixture.finish_maintenance();
        self.contents.extend(contents);
        self.languages.extend(languages);
    }

    fn embed_passage(&self, language: usize, content: &[f32]) -> Vec<f32> {
        let mut vector = map_components(vec![content.to_vec()], |axis, value| {
            self.offsets[language][axis] + 1.5 * value
        })
        .remove(0);
        normalize_vector(&mut vector);
        vector
    }

    /// Asks for passages from `first_row` on in another language, among many ordinary queries. Most must use the graph.
    fn assert_paraphrases_are_found(&mut self, first_row: usize, query_norm: f32) {
        const PARAPHRASE_COUNT: usize = 60;
        const K: usize = 4;
        let scale_query = |query| map_components(vec![query], |_, x| query_norm * x).remove(0);
        let (mut miss_count, mut graph_count) = (0, 0);
        for _ in 0..PARAPHRASE_COUNT {
            let row = (self.generator.rng).random_range(first_row..self.contents.len());
            let language = (self.languages[row] + 1) % 3;
            let count = ORDINARY_QUERIES_PER_PARAPHRASE;
            for content in sample_directions(&mut self.generator, count, 0.6) {
                let query = scale_query(self.embed_passage(language, &content));
                self.fixture.search(&query, K, None);
            }
            let query = scale_query(self.embed_passage(language, &self.contents[row]));
            let old_count = self.fixture.index.get_scan_count();
            let [actual, expected] = [
                self.fixture.search(&query, K, None),
                self.fixture.search_exact(&query, K, None),
            ]
            .map(|hits| hits.iter().any(|hit| hit.row == row as u64));
            miss_count += usize::from(expected && !actual);
            graph_count += usize::from(self.fixture.index.get_scan_count() == old_count);
        }
        assert!(
            miss_count <= PARAPHRASE_COUNT / 20 && graph_count > PARAPHRASE_COUNT / 2,
            "miss_count={miss_count}, graph_count={graph_count}"
        );
    }
}

#[test]
fn rare_paraphrases_are_found_also_after_a_restart_and_in_a_new_small_language() {
    for seed in list_seeds(1) {
        let mut corpus = Corpus::new(Metric::Cosine, 3, seed);
        corpus.assert_paraphrases_are_found(0, 1.0);
        corpus.fixture = corpus.fixture.reload();
        corpus.fixture.index.set_graph_threshold(4096);
        corpus.assert_paraphrases_are_found(0, 1.0);
        corpus.append_passages(vec![3; 1000]);
        corpus.append_passages(vec![0; 4096]);
        corpus.contents.truncate(ROW_COUNT + 1000);
        corpus.assert_paraphrases_are_found(ROW_COUNT, 1.0);
    }
}

#[test]
fn rare_paraphrases_of_any_norm_are_found_with_dot() {
    let mut corpus = Corpus::new(Metric::Dot, 3, 2);
    for query_norm in [0.01, 100.0] {
        corpus.assert_paraphrases_are_found(0, query_norm);
    }
}

#[test]
fn first_paraphrases_are_found_among_a_hundred_languages() {
    let mut corpus = Corpus::new(Metric::Cosine, 100, 4);
    for (index, content) in (0..).zip(sample_directions(&mut corpus.generator, 5000, 0.6)) {
        let query = corpus.embed_passage(index % 100, &content);
        corpus.fixture.search(&query, 1, None);
    }
    let translate_row = |row: usize| corpus.embed_passage((row + 1) % 100, &corpus.contents[row]);
    let queries = Vec::from_iter((0..50).map(translate_row));
    let recall = corpus.fixture.measure_recall(&queries, 1, None);
    assert!(
        recall >= MIN_RECALL,
        "the first paraphrases have recall={recall}"
    );
}

#[test]
fn synthetic_topics_are_one_region() {
    let mut generator = Generator::new(DIMENSION, 3);
    let topics = sample_directions(&mut generator, 400, 1.0);
    let mut vectors = sample_directions(&mut generator, 40_000, 1.0);
    for vector in &mut vectors {
        let topic = &topics[(generator.rng.random::<f32>().powi(2) * 399.0) as usize];
        (vector.iter_mut().zip(topic)).for_each(|(value, center)| *value += center);
    }
    let mut fixture = Fixture::with_cells(DIMENSION, Metric::Cosine);
    fixture.append_vectors(vectors);
    fixture.finish_maintenance();
    let table = fixture.get_current_table();
    table.detect_regions(&fixture.rows);
    assert!(
        table
            .region_detection
            .load_full()
            .unwrap()
            .regions
            .is_none()
    );
}
