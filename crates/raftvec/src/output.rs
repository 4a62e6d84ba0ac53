//! Tables and progress bars for the terminal.

use std::io::{ErrorKind, Write, stdout};
use std::time::Duration;

use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressStyle};

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// Prints `text` and a newline. A reader that has stopped, such as `head`, is no error.
pub fn print_line(text: impl std::fmt::Display) -> anyhow::Result<()> {
    match writeln!(stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

/// Returns a bar that counts bytes.
pub fn create_byte_progress() -> ProgressBar {
    create_progress("{bytes}/{total_bytes}")
}

/// Returns a bar that counts rows.
pub fn create_row_progress() -> ProgressBar {
    create_progress("{human_pos}/{human_len} rows")
}

/// The bar is drawn on standard error if that is a terminal, until it is dropped.
fn create_progress(count_template: &str) -> ProgressBar {
    let template = format!("{{msg}} {{wide_bar}} {count_template}, {{eta}} left");
    let style = ProgressStyle::with_template(&template).expect("the template is valid");
    let progress = ProgressBar::new(0).with_style(style);
    progress.enable_steady_tick(REDRAW_INTERVAL);
    progress
}

/// Returns aligned columns without borders.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table
        .load_preset(presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}
