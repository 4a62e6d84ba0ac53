//! Invalid arguments, and the limits.

use raftvec_sparse::{
    AllRows, Bm25Embedder, Bm25Options, InputError, Language, MAX_TERM_COUNT, MAX_TEXT_BYTES,
    MAX_VALUE_MAGNITUDE, SparseIndex, SparseVector, TermStatistics,
};

#[track_caller]
fn assert_refused<T>(result: Result<T, InputError>, expected_prefix: &str) {
    let message = result.err().expect("the input was accepted").to_string();
    assert!(message.starts_with(expected_prefix), "{message}");
}

#[test]
fn invalid_vector_is_refused_with_its_field_and_value() {
    let cases = [
        (
            vec![1, 2],
            vec![1.0],
            "values has 1 elements, but indices has 2",
        ),
        (vec![1, 5, 5], vec![1.0; 3], "indices[2] is 5,"),
        (vec![1, 2], vec![1.0, f32::NAN], "values[1] is NaN,"),
        (vec![1], vec![f32::NEG_INFINITY], "values[0] is -inf,"),
        (vec![1], vec![2e15], "values[0] is 2e15,"),
        (
            (0..65_537).collect(),
            vec![1.0; 65_537],
            "indices has 65537 elements,",
        ),
    ];
    for (indices, values, expected_prefix) in cases {
        assert_refused(
            SparseVector::from_unsorted(&indices, &values),
            expected_prefix,
        );
        assert_refused(SparseVector::new(indices, values), expected_prefix);
    }
}

#[test]
fn unsorted_indices_are_refused_or_sorted_on_request() {
    assert_refused(
        SparseVector::new(vec![9, 3], vec![1.0, 2.0]),
        "indices[1] is 3,",
    );
    assert_eq!(
        SparseVector::from_unsorted(&[9, 3], &[1.0, 2.0]),
        SparseVector::new(vec![3, 9], vec![2.0, 1.0])
    );
    assert_refused(
        SparseVector::from_unsorted(&[9, 3, 9], &[1.0; 3]),
        "indices[2] is 9, which repeats indices[0]",
    );
}

#[test]
fn largest_vector_has_a_finite_score() {
    let indices = (0..MAX_TERM_COUNT as u32).collect();
    let vector = SparseVector::new(indices, vec![MAX_VALUE_MAGNITUDE; MAX_TERM_COUNT]).unwrap();
    let mut index = SparseIndex::default();
    index.insert_rows(u32::MAX, &[(u64::MAX, &vector)]).unwrap();
    let statistics = TermStatistics {
        row_count: u64::MAX,
        document_frequencies: vec![0; MAX_TERM_COUNT],
    };
    let query = statistics.apply_idf(&vector).unwrap();
    assert!(
        index.search(u32::MAX, &query, 1, &AllRows).unwrap()[0]
            .score
            .is_finite()
    );
}

#[test]
fn batch_with_a_descending_row_stores_nothing() {
    let vector = &SparseVector::new(vec![1], vec![1.0]).unwrap();
    let mut index = SparseIndex::default();
    index.insert_rows(0, &[(5, vector)]).unwrap();
    let usage = index.get_usage();
    assert_refused(
        index.insert_rows(0, &[(5, vector)]),
        "rows[0] has number 5,",
    );
    assert_refused(
        index.insert_rows(0, &[(7, vector), (6, vector)]),
        "rows[1] has number 6,",
    );
    assert_eq!(index.get_usage(), usage);
}

#[test]
fn inconsistent_statistics_are_refused() {
    let query = SparseVector::new(vec![1], vec![1.0]).unwrap();
    let mut sum = SparseIndex::default().count_terms(0, &query);
    for (document_frequencies, expected_prefix) in [
        (vec![1, 1], "document_frequencies has 2 elements,"),
        (vec![4], "document_frequencies[0] is 4,"),
    ] {
        let statistics = TermStatistics {
            row_count: 3,
            document_frequencies,
        };
        assert_refused(statistics.apply_idf(&query), expected_prefix);
        assert_refused(sum.add_shard(&statistics), expected_prefix);
    }
    assert_eq!(sum.row_count, 0);
}

#[test]
fn invalid_options_are_refused() {
    let create_embedder = |edit: fn(&mut Bm25Options)| {
        let mut options = Bm25Options::default();
        edit(&mut options);
        Bm25Embedder::new(options)
    };
    assert_refused(create_embedder(|options| options.k = f64::NAN), "k is NaN,");
    assert_refused(create_embedder(|options| options.b = 1.5), "b is 1.5,");
    assert_refused(
        create_embedder(|options| options.avg_len = 0.0),
        "avg_len is 0.0,",
    );
    assert_refused(
        create_embedder(|options| options.tokenizer.version = 2),
        "version is 2,",
    );
    let reverse_lengths = |options: &mut Bm25Options| {
        (
            options.tokenizer.min_token_len,
            options.tokenizer.max_token_len,
        ) = (5, 4);
    };
    assert_refused(create_embedder(reverse_lengths), "min_token_len is 5,");
    assert_refused("klingon".parse::<Language>(), "language is \"klingon\",");
}

#[test]
fn text_past_a_limit_is_refused() {
    let embedder = Bm25Embedder::new(Bm25Options::default()).unwrap();
    assert_eq!(
        embedder
            .embed_document(&"y".repeat(MAX_TEXT_BYTES))
            .unwrap()
            .len(),
        1
    );
    assert_refused(
        embedder.embed_document(&"y".repeat(MAX_TEXT_BYTES + 1)),
        "text has 1048577 bytes,",
    );
    let numbers: String = (0..70_000).map(|number| format!("{number} ")).collect();
    let error = embedder.embed_query(&numbers).unwrap_err();
    assert!(
        error.field == "text" && error.reason.contains("distinct terms"),
        "{error}"
    );
}
