//! History files: a header line, then one JSON event on each line.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;

use crate::Event;

const HEADER: &str = r#"{"raftvec_history_version":1}"#;

/// Appends events to a history file. It does not buffer, so an interrupted run leaves its history.
pub struct HistoryWriter(File);

impl HistoryWriter {
    /// Creates or truncates the file at `path`.
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut file = File::create(path)?;
        writeln!(file, "{HEADER}")?;
        Ok(Self(file))
    }

    /// Appends one event.
    pub fn append_event(&mut self, event: &Event) -> io::Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        self.0.write_all(&line)
    }
}

/// Reads all events of the file at `path`.
pub fn read_history(path: &Path) -> io::Result<Vec<Event>> {
    let create_error = |message| io::Error::new(io::ErrorKind::InvalidData, message);
    let mut lines = BufReader::new(File::open(path)?).lines();
    if lines.next().transpose()?.as_deref() != Some(HEADER) {
        return Err(create_error(format!("line 1 is not {HEADER}")));
    }
    lines
        .zip(2_u64..)
        .map(|(line, line_number)| {
            serde_json::from_str(&line?)
                .map_err(|error| create_error(format!("line {line_number}: {error}")))
        })
        .collect()
}
