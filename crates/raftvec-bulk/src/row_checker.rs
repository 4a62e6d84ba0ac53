//! Finds the rows that the cluster would refuse, before any is stored.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_api::{
    CollectionSpec, Describe, GenerationStatus, Item, SparseVector, Vector, check_payload_keys,
};
use raftvec_client::Session;
use rayon::prelude::*;

use crate::CONCURRENT_READ_COUNT;
use crate::row::Row;

pub(crate) struct RowChecker<'a> {
    session: &'a Session,
    spec: &'a CollectionSpec,
    is_backfill: bool,
    generations_by_tenant: HashMap<String, Vec<GenerationStatus>>,
}

impl<'a> RowChecker<'a> {
    pub fn new(session: &'a Session, spec: &'a CollectionSpec, is_backfill: bool) -> Self {
        Self {
            session,
            spec,
            is_backfill,
            generations_by_tenant: HashMap::new(),
        }
    }

    /// Fails with the position of a bad row, if there is one.
    pub async fn check_rows(&mut self, rows: &[Row]) -> Result<()> {
        let mut first_positions = BTreeMap::new();
        for row in rows {
            if !self.generations_by_tenant.contains_key(&row.tenant) {
                first_positions.entry(&row.tenant).or_insert(row.position);
            }
        }
        let descriptions: Vec<_> = stream::iter(first_positions)
            .map(async |(tenant, position)| {
                let generations = self.describe_tenant(tenant).await.context(position)?;
                anyhow::Ok((tenant.clone(), generations))
            })
            .buffered(CONCURRENT_READ_COUNT)
            .try_collect()
            .await?;
        self.generations_by_tenant.extend(descriptions);
        rows.par_iter()
            .find_map_first(|row| self.check_file_row(row).context(row.position).err())
            .map_or(Ok(()), Err)
    }

    /// Like [`Self::check_rows`], for rows of one tenant that come from no file.
    pub async fn check_items(&mut self, tenant: &str, rows: &[Row]) -> Result<()> {
        if !self.generations_by_tenant.contains_key(tenant) {
            let generations = self.describe_tenant(tenant).await?;
            self.generations_by_tenant
                .insert(tenant.to_owned(), generations);
        }
        rows.iter().try_for_each(|row| {
            let describe_row = || format!("id {}", row.item.id.clone().unwrap_or_default());
            self.check_row(row).with_context(describe_row)
        })
    }

    async fn describe_tenant(&self, tenant: &str) -> Result<Vec<GenerationStatus>> {
        ensure!(
            !(self.spec.multi_tenant && tenant.is_empty()),
            "field tenant is missing, and the collection has tenants; add it or pass --tenant"
        );
        let session = self.session.with_tenant(tenant);
        Ok(session.describe(Describe::default()).await?.generations)
    }

    /// A file's payloads are new, so they must not have the keys that stored ones may have.
    fn check_file_row(&self, row: &Row) -> Result<()> {
        if !self.is_backfill
            && let Err(error) = check_payload_keys(&row.item.payload)
        {
            bail!(error.message);
        }
        self.check_row(row)
    }

    fn check_row(&self, Row { tenant, item, .. }: &Row) -> Result<()> {
        let generations = &self.generations_by_tenant[tenant];
        for vector in &item.vectors {
            check_vector(vector, generations)?;
        }
        for SparseVector { field, .. } in &item.sparse_vectors {
            if let Err(error) = self.spec.find_sparse_field(field) {
                bail!(error.message);
            }
            ensure!(
                !self.is_backfill,
                "field vector has the sparse vector {field:?}, but --backfill stores only dense ones"
            );
        }
        if let Err(error) = item.validate() {
            bail!(error.message);
        }
        if self.is_backfill {
            ensure!(
                item.version != 0,
                "field version is missing, and --backfill needs it"
            );
            ensure!(!item.vectors.is_empty(), "field vector is missing");
            let mut vectors = item.vectors.chunks(1);
            return vectors.try_for_each(|vector| check_alias_active(vector, generations));
        }
        check_active_generations(item, generations)?;
        check_alias_active(&item.vectors, generations)
    }
}

fn check_alias_active(vectors: &[Vector], generations: &[GenerationStatus]) -> Result<()> {
    for status in generations.iter().filter(|status| status.has_unnamed_alias) {
        if let Some(spec) = &status.spec {
            spec.check_alias_active(vectors, status.active)?;
        }
    }
    Ok(())
}

fn check_vector(vector: &Vector, generations: &[GenerationStatus]) -> Result<()> {
    let name = &vector.generation;
    let status = generations.iter().find(|status| status.has_name(name));
    let Some(spec) = status.and_then(|status| status.spec.as_ref()) else {
        let specs = generations.iter().flat_map(|status| &status.spec);
        let names: Vec<_> = specs.map(|spec| &spec.name).collect();
        ensure!(
            !name.is_empty(),
            "the vector names no generation; pass --generation with one of {names:?}"
        );
        bail!("generation {name:?} does not exist; the collection has {names:?}");
    };
    spec.check_model(vector)?;
    ensure!(
        vector.dimension() == spec.dimension as usize,
        "field vector has {} values, but generation {name:?} has dimension {}",
        vector.dimension(),
        spec.dimension
    );
    Ok(spec.check_value_range(vector)?)
}

fn check_active_generations(item: &Item, generations: &[GenerationStatus]) -> Result<()> {
    for status in generations {
        let name = status.spec.as_ref().map_or("", |spec| &spec.name);
        let vectors = item.vectors.iter();
        let vector_count = vectors
            .filter(|vector| status.has_name(&vector.generation))
            .count();
        ensure!(
            vector_count <= 1,
            "field vector has both generation {name:?} and its unnamed alias"
        );
        ensure!(
            !status.active || vector_count == 1,
            "field vector lacks the active generation {name:?}"
        );
    }
    Ok(())
}
