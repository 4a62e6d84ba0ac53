//! Converts a plan to a query, some of whose vectors must first be read from items.

use std::collections::{BTreeSet, HashMap};
use std::num::NonZeroU32;

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use raftvec_api::{
    Comparison, Describe, Error, Filter, GenerationSpec, Item, ItemId, Projection, Query, Result,
    SparseVector, Vector,
};
use raftvec_client::{RetainedMemory, Session, reserve_read_copies};

use crate::hit_source::{CONCURRENT_TENANT_COUNT, HitSource};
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
    /// Returns whether one of the examples is an item.
    pub fn has_item(&self) -> bool {
        self.iter_ids().next().is_some()
    }

    /// Returns whether it reads items through a [`Lookup`].
    pub fn has_lookup(&self) -> bool {
        self.examples.lookup.is_some() && self.has_item()
    }

    fn iter_examples(&self) -> impl Iterator<Item = &Example> {
        let examples = &self.examples;
        (examples.positive.iter().chain(&examples.negative)).chain(&examples.target)
    }

    fn iter_ids(&self) -> impl Iterator<Item = &ItemId> {
        self.iter_examples().filter_map(|example| match example {
            Example::Item(id) => Some(id),
            Example::Vector(_) => None,
        })
    }

    /// Gives the query of `source` this vector, and excludes its items from the hits.
    pub async fn load_into(&self, source: &mut HitSource) -> Result<()> {
        let Examples {
            mode,
            positive,
            negative,
            generation,
            model,
            ..
        } = &*self.examples;
        let (mut vectors, mut sparse_vector) = (Vec::new(), None);
        if let Some(lookup) = self.examples.lookup.as_ref().filter(|_| self.has_item()) {
            check_lookup_generation(lookup, source, generation).await?;
        }
        let items = self.read_items(source).await?;
        for example in self.iter_examples() {
            match example {
                Example::Vector(vector) => vectors.push(vector.clone()),
                Example::Item(id) => {
                    let (tenant_index, item) = items.get(id).ok_or_else(|| {
                        Error::not_found(format!(
                            "query: no item with id {id} has a vector of generation {:?}",
                            self.get_lookup_name()
                        ))
                    })?;
                    let tenant_index = self.find_searched_tenant(source, *tenant_index)?;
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
        if self.has_item() {
            let byte_count = vector.as_ref().map_or(0, Message::encoded_len)
                + comparison.as_ref().map_or(0, Message::encoded_len)
                + sparse_vector.as_ref().map_or(0, Message::encoded_len);
            source.context.retain_bytes(byte_count)?;
        }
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

    /// Returns the examples' items that have the vector, each with the index of its tenant.
    async fn read_items(&self, source: &HitSource) -> Result<HashMap<ItemId, (usize, Item)>> {
        let (name, lookup) = (self.get_lookup_name(), self.examples.lookup.as_ref());
        let ids = Vec::from_iter(BTreeSet::from_iter(self.iter_ids().cloned()));
        let mut items = HashMap::new();
        if ids.is_empty() {
            return Ok(items);
        }
        let projection = Projection {
            generations: vec![name.to_owned()],
            ..Projection::new(false, true)
        };
        let sessions = lookup.map_or(&source.tenants[..], |lookup| {
            std::slice::from_ref(&lookup.session)
        });
        let concurrent_count = sessions.len().min(CONCURRENT_TENANT_COUNT);
        let filter = Filter::has_id(ids.iter().cloned());
        let _reservation =
            reserve_read_copies(Some(&filter), Some(&projection), None, concurrent_count)?;
        let read_tenant = async |tenant_index: usize| {
            let session = source.context.bind_session(&sessions[tenant_index])?;
            let page = session.get(ids.clone(), projection.clone()).await?;
            let page_bytes = page.iter().map(Item::estimate_memory_bytes).sum();
            let page_memory = RetainedMemory::reserve_bytes(page_bytes)?;
            Ok::<_, Error>((tenant_index, page, page_memory))
        };
        let mut pages = stream::iter(0..sessions.len())
            .map(read_tenant)
            .buffered(concurrent_count);
        let mut reservations = Vec::new();
        while let Some((tenant_index, mut page, page_memory)) = pages.try_next().await? {
            reservations.push(page_memory);
            page.retain(|item| {
                item.find_vector(name).is_some() || item.find_sparse_vector(name).is_some()
            });
            for item in page {
                let id = item.id.clone().unwrap_or_default();
                if let Some((other_index, _)) = items.insert(id.clone(), (tenant_index, item)) {
                    let [first, second] =
                        [other_index, tenant_index].map(|index| sessions[index].get_tenant());
                    return Err(Error::invalid_argument(format!(
                        "query: id {id} exists in tenants {first:?} and {second:?}; send its vector instead"
                    )));
                }
            }
        }
        Ok(items)
    }

    /// Returns the index in `source` of a tenant of [`Self::read_items`], if the query searches that.
    fn find_searched_tenant(
        &self,
        source: &HitSource,
        tenant_index: usize,
    ) -> Result<Option<usize>> {
        let Some(lookup) = &self.examples.lookup else {
            return Ok(Some(tenant_index));
        };
        let mut names = source.tenants.iter().map(Session::get_tenant);
        let index = names.position(|name| name == lookup.session.get_tenant());
        Ok(is_searched_collection(lookup, source)?
            .then_some(index)
            .flatten())
    }
}

/// Either may name its collection by an alias. Both must have had a response.
fn is_searched_collection(lookup: &Lookup, source: &HitSource) -> Result<bool> {
    let lookup_session = source.context.bind_schema_session(&lookup.session)?;
    Ok(
        lookup_session.find_collection_uuid()
            == source.get_schema_session()?.find_collection_uuid(),
    )
}

/// Fails if the vectors of `lookup` may be of another model than those of `generation`. The
/// generations of one collection are, unless they record the same one.
async fn check_lookup_generation(
    lookup: &Lookup,
    source: &HitSource,
    generation: &str,
) -> Result<()> {
    let lookup_session = source.context.bind_schema_session(&lookup.session)?;
    let session = source.get_schema_session()?;
    let specs = try_join(
        fetch_generation(&lookup_session, &lookup.generation),
        fetch_generation(&session, generation),
    );
    let (Some(lookup_spec), Some(spec)) = specs.await? else {
        return Ok(());
    };
    let (lookup_name, lookup_model, model) = (&lookup.generation, &lookup_spec.model, &spec.model);
    let has_models = !lookup_model.is_empty() && !model.is_empty();
    if has_models && lookup_model != model {
        return Err(Error::invalid_argument(format!(
            "query: lookup_from reads generation {lookup_name:?} of model {lookup_model:?}, but generation {generation:?} has model {model:?}"
        )));
    }
    let is_same_generation = lookup_name == generation || lookup_spec.name == spec.name;
    if !has_models && !is_same_generation && is_searched_collection(lookup, source)? {
        return Err(Error::invalid_argument(format!(
            "query: lookup_from reads generation {lookup_name:?}, but the query searches generation {generation:?} of the same collection; both must record the same model"
        )));
    }
    Ok(())
}

/// Returns `None` if `name` is no generation.
async fn fetch_generation(session: &Session, name: &str) -> Result<Option<GenerationSpec>> {
    let generations = session.describe(Describe::default()).await?.generations;
    let status = (generations.into_iter()).find(|status| status.has_name(name));
    Ok(status.and_then(|status| status.spec))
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
