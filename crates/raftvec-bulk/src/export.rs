//! Scrolls through a collection and writes its items.

use std::io::{Seek, Write};
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use prost::Message;
use raftvec_api::{
    Describe, Description, Filter, GenerationSpec, Item, ItemId, ItemPage, Projection, Scroll,
};
use raftvec_client::Session;
use rayon::prelude::*;
use tokio::task::JoinHandle;

use crate::npy::{is_npy_path, write_header};
use crate::output_file::OutputFile;
use crate::row::format_row;
use crate::{CONCURRENT_READ_COUNT, REQUEST_TIMEOUT};

const PAGE_ITEM_COUNT: u32 = 8_192;
/// Small pages are written together, because waking the formatting threads costs more than one.
const MIN_GROUP_BYTES: usize = 2 << 20;

/// What [`export_rows`] writes.
#[derive(Clone, Debug, clap::Args)]
pub struct ExportOptions {
    /// A new file: a float32 array if its name ends in .npy, and otherwise JSON Lines
    pub file: PathBuf,
    /// Export one tenant [default: all tenants]
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    pub tenant: Option<String>,
    /// Export the vectors of one generation [default: all generations]
    #[arg(long)]
    pub generation: Option<String>,
    /// For .npy: a new JSON Lines file for the id, tenant and payload of each row
    #[arg(long, value_name = "FILE")]
    pub metadata: Option<PathBuf>,
    /// Export only the items that lack this generation, with their versions and without vectors,
    /// for `import --backfill`
    #[arg(long, value_name = "GENERATION", conflicts_with_all = ["generation", "metadata"])]
    pub missing: Option<String>,
}

/// Writes the items of the session's collection in order of tenant and id, and returns their
/// number. `progress` counts rows. An incomplete file is removed.
///
/// An item that is written during the export appears at most once, in its old or its new state.
pub async fn export_rows(
    session: &Session,
    options: &ExportOptions,
    progress: &ProgressBar,
) -> Result<u64> {
    let selected_tenant = options.tenant.clone().unwrap_or_default();
    let session = session
        .with_timeout(REQUEST_TIMEOUT)
        .with_tenant(&selected_tenant);
    let description = session.describe(Describe { list_tenants: true }).await?;
    let get_uuid = || session.get_token().map(|token| token.collection_uuid);
    let uuid = get_uuid();
    if let Some(tenant) = &options.tenant {
        description.check_tenant_listed(tenant)?;
    }
    let mut output = Output::create(options, &description)?;
    progress.set_length(description.item_count);
    let mut tenants: Vec<_> = description
        .tenants
        .iter()
        .map(|tenant| tenant.name.clone())
        .collect();
    if tenants.is_empty() && description.item_count > 0 {
        tenants.push(selected_tenant);
    }
    let mut pages = pin!(read_pages(&session, &tenants, build_scroll(options)));
    let (mut group, mut group_bytes) = (Vec::new(), 0);
    while let Some((tenant, items)) = pages.try_next().await? {
        progress.inc(items.len() as u64);
        group_bytes += items.iter().map(Item::encoded_len).sum::<usize>();
        group.extend(items.into_iter().map(|item| (tenant, item)));
        if group_bytes >= MIN_GROUP_BYTES {
            output.write_items(std::mem::take(&mut group))?;
            group_bytes = 0;
        }
    }
    output.write_items(group)?;
    // UUIDs and generation names are never reused, so equal ones were valid for every page.
    let current = session
        .with_linearizable_reads()
        .describe(Describe::default())
        .await?;
    ensure!(
        get_uuid() == uuid,
        "the collection was deleted and created again during the export; repeat the export"
    );
    let current_specs = current.generations.iter().flat_map(|status| &status.spec);
    for GenerationSpec { name, .. } in select_generations(options, &description)? {
        let is_being_dropped = current.partial_generations.contains(name)
            && !description.partial_generations.contains(name);
        ensure!(
            !is_being_dropped && current_specs.clone().any(|spec| spec.name == *name),
            "generation {name:?} was dropped or renamed during the export; repeat the export"
        );
    }
    output.finish()
}

fn build_scroll(options: &ExportOptions) -> Scroll {
    Scroll {
        start_id: None,
        limit: PAGE_ITEM_COUNT,
        filter: options
            .missing
            .as_deref()
            .map(|name| !Filter::has_vector(name)),
        projection: Some(Projection::new(true, options.missing.is_none())),
        fills_page: false,
    }
}

/// Returns the pages of `tenants` in order. Requests are tasks, so the next ones proceed while the
/// caller writes a page.
fn read_pages<'a>(
    session: &'a Session,
    tenants: &'a [String],
    scroll: Scroll,
) -> impl Stream<Item = Result<(&'a str, Vec<Item>)>> {
    stream::iter(tenants)
        .map(move |tenant| {
            let pages = read_tenant_pages(session.with_tenant(tenant), scroll.clone());
            std::future::ready(pages.map_ok(move |items| (tenant.as_str(), items)))
        })
        .buffered(CONCURRENT_READ_COUNT)
        .flatten()
}

pub(crate) fn read_tenant_pages(
    session: Session,
    scroll: Scroll,
) -> impl Stream<Item = Result<Vec<Item>>> {
    let request_page =
        move |start_id: Option<ItemId>| -> JoinHandle<raftvec_api::Result<ItemPage>> {
            let (session, scroll) = (session.clone(), scroll.clone());
            tokio::spawn(async move { session.scroll(Scroll { start_id, ..scroll }).await })
        };
    let state = (Some(request_page(None)), request_page);
    stream::try_unfold(state, |(request, request_page)| async move {
        let Some(request) = request else {
            return Ok(None);
        };
        let page = request.await??;
        let next_request = page.next_id.map(|id| request_page(Some(id)));
        Ok(Some((page.items, (next_request, request_page))))
    })
}

struct Output<'a> {
    options: &'a ExportOptions,
    /// The output, or the metadata of `array`.
    lines: OutputFile,
    array: Option<(OutputFile, GenerationSpec)>,
    row_count: u64,
}

impl<'a> Output<'a> {
    fn create(options: &'a ExportOptions, description: &Description) -> Result<Self> {
        let generations = select_generations(options, description)?;
        let mut array = None;
        if is_npy_path(&options.file) {
            ensure!(
                options
                    .metadata
                    .as_ref()
                    .is_some_and(|path| !is_npy_path(path)),
                "a .npy file has no ids; pass --metadata with a JSON Lines file for them"
            );
            let names: Vec<_> = generations.iter().map(|spec| &spec.name).collect();
            let [spec] = generations[..] else {
                anyhow::bail!(
                    "a .npy file holds one generation; pass --generation with one of {names:?}"
                );
            };
            let mut file = OutputFile::create(&options.file)?;
            write_header(&mut file.writer, 0, spec.dimension)?;
            array = Some((file, spec.clone()));
        } else {
            ensure!(
                options.metadata.is_none(),
                "--metadata applies only to a .npy file"
            );
        }
        Ok(Self {
            options,
            lines: OutputFile::create(options.metadata.as_ref().unwrap_or(&options.file))?,
            array,
            row_count: 0,
        })
    }

    fn write_items(&mut self, mut items: Vec<(&str, Item)>) -> Result<()> {
        for (tenant, item) in &mut items {
            if self.options.missing.is_none() {
                item.version = 0;
            }
            if let Some(name) = &self.options.generation {
                item.vectors.retain(|vector| vector.generation == *name);
            }
            if let Some((file, spec)) = &mut self.array {
                let vector = item.find_vector(&spec.name).with_context(|| {
                    let id = item.id.clone().unwrap_or_default();
                    format!("id {id} of tenant {tenant:?} lacks generation {:?}; export JSON Lines instead", spec.name)
                })?;
                file.writer.write_all(&vector.values)?;
                item.vectors.clear();
            }
        }
        let lines = items
            .par_iter()
            .map(|(tenant, item)| format_row(tenant, item));
        for line in lines.collect::<Result<Vec<_>>>()? {
            self.lines.writer.write_all(&line)?;
        }
        self.row_count += items.len() as u64;
        Ok(())
    }

    fn finish(self) -> Result<u64> {
        self.lines.finish()?;
        if let Some((mut file, spec)) = self.array {
            file.writer.rewind()?;
            write_header(&mut file.writer, self.row_count, spec.dimension)?;
            file.finish()?;
        }
        Ok(self.row_count)
    }
}

fn select_generations<'a>(
    options: &ExportOptions,
    description: &'a Description,
) -> Result<Vec<&'a GenerationSpec>> {
    let generations = description.generations.iter();
    let specs: Vec<_> = generations.flat_map(|status| &status.spec).collect();
    let Some(name) = options.generation.as_ref().or(options.missing.as_ref()) else {
        return Ok(specs);
    };
    let spec = specs
        .iter()
        .find(|spec| spec.name == *name)
        .with_context(|| {
            let names: Vec<_> = specs.iter().map(|spec| &spec.name).collect();
            format!("generation {name:?} does not exist; the collection has {names:?}")
        })?;
    Ok(vec![spec])
}
