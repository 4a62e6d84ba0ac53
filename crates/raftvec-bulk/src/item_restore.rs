//! Copies selected items of one tenant from a restored collection into the live one.
//!
//! Nothing records whether a deletion or an edit was a mistake, so each kind of change has its own
//! option, and without one the collections are only compared.

use std::collections::{BTreeSet, HashMap};
use std::io::Write;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use raftvec_api::sharding::get_item_shard;
use raftvec_api::{
    CLUSTER_VERSION_5, CollectionSpec, Describe, GenerationStatus, Item, ItemId, Projection,
    Scroll, SparseVector, UpsertMode,
};
use raftvec_client::{Client, Session};
use tokio::sync::OnceCell;

use crate::batch::{WriteMode, write_rows};
use crate::export::read_tenant_pages;
use crate::item_selection::ItemSelection;
use crate::output_file::OutputFile;
use crate::row::{Position, Row, format_marked_row};
use crate::row_checker::RowChecker;
use crate::{CONCURRENT_READ_COUNT, REQUEST_TIMEOUT};

/// This many items fit in one response, even if each has the largest size.
const LOOKUP_ITEM_COUNT: usize = 32;
const PAGE_ITEM_COUNT: u32 = 2_048;
/// Tools such as jq keep integers below this exact.
const MARKER_ID_LIMIT: u64 = 1 << 53;

/// What [`restore_items`] compares and changes.
#[derive(Clone, Debug, clap::Args)]
pub struct ItemRestoreOptions {
    /// The collection that `raftvec restore --collection` created
    #[arg(long, value_name = "COLLECTION")]
    pub from: String,
    /// The tenant, if the collections have tenants
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    pub tenant: Option<String>,
    /// Insert the items that have been deleted since the backup
    #[arg(long)]
    pub undelete: bool,
    /// Replace the items that have been changed since the backup
    #[arg(long)]
    pub overwrite: bool,
    /// Write the deleted and changed items to a new JSON Lines file, for review and for --only
    #[arg(long, value_name = "FILE")]
    pub list: Option<PathBuf>,
    /// Consider only the ids in this JSON Lines file. A line with a "version" selects its item while
    /// the item has that version, and one with a "marker" until its id is written or deleted again
    #[arg(long, value_name = "FILE")]
    pub only: Option<PathBuf>,
}

/// The result of [`restore_items`]. It counts the items of the restored collection.
#[derive(Debug, Default)]
pub struct ItemRestoreReport {
    /// Items that the live collection has too, with the same payload and vectors.
    pub equal_count: u64,
    /// Items that the live collection lacked.
    pub deleted_count: u64,
    /// Items that had another payload or vector in the live collection.
    pub changed_count: u64,
    /// Differing items that `only` excluded. The other counts omit them.
    pub excluded_count: u64,
    /// Listed items that are absent, but were written or deleted after the list was made. They are
    /// skipped, and `deleted_count` includes them.
    pub deleted_again_count: u64,
    /// Deleted items that were inserted.
    pub undeleted_count: u64,
    /// Changed items that were replaced.
    pub overwritten_count: u64,
    /// Generations and sparse fields that the live collection lacks. Their vectors were neither compared nor stored.
    pub omitted_generations: BTreeSet<String>,
}

/// Compares a tenant of `collection` with its copy in `options.from`, and makes the changes that
/// `options` asks for. It never deletes an item. `progress` counts rows.
pub async fn restore_items(
    client: &Client,
    collection: &str,
    options: &ItemRestoreOptions,
    progress: &ProgressBar,
) -> Result<ItemRestoreReport> {
    let topology = client.refresh_topology().await?;
    let find_spec = |name: &str| {
        (topology
            .resolve_collection(name)
            .and_then(|known| known.spec.as_ref()))
        .with_context(|| format!("collection {name:?} does not exist"))
    };
    let (source_spec, target_spec) = (find_spec(&options.from)?, find_spec(collection)?);
    ensure!(
        source_spec.name != target_spec.name,
        "--from is {:?}, the collection to change; restore the backup under another name",
        options.from
    );
    let tenant = options.tenant.clone().unwrap_or_default();
    let [source, target] = [&source_spec.name, &target_spec.name].map(|name| {
        let client = client.without_payload_key_check();
        let session = client.open_session(name).with_timeout(REQUEST_TIMEOUT);
        session.with_tenant(&tenant)
    });
    let item_count = source.count(None).await?;
    ensure!(
        item_count > 0,
        "collection {:?} has no items of tenant {tenant:?}",
        options.from
    );
    progress.set_length(item_count);
    let generations = target.describe(Describe::default()).await?.generations;
    let source_generations = source.describe(Describe::default()).await?.generations;
    let selection = options.only.as_deref().map(|path| {
        ItemSelection::read(path, &tenant, options.undelete, options.overwrite)
            .with_context(|| format!("--only {path:?}"))
    });
    let restore = ItemRestore {
        source,
        generation_names: map_generation_names(&source_generations, &generations)?,
        target,
        source_spec,
        target_spec,
        selection: selection.transpose()?,
        new_marker_id: rand::random_range(1..MARKER_ID_LIMIT),
        marker_creation: OnceCell::new(),
        cluster_version: topology.get_cluster_version(),
        shard_count: (topology.resolve_collection(collection))
            .map_or(1, |known| known.shards.len() as u32),
        tenant,
        options,
        progress,
    };
    let list = options
        .list
        .as_deref()
        .map(OutputFile::create)
        .transpose()?;
    let report = restore.compare_items(list, false).await;
    let report = report.context("nothing was changed")?;
    if !options.undelete && !options.overwrite {
        return Ok(report);
    }
    let report = restore.compare_items(None, true).await;
    report.context("the restore of the items is unfinished; it is safe to repeat")
}

/// Returns the name in `target` of each generation of `source` that it has. The unnamed generation
/// may have been renamed in either. Fails if such a pair has two different models.
fn map_generation_names(
    source: &[GenerationStatus],
    target: &[GenerationStatus],
) -> Result<HashMap<String, String>> {
    let find_target = |name: &str| target.iter().find(|status| status.has_name(name));
    let unnamed_target = find_target("").filter(|status| !status.has_unnamed_alias);
    let pairs = source.iter().filter_map(|status| {
        let spec = status.spec.as_ref()?;
        let found =
            find_target(&spec.name).or(unnamed_target.filter(|_| status.has_unnamed_alias))?;
        Some((spec, found.spec.as_ref()?))
    });
    let names = pairs.map(|(source, target)| {
        ensure!(
            source.model.is_empty() || target.model.is_empty() || source.model == target.model,
            "generation {:?} has model {:?} in --from, but {:?} in the collection; nothing was changed",
            source.name, source.model, target.model
        );
        Ok((source.name.clone(), target.name.clone()))
    });
    names.collect()
}

struct ItemRestore<'a> {
    source: Session,
    target: Session,
    source_spec: &'a CollectionSpec,
    target_spec: &'a CollectionSpec,
    tenant: String,
    /// The result of [`map_generation_names`].
    generation_names: HashMap<String, String>,
    selection: Option<ItemSelection>,
    /// The marker of the deleted items in `options.list`.
    new_marker_id: u64,
    marker_creation: OnceCell<u64>,
    cluster_version: u32,
    /// Of the target.
    shard_count: u32,
    options: &'a ItemRestoreOptions,
    progress: &'a ProgressBar,
}

impl ItemRestore<'_> {
    /// Without `is_storing`, it only checks that the target would accept the items to store.
    async fn compare_items(
        &self,
        mut list: Option<OutputFile>,
        is_storing: bool,
    ) -> Result<ItemRestoreReport> {
        self.progress.reset();
        self.progress
            .set_message(if is_storing { "storing" } else { "comparing" });
        let scroll = Scroll {
            limit: PAGE_ITEM_COUNT,
            projection: Some(Projection::new(true, true)),
            ..Scroll::default()
        };
        let mut checker = RowChecker::new(&self.target, self.target_spec, false);
        let mut report = ItemRestoreReport::default();
        let mut pages = pin!(read_tenant_pages(self.source.clone(), scroll));
        while let Some(items) = pages.try_next().await? {
            self.progress.inc(items.len() as u64);
            let mut rows = self.select_differences(items, &mut report).await?;
            if let Some(list) = &mut list {
                self.list_rows(&rows, list).await?;
            }
            rows.retain(|row| {
                if is_deleted(row) {
                    self.options.undelete
                } else {
                    self.options.overwrite
                }
            });
            if !is_storing {
                checker.check_items(&self.tenant, &rows).await?;
                continue;
            }
            // The modes keep a concurrent insertion, edit or deletion.
            let (deleted, changed) = rows.into_iter().partition(is_deleted);
            self.undelete_rows(deleted, &mut report).await?;
            report.overwritten_count += self
                .store_rows(changed, UpsertMode::UpdateAtVersion)
                .await?;
        }
        list.map(OutputFile::finish).transpose()?;
        Ok(report)
    }

    /// Marks the ids of the deleted items among `rows`, and appends all of `rows` to `list`.
    async fn list_rows(&self, rows: &[Row], list: &mut OutputFile) -> Result<()> {
        for row in rows {
            let marker_id = if is_deleted(row) {
                self.new_marker_id
            } else {
                0
            };
            let item = Item {
                vectors: Vec::new(),
                sparse_vectors: Vec::new(),
                ..row.item.clone()
            };
            let line = format_marked_row(&self.tenant, &item, marker_id)?;
            list.writer.write_all(&line)?;
        }
        let deleted_rows = rows.iter().filter(|row| is_deleted(row));
        let ids = Vec::from_iter(deleted_rows.flat_map(|row| row.item.id.clone()));
        if ids.is_empty() || self.cluster_version < CLUSTER_VERSION_5 {
            return self.mark_ids(ids, UpsertMode::MarkAbsent).await.map(drop);
        }
        // A marker that a later page created again would lack the ids of the earlier ones.
        let create_marker =
            || self.mark_ids(list_covering_ids(self.shard_count), UpsertMode::MarkAbsent);
        self.marker_creation.get_or_try_init(create_marker).await?;
        self.mark_ids(ids, UpsertMode::ExtendMarker).await.map(drop)
    }

    async fn mark_ids(&self, ids: Vec<ItemId>, mode: UpsertMode) -> Result<u64> {
        let rows = ids.into_iter().map(|id| Row {
            position: Position::default(),
            tenant: self.tenant.clone(),
            marker_id: 0,
            item: Item {
                id: Some(id),
                version: self.new_marker_id,
                ..Item::default()
            },
        });
        self.store_rows(rows.collect(), mode).await
    }

    async fn undelete_rows(
        &self,
        mut rows: Vec<Row>,
        report: &mut ItemRestoreReport,
    ) -> Result<()> {
        let Some(marker_id) = self.selection.as_ref().and_then(|known| known.marker_id) else {
            report.undeleted_count += self.store_rows(rows, UpsertMode::InsertOnly).await?;
            return Ok(());
        };
        rows.iter_mut().for_each(|row| row.item.version = marker_id);
        let row_count = rows.len() as u64;
        let stored_count = self.store_rows(rows, UpsertMode::InsertMarked).await?;
        report.undeleted_count += stored_count;
        report.deleted_again_count += row_count - stored_count;
        Ok(())
    }

    /// Returns the selected `items` that differ, each with its version in the target or 0.
    async fn select_differences(
        &self,
        items: Vec<Item>,
        report: &mut ItemRestoreReport,
    ) -> Result<Vec<Row>> {
        let live_items = self.read_live_items(&items).await?;
        let mut rows = Vec::new();
        for mut item in items {
            let live_item = live_items.get(&item.id);
            item.version = live_item.map_or(0, |live_item| live_item.version);
            for mut vector in std::mem::take(&mut item.vectors) {
                if let Some(name) = self.generation_names.get(&vector.generation) {
                    vector.generation.clone_from(name);
                    item.vectors.push(vector);
                } else {
                    report.omitted_generations.insert(vector.generation);
                }
            }
            let is_omitted = |vector: &mut SparseVector| {
                self.target_spec
                    .get_sparse_field_index(&vector.field)
                    .is_none()
            };
            let omitted = item.sparse_vectors.extract_if(.., is_omitted);
            (report.omitted_generations).extend(omitted.map(|vector| vector.field));
            let selection = self.selection.as_ref();
            if live_item.is_some_and(|live_item| has_content(live_item, &item, self.source_spec)) {
                report.equal_count += 1;
            } else if selection.is_some_and(|selection| !selection.contains_item(&item)) {
                report.excluded_count += 1;
            } else {
                report.deleted_count += u64::from(live_item.is_none());
                report.changed_count += u64::from(live_item.is_some());
                rows.push(Row {
                    position: Position::default(),
                    tenant: self.tenant.clone(),
                    marker_id: 0,
                    item,
                });
            }
        }
        Ok(rows)
    }

    async fn read_live_items(&self, items: &[Item]) -> Result<HashMap<Option<ItemId>, Item>> {
        let lookups = items.chunks(LOOKUP_ITEM_COUNT).map(|items| {
            let ids = items.iter().filter_map(|item| item.id.clone());
            self.target.get(ids.collect(), Projection::new(true, true))
        });
        let pages = stream::iter(lookups).buffered(CONCURRENT_READ_COUNT);
        let live_items = pages.try_concat().await?.into_iter();
        Ok(live_items.map(|item| (item.id.clone(), item)).collect())
    }

    async fn store_rows(&self, rows: Vec<Row>, mode: UpsertMode) -> Result<u64> {
        write_rows(&self.target, rows, WriteMode::Conditional(mode))
            .try_fold(0, async |total, (_, stored_count)| Ok(total + stored_count))
            .await
    }
}

/// Returns ids that reach every shard of any layout of up to `shard_count` shards.
fn list_covering_ids(shard_count: u32) -> Vec<ItemId> {
    let (shard_indexes, mut id_count) = (Vec::from_iter(0..shard_count), 0_u64);
    for length in 1..=shard_indexes.len() {
        let (mut reached_indexes, mut number) = (BTreeSet::new(), 0);
        while reached_indexes.len() < length {
            reached_indexes.insert(get_item_shard(&number.into(), &shard_indexes[..length]));
            number += 1;
        }
        id_count = id_count.max(number);
    }
    (0..id_count).map(ItemId::from).collect()
}

fn is_deleted(row: &Row) -> bool {
    row.item.version == 0
}

/// A dense vector that was added since the backup is no difference, because a backfill adds them.
/// Neither is a sparse vector of a field that `source_spec` lacks.
fn has_content(live_item: &Item, item: &Item, source_spec: &CollectionSpec) -> bool {
    let mut vectors = item.vectors.iter();
    live_item.payload == item.payload
        && (source_spec.sparse_fields.iter()).all(|field| {
            live_item.find_sparse_vector(&field.name) == item.find_sparse_vector(&field.name)
        })
        && vectors.all(|vector| live_item.vectors.contains(vector))
}
