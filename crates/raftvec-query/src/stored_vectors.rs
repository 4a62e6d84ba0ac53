//! Converts a plan to a query, some of whose vectors must first be read from items.

use std::num::NonZeroU32;

use futures::future::{try_join, try_join_all};
use raftvec_api::{
    Comparison, Describe, Error, Item, ItemId, Projection, Query, Result, SparseVector, Vector,
};
use raftvec_client::{Session, reserve_read_copies};

use crate::hit_source::HitSource;
use crate::plan::{DEFAULT_LIMIT, Example, Examples, Lookup, Prefetch, Scoring};

/// The vector of a part of a query, as examples that may refer to items.
pub struct StoredVector {
    /// The index of the prefetch at each depth that leads to the part.
    path: Vec<usize>,
    examples: Box<Examples>,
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
        Scoring::Examples(examples) => stored_vectors.push(StoredVector {
            path: path.to_vec(),
            examples,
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
        let Examples {
            mode,
            target,
            positive,
            negative,
            generation,
            model,
            ..
        } = &*self.examples;
        let (mut vectors, mut sparse_vector) = (Vec::new(), None);
        let examples = positive.iter().chain(negative).chain(target);
        if let Some(lookup) = &self.examples.lookup
            && (examples.clone()).any(|example| matches!(example, Example::Item(_)))
        {
            check_lookup_model(lookup, &source.get_session(0)?, generation).await?;
        }
        for example in examples {
            match example {
                Example::Vector(vector) => vectors.push(vector.clone()),
                Example::Item(id) => {
                    let (tenant_index, item) = self.find_item(source, id).await?;
                    (source.excluded_ids).extend(tenant_index.map(|index| (index, id.clone())));
                    vectors.extend(item.find_vector(self.get_lookup_name()).cloned());
                    sparse_vector =
                        sparse_vector.or(item.find_sparse_vector(self.get_lookup_name()).cloned());
                }
            }
        }
        for vector in &mut vectors {
            (vector.generation, vector.model) = (generation.clone(), model.clone());
        }
        let (mut comparison, positive_count) = (None, positive.len());
        let vector = match (mode, positive_count, negative.len()) {
            (None, 0, _) => {
                return Err(Error::invalid_argument(
                    "query: recommend needs a positive example",
                ));
            }
            (None, 1, 0) => vectors.pop(),
            _ if sparse_vector.is_some() => {
                return Err(Error::invalid_argument(format!(
                    "query: recommend, discover and context do not support the sparse field {generation:?}"
                )));
            }
            (None, ..) => Some(
                Vector::new(generation, &combine_examples(&vectors, positive_count)?)
                    .with_model(model),
            ),
            (&Some(mode), _, negative_count) => {
                let vector = (vectors.last().cloned())
                    .ok_or_else(|| Error::invalid_argument("query: there is no example"))?;
                vectors.truncate(positive_count + negative_count);
                let negative = vectors.split_off(positive_count);
                comparison = Some(Box::new(Comparison {
                    mode: mode.into(),
                    positive: vectors,
                    negative,
                }));
                source.is_exact = true;
                Some(vector)
            }
        };
        if let Some(query) = &mut source.query {
            let part = (self.path.iter()).fold(query, |part, &index| &mut part.prefetch[index]);
            (part.vector, part.comparison) = (vector, comparison);
            part.sparse_vector = sparse_vector.map(|vector| {
                Box::new(SparseVector {
                    field: generation.clone(),
                    ..vector
                })
            });
        }
        Ok(())
    }

    fn get_lookup_name(&self) -> &str {
        let lookup = self.examples.lookup.as_ref();
        lookup.map_or(&self.examples.generation, |lookup| &lookup.generation)
    }

    /// Also returns the index of the item's tenant, if the query searches that.
    async fn find_item(&self, source: &HitSource, id: &ItemId) -> Result<(Option<usize>, Item)> {
        let (name, lookup) = (self.get_lookup_name(), self.examples.lookup.as_ref());
        let projection = Projection {
            generations: vec![name.to_owned()],
            ..Projection::new(false, true)
        };
        let _reservation =
            reserve_read_copies(None, Some(&projection), None, source.tenants.len())?;
        let tenant_count = lookup.map_or(source.tenants.len(), |_| 1);
        let reads = (0..tenant_count).map(async |tenant_index| {
            let mut session = source.get_session(tenant_index)?;
            if let Some(lookup) = lookup {
                session = lookup.session.with_timeout(session.get_read_timeout());
            }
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
        let tenant_index = lookup.map_or(Some(tenant_index), |lookup| {
            // Either may name its collection by an alias.
            source.tenants.iter().position(|session| {
                session.get_tenant() == lookup.session.get_tenant()
                    && session.find_collection_uuid() == lookup.session.find_collection_uuid()
            })
        });
        Ok((tenant_index, item))
    }
}

/// Fails if the generation of `lookup` and `generation` of `session` record different models.
async fn check_lookup_model(lookup: &Lookup, session: &Session, generation: &str) -> Result<()> {
    let lookup_session = lookup.session.with_timeout(session.get_read_timeout());
    let models = try_join(
        fetch_model(&lookup_session, &lookup.generation),
        fetch_model(session, generation),
    );
    match models.await? {
        (Some(lookup_model), Some(model)) if lookup_model != model => {
            Err(Error::invalid_argument(format!(
                "query: lookup_from reads generation {:?} of model {lookup_model:?}, but generation {generation:?} has model {model:?}",
                lookup.generation
            )))
        }
        _ => Ok(()),
    }
}

/// Returns `None` if `generation` does not exist or records no model.
async fn fetch_model(session: &Session, generation: &str) -> Result<Option<String>> {
    let generations = session.describe(Describe::default()).await?.generations;
    let status = (generations.into_iter()).find(|status| status.has_name(generation));
    let model = status.and_then(|status| Some(status.spec?.model));
    Ok(model.filter(|model| !model.is_empty()))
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
