//! `raftvec import` and `raftvec export`.

use anyhow::Result;
use raftvec_bulk::{ExportOptions, ImportOptions, export_rows, import_rows};

use crate::admin_client::{AdminClient, find_collection};
use crate::output::{create_byte_progress, create_row_progress, print_line};

#[derive(clap::Args)]
pub struct ImportCommand {
    /// Name of the collection, which must exist
    collection: String,
    #[command(flatten)]
    options: ImportOptions,
    #[command(flatten)]
    client: AdminClient,
}

#[derive(clap::Args)]
pub struct ExportCommand {
    /// Name of the collection
    collection: String,
    #[command(flatten)]
    options: ExportOptions,
    #[command(flatten)]
    client: AdminClient,
}

pub async fn run_import(command: ImportCommand) -> Result<()> {
    let client = command.client.connect_grpc().await?.client;
    let spec = find_collection(&client, &command.collection)
        .await?
        .spec
        .unwrap_or_default();
    let report = import_rows(&client, &spec, &command.options, &create_byte_progress()).await?;
    print_line(if command.options.backfill {
        format!(
            "Attached {} vectors. Skipped {} whose items have changed or been deleted.",
            report.stored_count, report.skipped_count
        )
    } else {
        format!("Imported {} rows.", report.row_count)
    })
}

pub async fn run_export(command: ExportCommand) -> Result<()> {
    let client = command.client.connect_grpc().await?.client;
    let session = client.open_session(command.collection);
    let progress = create_row_progress();
    // Dropping the export removes its temporary files.
    let row_count = tokio::select! {
        result = export_rows(&session, &command.options, &progress) => result?,
        () = crate::serve::listen_for_shutdown()? => anyhow::bail!("the export was interrupted"),
    };
    drop(progress);
    print_line(format!("Exported {row_count} rows."))
}
