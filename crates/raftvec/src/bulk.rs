//! `raftvec import`, `raftvec export` and `raftvec restore-items`.

use anyhow::Result;
use raftvec_bulk::{
    ExportOptions, ImportOptions, ItemRestoreOptions, export_rows, import_rows, restore_items,
};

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

#[derive(clap::Args)]
pub struct ItemRestoreCommand {
    /// Name of the live collection
    collection: String,
    #[command(flatten)]
    options: ItemRestoreOptions,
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
            "Attached {} vectors. Skipped {} whose items have changed, been deleted, or have another vector of that generation.",
            report.stored_count, report.skipped_count
        )
    } else if command.options.insert_only {
        format!(
            "Inserted {} items. Skipped {} that exist.",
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

pub async fn run_item_restore(command: ItemRestoreCommand) -> Result<()> {
    let client = command.client.connect_grpc().await?.client;
    let options = &command.options;
    let report = restore_items(
        &client,
        &command.collection,
        options,
        &create_row_progress(),
    )
    .await?;
    for name in &report.omitted_generations {
        eprintln!(
            "warning: collection {:?} lacks the backup's generation or sparse field {name:?}; those vectors are neither compared nor restored",
            command.collection
        );
    }
    print_line(format!(
        "Since the backup: {} unchanged, {} deleted, {} changed.",
        report.equal_count, report.deleted_count, report.changed_count
    ))?;
    if options.only.is_some() {
        print_line(format!(
            "--only excluded {} other deleted or changed items.",
            report.excluded_count
        ))?;
    }
    if report.deleted_again_count > 0 {
        eprintln!(
            "warning: skipped {} listed items that were written or deleted again after the list was made; make a new --list to review them",
            report.deleted_again_count
        );
    }
    print_line(if options.undelete || options.overwrite {
        format!(
            "Undeleted {} items and overwrote {}.",
            report.undeleted_count, report.overwritten_count
        )
    } else {
        "Nothing was changed. See --list, --only, --undelete and --overwrite.".to_owned()
    })
}
