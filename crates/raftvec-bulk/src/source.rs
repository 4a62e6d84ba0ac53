//! Produces the rows of an import in chunks, on a thread of its own.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::{Stream, stream};
use indicatif::ProgressBar;
use raftvec_api::{Item, Vector};
use tokio::task::spawn_blocking;

use crate::ImportOptions;
use crate::json_lines::JsonLinesReader;
use crate::npy::{NpyReader, is_npy_path};
use crate::row::{Position, Row};

// A large chunk gives large requests even where the rows of many tenants alternate.
const MAX_CHUNK_ROW_COUNT: usize = 1 << 17;
const MAX_CHUNK_BYTES: usize = 64 << 20;

/// Opens the input and returns its rows. Each chunk is read while the caller handles the previous
/// one. `progress` counts the bytes of the files.
pub(crate) fn read_chunks(
    options: &ImportOptions,
    progress: &ProgressBar,
) -> Result<impl Stream<Item = Result<Vec<Row>>> + use<>> {
    progress.reset();
    progress.set_length(0);
    let start_read = |mut source: Source| spawn_blocking(move || (source.read_chunk(), source));
    let first_read = start_read(Source::open(options.clone(), progress.clone())?);
    Ok(stream::try_unfold(first_read, move |read| async move {
        let (rows, source) = read.await?;
        let rows = rows?;
        Ok((!rows.is_empty()).then(|| (rows, start_read(source))))
    }))
}

struct Source {
    options: ImportOptions,
    progress: ProgressBar,
    /// The input, or the metadata of `array`.
    lines: Option<JsonLinesReader>,
    array: Option<NpyReader>,
    next_row_index: u64,
}

impl Source {
    fn open(options: ImportOptions, progress: ProgressBar) -> Result<Self> {
        let is_npy = is_npy_path(&options.file);
        let has_id_option = options.metadata.is_some() || options.first_id.is_some();
        ensure!(
            !is_npy || has_id_option,
            "a .npy file has no ids; pass --metadata or --first-id"
        );
        ensure!(
            is_npy || !has_id_option,
            "--metadata and --first-id apply only to a .npy file"
        );
        let (array_path, lines_path) = if is_npy {
            (Some(&options.file), options.metadata.as_ref())
        } else {
            (None, Some(&options.file))
        };
        let array_file = array_path
            .map(|path| open_file(path, &progress))
            .transpose()?;
        let lines_file = lines_path
            .map(|path| open_file(path, &progress))
            .transpose()?;
        Ok(Self {
            lines: lines_file
                .map(|file| JsonLinesReader::new(file, &progress))
                .transpose()?,
            array: array_file.map(NpyReader::new).transpose()?,
            next_row_index: 0,
            options,
            progress,
        })
    }

    fn read_chunk(&mut self) -> Result<Vec<Row>> {
        let dimension = self.array.as_ref().map_or(1, |array| array.dimension);
        let max_row_count = MAX_CHUNK_ROW_COUNT.min(MAX_CHUNK_BYTES / size_of::<f32>() / dimension);
        let mut rows = match &mut self.lines {
            Some(lines) if self.array.is_some() => lines
                .read_rows(max_row_count, MAX_CHUNK_BYTES)
                .context("--metadata")?,
            Some(lines) => lines.read_rows(max_row_count, MAX_CHUNK_BYTES)?,
            None => self.create_numbered_rows(max_row_count)?,
        };
        if let Some(array) = &self.array {
            attach_vectors(array, self.next_row_index, &mut rows)?;
            self.progress
                .inc((rows.len() * dimension * array.value_bytes) as u64);
        }
        self.next_row_index += rows.len() as u64;
        for row in &mut rows {
            self.apply_options(row).context(row.position)?;
        }
        Ok(rows)
    }

    fn create_numbered_rows(&self, max_row_count: usize) -> Result<Vec<Row>> {
        let first_id = self.options.first_id.unwrap_or_default();
        let row_count = self.array.as_ref().map_or(0, |array| array.row_count);
        let create_row = |row_index| {
            let id = first_id.checked_add(row_index).with_context(|| {
                format!("--first-id {first_id} leaves no id for array row {row_index}")
            })?;
            Ok(Row {
                marker_id: 0,
                position: Position::default(),
                tenant: String::new(),
                item: Item {
                    id: Some(id.into()),
                    ..Item::default()
                },
            })
        };
        (self.next_row_index..row_count)
            .take(max_row_count)
            .map(create_row)
            .collect()
    }

    /// Fills in the tenant, the model and the generation where `row` names none.
    fn apply_options(&self, row: &mut Row) -> Result<()> {
        assign_name("tenant", &mut row.tenant, &self.options.tenant)?;
        let mut vectors = row.item.vectors.iter_mut();
        vectors.try_for_each(|vector| {
            assign_name("model", &mut vector.model, &self.options.model)?;
            assign_name(
                "generation",
                &mut vector.generation,
                &self.options.generation,
            )
        })
    }
}

fn assign_name(field: &str, name: &mut String, option: &Option<String>) -> Result<()> {
    match option {
        Some(option) if name.is_empty() => name.clone_from(option),
        Some(option) => ensure!(
            name == option,
            "{field} {name:?} differs from --{field} {option:?}"
        ),
        None => {}
    }
    Ok(())
}

fn open_file(path: &Path, progress: &ProgressBar) -> Result<File> {
    let describe_failure = || format!("cannot open {path:?}");
    let metadata = path.metadata().with_context(describe_failure)?;
    ensure!(
        metadata.is_file(),
        "{path:?} must be a regular file, because it is read once to check it and once to store it"
    );
    progress.inc_length(metadata.len());
    File::open(path).with_context(describe_failure)
}

/// Gives `rows` the vectors from `first_index`. No rows mean that the metadata has ended.
fn attach_vectors(array: &NpyReader, first_index: u64, rows: &mut [Row]) -> Result<()> {
    let (end_index, row_count) = (first_index + rows.len() as u64, array.row_count);
    ensure!(
        end_index <= row_count,
        "--metadata has more rows than the array, which has {row_count}"
    );
    ensure!(
        !rows.is_empty() || end_index == row_count,
        "--metadata has {end_index} rows, but the array has {row_count}"
    );
    let values = array.read_rows(first_index..end_index)?;
    let vectors = (first_index..).zip(values.chunks(array.dimension));
    for (row, (array_index, values)) in rows.iter_mut().zip(vectors) {
        row.position.array_index = Some(array_index);
        row.item.vectors.push(Vector::new("", values));
    }
    Ok(())
}
