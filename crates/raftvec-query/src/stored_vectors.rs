//! Converts a plan to a query, some of whose vectors must first be read from items.

use std::num::NonZeroU32;

use futures::future::try_join_all;
use raftvec_api::{Error, Item, ItemId, Projection, Query, Result, Vector};
use raftvec_client::reserve_read_copies;

use crate::hit_source::HitSource;
use crate::plan::{DEFAULT_LIMIT, Example, Prefetch, Scoring};

/// The vector of a part of a query, as examples that may refer to items.
pub struct StoredVector {
    /// The index of the prefetch at each depth that leads to the part.
    path: Vec<usize>,
    positive: Vec<Example>,
    negative: Vec<Example>,
    name: String,
    model: String,
}

/// Returns the part at `path`, and adds its references and those of its prefetches to `stored_vectors`.
pub fn build_query(
    scoring: Scoring,
    prefetch: Vec<Prefetch>,
    path: &[usize],
    stored_vectors: &mut Vec<StoredVector>,
) -> Query {
    let mut query = Query::default();
    match scoring {
        Scoring::Vector(vector) => query.vector = Some(vector),
        Scoring::SparseVector(vector) => query.sparse_vector = Some(vector),
        Scoring::Ranking(ranking) => query.ranking = Some(ranking),
        Scoring::Examples {
            positive,
            negative,
            generation,
            model,
        } => stored_vectors.push(StoredVector {
            path: path.to_vec(),
            positive,
            negative,
            name: generation,
            model,
        }),
    }
    query.prefetch = Vec::from_iter(prefetch.into_iter().enumerate().map(|(index, part)| Query {
        k: part.limit.map_or(DEFAULT_LIMIT, NonZeroU32::get),
        filter: part.filter,
        exact: part.is_exact,
        score_threshold: part.score_threshold,
        ..build_query(
            part.scoring,
            part.prefetch,
            &[path, &[index]].concat(),
            stored_vectors,
        )
    }));
    query
}

impl StoredVector {
    /// Gives the query of `source` this vector, and excludes its items from the hits.
    pub async fn load_into(&self, source: &mut HitSource) -> Result<()> {
        let (mut vectors, mut sparse_vector) = (Vec::new(), None);
        for example in self.positive.iter().chain(&self.negative) {
            match example {
                Example::Vector(vector) => vectors.push(vector.clone()),
                Example::Item(id) => {
                    let (tenant_index, item) = self.find_item(source, id).await?;
                    source.excluded_ids.push((tenant_index, id.clone()));
                    vectors.extend(item.find_vector(&self.name).cloned());
                    sparse_vector = sparse_vector.or(item.find_sparse_vector(&self.name).cloned());
                }
            }
        }
        let vector = match (self.positive.len(), self.negative.len()) {
            (0, _) => {
                return Err(Error::invalid_argument(
                    "query: recommend needs a positive example",
                ));
            }
            (1, 0) => vectors.pop(),
            _ if sparse_vector.is_some() => {
                return Err(Error::invalid_argument(format!(
                    "query: recommend does not support the sparse field {:?}",
                    self.name
                )));
            }
            (positive_count, _) => Some(Vector::new(
                &self.name,
                &combine_examples(&vectors, positive_count)?,
            )),
        };
        if let Some(query) = &mut source.query {
            let part = (self.path.iter()).fold(query, |part, &index| &mut part.prefetch[index]);
            part.vector = vector.map(|vector| vector.with_model(&self.model));
            part.sparse_vector = sparse_vector.map(Box::new);
        }
        Ok(())
    }

    async fn find_item(&self, source: &HitSource, id: &ItemId) -> Result<(usize, Item)> {
        let name = &self.name;
        let projection = Projection {
            generations: vec![name.clone()],
            ..Projection::new(false, true)
        };
        let _reservation =
            reserve_read_copies(None, Some(&projection), None, source.tenants.len())?;
        let reads = (0..source.tenants.len()).map(async |tenant_index| {
            let session = source.get_session(tenant_index)?;
            let item = session
                .get(vec![id.clone()], projection.clone())
                .await?
                .pop();
            let item = item.filter(|item| {
                item.find_vector(name).is_some() || item.find_sparse_vector(name).is_some()
            });
            Ok::<_, Error>(item.map(|item| (tenant_index, item)))
        });
        let mut items = try_join_all(Vec::from_iter(reads))
            .await?
            .into_iter()
            .flatten();
        let (tenant_index, item) = items.next().ok_or_else(|| {
            Error::not_found(format!(
                "query: no item with id {id} has a vector of generation {name:?}"
            ))
        })?;
        if let Some((other_index, _)) = items.next() {
            let [first, second] =
                [tenant_index, other_index].map(|index| source.tenants[index].get_tenant());
            return Err(Error::invalid_argument(format!(
                "query: id {id} exists in tenants {first:?} and {second:?}; send its vector instead"
            )));
        }
        Ok((tenant_index, item))
    }
}

/// The first `positive_count` of `vectors` are the positive examples.
fn combine_examples(vectors: &[Vector], positive_count: usize) -> Result<Vec<f32>> {
    let negative_count = vectors.len() - positive_count;
    let mut sums = vec![0.0; vectors[0].dimension()];
    for (index, vector) in vectors.iter().enumerate() {
        if vector.dimension() != sums.len() {
            return Err(Error::invalid_argument(format!(
                "query: the examples have the dimensions {} and {}",
                sums.len(),
                vector.dimension()
            )));
        }
        let weight = match (index < positive_count, negative_count) {
            (true, 0) => 1.0 / positive_count as f64,
            (true, _) => 2.0 / positive_count as f64,
            (false, _) => -1.0 / negative_count as f64,
        };
        for (sum, value) in sums.iter_mut().zip(vector.iter_floats()) {
            *sum += weight * f64::from(value);
        }
    }
    Ok(sums.into_iter().map(|sum| sum as f32).collect())
}
