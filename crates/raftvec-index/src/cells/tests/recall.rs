//! The recall promise, in tables of many cells.

use rand::prelude::*;

use super::fixture::{Filter, Fixture};
use crate::cells::Placement;
use crate::metric::{Metric, normalize_vector};
use crate::tests::data::{DistantTopics, Generator, LargeTopics, list_seeds, map_components};
use crate::tests::fixture::METRICS;

fn average_vectors(vectors: &[Vec<f32>]) -> Vec<f32> {
    let sum_axis = |axis: usize| vectors.iter().map(|vector| vector[axis]).sum::<f32>();
    Vec::from_iter((0..vectors[0].len()).map(|axis| sum_axis(axis) / vectors.len() as f32))
}

#[test]
fn small_distant_topics_are_found_after_a_shuffled_import_and_after_later_writes() {
    for seed in list_seeds(21) {
        let mut topics = DistantTopics::new(seed);
        let mut fixture = Fixture::build(Metric::Cosine, topics.sample_shuffled_import(60_000));
        for _ in 0..2 {
            for topic in 1..=DistantTopics::SIZES.len() {
                fixture.assert_recall(&topics.sample_topic(topic, 25), &[1, 10], Filter::None);
            }
            // The splits of the next rows redistribute the topics.
            fixture.write_vectors(&topics.sample_topic(0, 30_000));
        }
    }
}

#[test]
fn dot_queries_of_a_dense_subtopic_find_the_older_rows_around_it() {
    for seed in list_seeds(22) {
        let mut generator = Generator::new(64, seed);
        let topics = generator.sample_gaussian(40);
        let mut fixture =
            Fixture::build(Metric::Dot, generator.sample_around(&topics, 130_000, 0.7));
        let (shrunk_topics, mut query_sets) =
            (map_components(topics, |_, value| 0.9 * value), Vec::new());
        for center in generator.sample_around(&shrunk_topics, 8, 0.7) {
            let (first_row, centers) = (fixture.rows.0.len() as u64, [center]);
            fixture.write_vectors(&generator.sample_around(&centers, 1100, 0.3));
            let best =
                fixture.search_exact(&centers[0], 150, Filter::Unindexed(&|row| row >= first_row));
            fixture.remove_rows(best.iter().map(|neighbor| neighbor.row));
            query_sets.push(generator.sample_around(&centers, 40, 0.3));
        }
        for queries in &query_sets {
            fixture.assert_recall(queries, &[1, 10], Filter::None);
        }
    }
}

#[test]
fn translations_are_found_in_the_cells_of_other_languages() {
    const DIMENSION: usize = 128;
    let mut generator = Generator::new(DIMENSION, 31);
    let language_offsets = generator.sample_gaussian(4);
    let contents = map_components(generator.sample_gaussian(10_000), |axis, value| {
        4.4 * value * (axis as f32 + 1.0).powf(-0.3)
    });
    let mut vectors = Vec::new();
    for content in &contents {
        let translations = language_offsets.clone();
        vectors.extend(map_components(translations, |axis, value| {
            value + content[axis]
        }));
    }
    let queries = generator.sample_around(&vectors, 200, 0.2);
    Fixture::build(Metric::Cosine, vectors).assert_recall(&queries, &[3, 10], Filter::None);
}

#[test]
fn recall_holds_for_each_metric_k_and_kind_of_query() {
    for (metric, seed) in METRICS
        .into_iter()
        .flat_map(|metric| list_seeds(23).into_iter().map(move |seed| (metric, seed)))
    {
        let mut generator = Generator::with_cluster_count(96, seed, 300);
        let vectors = generator.sample_clustered(50_000);
        let fixture = Fixture::build(metric, vectors.clone());
        let ordinary = generator.sample_clustered(60);
        fixture.assert_recall(&ordinary, &[1, 10, 100, 1000], Filter::None);
        let means = |count| Vec::from_iter(vectors.chunks(count).take(60).map(average_vectors));
        let negated = map_components(ordinary, |_, value| -value);
        for queries in [means(2), means(8), negated, generator.sample_gaussian(60)] {
            fixture.assert_recall(&queries, &[10, 100], Filter::None);
        }
    }
}

#[test]
fn recall_holds_with_selective_and_correlated_filters_with_and_without_a_bitmap() {
    for seed in list_seeds(24) {
        let mut generator = Generator::with_cluster_count(64, seed, 300);
        let vectors = generator.sample_clustered(60_000);
        let fixture = Fixture::build(Metric::Euclidean, vectors.clone());
        // The first axis has the greatest variance, so the queries are far from the last two filters' rows.
        let queries = map_components(generator.sample_clustered(40), |axis, value| match axis {
            0 => -value.abs() - 1.0,
            _ => value,
        });
        let predicates: [&dyn Fn(u64) -> bool; 6] = [
            &|row| row % 2 == 0,
            &|row| row % 10 == 0,
            &|row| row % 1000 == 0,
            &|row| vectors[row as usize][0] < -2.0,
            &|row| vectors[row as usize][0] > 0.5,
            &|row| vectors[row as usize][0] > 2.5,
        ];
        for predicate in predicates {
            for filter in [Filter::Indexed(predicate), Filter::Unindexed(predicate)] {
                fixture.assert_recall(&queries, &[1, 10, 40], filter);
            }
        }
    }
}

#[test]
fn recall_holds_with_short_codes_and_with_sketches_of_a_third_of_the_dimensions() {
    for (dimension, row_count) in [(384, 20_000), (768, 15_000), (4096, 1500)] {
        let mut generator = Generator::with_cluster_count(dimension, list_seeds(25)[0], 100);
        let fixture = Fixture::build(Metric::Cosine, generator.sample_clustered(row_count));
        for queries in [
            generator.sample_clustered(25),
            generator.sample_gaussian(25),
        ] {
            fixture.assert_recall(&queries, &[10, 100], Filter::None);
            // Also for the second set, whose sketches exclude few rows, the codes exclude most.
            let cost = fixture.search(&queries[0], 10, Filter::None).cost;
            assert!(
                cost.original_count < row_count / 5,
                "dimension={dimension}: {cost:?}"
            );
        }
    }
}

#[test]
fn rows_that_are_dead_but_not_yet_removed_do_not_lower_the_recall() {
    let mut generator = Generator::with_cluster_count(64, list_seeds(26)[0], 300);
    let mut fixture = Fixture::build(Metric::Cosine, generator.sample_clustered(50_000));
    let centers = generator.sample_clustered(1);
    for neighbor in fixture.search_exact(&centers[0], 10_000, Filter::None) {
        fixture.rows.0[neighbor.row as usize] = None;
    }
    fixture.assert_recall(
        &generator.sample_around(&centers, 60, 0.05),
        &[1, 10],
        Filter::None,
    );
}

#[test]
fn first_rows_of_a_new_topic_leave_the_old_cells_that_they_entered() {
    for seed in list_seeds(27) {
        let mut generator = Generator::with_cluster_count(128, seed, 5000);
        let mut fixture = Fixture::build(Metric::Cosine, generator.sample_clustered(30_000));
        let center = generator.sample_clustered(1);
        // Maintenance is behind at first.
        let first_vectors = generator.sample_around(&center, 1000, 0.2);
        fixture.append_vectors(&first_vectors, Placement::Nearest);
        fixture.write_vectors(&generator.sample_around(&center, 8000, 0.2));
        let queries = generator.sample_around(&first_vectors, 100, 0.05);
        fixture.assert_recall(&queries, &[1, 10], Filter::None);
    }
}

#[test]
fn short_vectors_in_the_cells_of_other_topics_are_found() {
    for seed in list_seeds(28) {
        for (count, norm) in [(10, 0.0), (100, 0.1)] {
            let mut topics = LargeTopics::new(384, 1.5, seed);
            let short_vectors =
                map_components(topics.sample_vectors(count, 0.0), |_, value| norm * value);
            let fixture = Fixture::build(
                Metric::Euclidean,
                topics.sample_shuffled_import(30_000, short_vectors),
            );
            fixture.assert_recall(&topics.sample_vectors(24, 0.0), &[1, 10, 50], Filter::None);
        }
    }
}

#[test]
fn rows_of_a_rare_subject_are_found_in_the_cells_of_all_topics() {
    for seed in list_seeds(29) {
        for (metric, noise_scale, subject_size) in [
            (Metric::Cosine, 1.5, 100),
            (Metric::Cosine, 1.0, 10),
            (Metric::Dot, 1.5, 10),
        ] {
            let mut topics = LargeTopics::new(384, noise_scale, seed);
            let subject_vectors =
                topics.sample_vectors(LargeTopics::SUBJECT_COUNT * subject_size, 1.4);
            let fixture = Fixture::build(
                metric,
                topics.sample_shuffled_import(30_000, subject_vectors),
            );
            let queries = topics.sample_vectors(20, 1.4);
            fixture.assert_recall(&queries, &[1, subject_size], Filter::None);
            fixture.assert_recall(
                &queries,
                &[subject_size / 2],
                Filter::Indexed(&|row| row % 2 == 0),
            );
        }
    }
}

#[test]
fn recall_holds_if_the_norms_of_one_table_span_many_orders_of_magnitude() {
    for seed in list_seeds(32) {
        for (metric, dimension, exponents) in [
            (Metric::Euclidean, 32, -16.0..11.0),
            (Metric::Euclidean, 32, -4.0..4.0),
            (Metric::Euclidean, 384, -16.0..11.0),
            (Metric::Euclidean, 8, -30.0..30.0),
            (Metric::Dot, 32, -16.0..11.0),
        ] {
            let (mut generator, rng) = (
                Generator::new(dimension, seed),
                &mut SmallRng::seed_from_u64(seed),
            );
            let topics = generator.sample_gaussian(40);
            let mut vectors = generator.sample_around(&topics, 10_200, 0.8);
            for vector in &mut vectors {
                let factor = 10f32.powf(rng.random_range(exponents.clone()));
                vector.iter_mut().for_each(|value| *value *= factor);
            }
            let queries = vectors.split_off(10_000);
            Fixture::build(metric, vectors).assert_recall(&queries, &[1, 10], Filter::None);
        }
    }
}

/// Returns unit vectors with topics and a decaying spectrum in a random subspace, and isotropic noise.
fn sample_embeddings(dimension: usize, count: usize, seed: u64) -> Vec<Vec<f32>> {
    const LATENT_DIMENSION: usize = 96;
    let mut generator = Generator::new(dimension, seed);
    let basis = generator.sample_gaussian(LATENT_DIMENSION);
    let mut latent_generator = Generator::with_cluster_count(LATENT_DIMENSION, seed + 1, 100);
    let mut vectors = generator.sample_gaussian(count);
    for (vector, latent) in vectors
        .iter_mut()
        .zip(latent_generator.sample_clustered(count))
    {
        for (direction, weight) in basis.iter().zip(latent) {
            (vector.iter_mut().zip(direction)).for_each(|(value, term)| *value += weight * term);
        }
        normalize_vector(vector);
    }
    vectors
}

#[test]
fn recall_holds_for_concatenated_embeddings_and_queries_of_one_part() {
    const ROW_COUNT: usize = 6000;
    for seed in list_seeds(33) {
        for [first_dimension, second_dimension] in [
            [512, 256],
            [768, 128],
            [1024, 768],
            [1536, 384],
            [2048, 1024],
            [3072, 768],
            [3840, 128],
        ] {
            let mut vectors = sample_embeddings(first_dimension, ROW_COUNT + 40, seed);
            let second_parts = sample_embeddings(second_dimension, vectors.len(), seed + 2);
            (vectors.iter_mut().zip(second_parts)).for_each(|(vector, part)| vector.extend(part));
            let queries = vectors.split_off(ROW_COUNT);
            let partial_queries = map_components(queries.clone(), |axis, value| {
                f32::from(axis >= first_dimension) * value
            });
            let fixture = Fixture::build(Metric::Cosine, vectors);
            for queries in [queries, partial_queries] {
                fixture.assert_recall(&queries, &[1, 10, 100], Filter::None);
            }
        }
    }
}

#[test]
fn recall_holds_in_each_small_table_for_queries_that_resemble_each_other() {
    for seed in list_seeds(34) {
        for (metric, dimension) in [(Metric::Dot, 768), (Metric::Cosine, 128)] {
            let mut generator = Generator::new(dimension, seed);
            for _ in 0..1000 {
                let fixture = Fixture::build(metric, generator.sample_gaussian(150));
                let centers = generator.sample_gaussian(1);
                let queries = generator.sample_around(&centers, 10, 0.1);
                fixture.assert_recall(&queries, &[5], Filter::None);
            }
        }
    }
}
