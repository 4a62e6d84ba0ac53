//! Converts a plan to a query, some of whose vectors must first be read from items.

use std::num::NonZeroU32;

use futures::future::try_join_all;
use raftvec_api::{Error, Item, ItemId, Projection, Query, Result};
use raftvec_client::reserve_read_copies;

use crate::hit_source::HitSource;
use crate::plan::{DEFAULT_LIMIT, Prefetch, Scoring};

/// The vector of a part of a query, as a reference to an item.
pub struct StoredVector {
    /// The index of the prefetch at each depth that leads to the part.
    path: Vec<usize>,
    id: ItemId,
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
        Scoring::Item {
            id,
            generation,
            model,
        } => stored_vectors.push(StoredVector {
            path: path.to_vec(),
            id,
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
    /// Gives the query of `source` this vector, and excludes its item from the hits.
    pub async fn load_into(&self, source: &mut HitSource) -> Result<()> {
        let (tenant_index, item) = self.find_item(source).await?;
        if let Some(query) = &mut source.query {
            let part = self
                .path
                .iter()
                .fold(query, |part, &index| &mut part.prefetch[index]);
            part.vector =
                (item.find_vector(&self.name)).map(|vector| vector.clone().with_model(&self.model));
            part.sparse_vector = item.find_sparse_vector(&self.name).cloned().map(Box::new);
        }
        source.excluded_ids.push((tenant_index, self.id.clone()));
        Ok(())
    }

    async fn find_item(&self, source: &HitSource) -> Result<(usize, Item)> {
        let Self { id, name, .. } = self;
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
