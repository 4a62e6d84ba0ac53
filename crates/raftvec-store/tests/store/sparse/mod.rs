//! Sparse vectors and their queries, compared with brute force.

mod files;
mod random_writes;
mod retained_views;
mod writes;

use crate::support::*;

const TEXT_FIELD: &str = "text";
/// It has no modifier, and negative values.
const RAW_FIELD: &str = "raw";
const TERM_COUNT: u32 = 40;

fn create_sparse_config() -> ShardConfig {
    let mut config = create_config(&["a"]);
    let fields = [
        (TEXT_FIELD, SparseModifier::Idf),
        (RAW_FIELD, SparseModifier::None),
    ];
    config.spec.sparse_fields = Vec::from_iter(fields.map(|(name, modifier)| SparseFieldSpec {
        name: name.into(),
        modifier: modifier.into(),
        tokenizer_version: 0,
    }));
    config
}

fn create_replica(item_count: u64) -> Replica {
    let mut replica = Replica::from_config(create_sparse_config());
    replica.write(upsert_sparse_ids(0..item_count));
    replica
}

fn create_terms(field: &str, terms: impl IntoIterator<Item = (u32, f32)>) -> SparseVector {
    let (indices, values) = terms.into_iter().unzip();
    SparseVector::new(field, indices, values)
}

/// Low terms are frequent, and there are few distinct values, so that many scores are equal.
fn draw_terms(field: &str, random: &mut Random) -> SparseVector {
    let min_value = if field == RAW_FIELD { -2 } else { 1 };
    let indices = Vec::from_iter((0..TERM_COUNT).filter(|term| random.random_ratio(1, 2 + term)));
    let values = Vec::from_iter(
        indices
            .iter()
            .map(|_| random.random_range(min_value..4) as f32),
    );
    SparseVector::new(field, indices, values)
}

fn create_sparse_item(id: impl Into<ItemId>, seed: u64) -> Item {
    let mut random = Random::seed_from_u64(seed);
    let vectors = [TEXT_FIELD, RAW_FIELD].map(|field| draw_terms(field, &mut random));
    Item {
        sparse_vectors: Vec::from_iter(
            vectors
                .into_iter()
                .filter(|vector| !vector.indices.is_empty()),
        ),
        ..create_item(id, seed, &["a"])
    }
}

fn upsert_sparse_ids(ids: std::ops::Range<u64>) -> Write {
    upsert_items(ids.map(|id| create_sparse_item(id, id)))
}

fn update_vectors(
    items: impl IntoIterator<Item = (ItemId, Vec<Vector>, Vec<SparseVector>)>,
) -> Write {
    let items = items
        .into_iter()
        .map(|(id, vectors, sparse_vectors)| ItemVectors {
            id: Some(id),
            vectors,
            sparse_vectors,
        });
    Write::UpdateVectors(UpdateVectors {
        items: items.collect(),
        ..UpdateVectors::default()
    })
}

fn create_sparse_query(vector: SparseVector, k: u32) -> Query {
    Query {
        sparse_vector: Some(vector.into()),
        k,
        ..Query::default()
    }
}

fn run_query(reader: &Reader, query: Query) -> QueryResult {
    match reader.read(Read::Query(query)).unwrap().result {
        Some(ReadResult::Query(result)) => result,
        other => panic!("unexpected result {other:?}"),
    }
}

fn list_scores(result: &QueryResult) -> Vec<(ItemId, f32)> {
    let get_id = |hit: &Hit| hit.item.clone().unwrap().id.unwrap();
    Vec::from_iter(result.hits.iter().map(|hit| (get_id(hit), hit.score)))
}

fn count_terms(items: &[Item], query: &SparseVector) -> TermStatistics {
    let vectors = items
        .iter()
        .filter_map(|item| item.find_sparse_vector(&query.field));
    let count_items = |term| {
        vectors
            .clone()
            .filter(|vector| vector.indices.contains(term))
            .count() as u64
    };
    TermStatistics {
        item_count: vectors.clone().count() as u64,
        document_frequencies: query.indices.iter().map(count_items).collect(),
    }
}

/// Scores every item that has a term of `query`. `items` are all those of the tenant.
fn rank_items(items: &[Item], query: &SparseVector) -> Vec<(ItemId, f32)> {
    let documents = Vec::from_iter(items.iter().filter_map(|item| {
        let vector = item.find_sparse_vector(&query.field)?;
        Some((item.id.clone()?, (&vector.indices[..], &vector.values[..])))
    }));
    let has_idf = query.field == TEXT_FIELD;
    raftvec_synthetic::rank_sparse_vectors(&documents, (&query.indices, &query.values), has_idf)
}

/// Compares random queries with brute force over the items that a scroll returns.
#[track_caller]
fn check_queries(reader: &Reader, seed: u64) {
    let (items, mut random) = (reader.list_items(), Random::seed_from_u64(seed));
    let few_ids = items.iter().step_by(50).filter_map(|item| item.id.clone());
    let filters = [
        None,
        Some(Filter::match_any("group", [1])),
        Some(Filter::match_any("seed", [random.random_range(0..100_i64)])),
        Some(Filter::has_id(few_ids)),
        Some(!Filter::has_vector(RAW_FIELD)),
    ];
    for (filter, field) in filters
        .iter()
        .flat_map(|filter| [(filter, TEXT_FIELD), (filter, RAW_FIELD)])
    {
        let vector = draw_terms(field, &mut random);
        let matches = reader.scroll_pages(filter.clone(), 100_000).concat();
        let mut expected = rank_items(&items, &vector);
        expected.retain(|(id, _)| {
            matches
                .binary_search_by_key(&Some(id), |item| item.id.as_ref())
                .is_ok()
        });
        let statistics = (field == TEXT_FIELD).then(|| count_terms(&items, &vector).into());
        let mut query = Query {
            filter: filter.clone(),
            ..create_sparse_query(vector, random.random_range(1..30))
        };
        for expected_page in expected.chunks(query.k as usize).chain([&[][..]]).take(3) {
            let result = run_query(reader, query.clone());
            assert_eq!(list_scores(&result), expected_page, "{query:?}");
            assert_eq!(result.statistics, statistics, "{query:?}");
            query.search_after = expected_page.last().map(|(id, score)| {
                Box::new(QueryCursor {
                    id: Some(id.clone()),
                    score: *score,
                    ..QueryCursor::default()
                })
            });
        }
    }
}

/// Returns whether a step of the requested or current sweep was due.
fn apply_purge_step(replica: &mut Replica) -> bool {
    let command = (replica.shard).plan_purge_step(0, std::time::Duration::ZERO, || u64::MAX);
    command.is_some_and(|command| replica.apply_command(encode_command(command)).is_ok())
}

fn schedule_purge(replica: &mut Replica) {
    if let Some(command) = replica.shard.plan_purge_schedule(0) {
        replica.apply_command(encode_command(command)).unwrap();
    }
}
