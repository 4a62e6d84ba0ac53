//! The clock and the history file that the workload and the injector share.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context;
use parking_lot::Mutex;
use raftvec_history::{Event, HistoryWriter, Interval, Rule, Timestamp, Violation, read_history};

pub struct Recorder {
    path: PathBuf,
    start_time: Instant,
    /// Holds the first write error, after which the history is incomplete.
    writer: Mutex<io::Result<HistoryWriter>>,
}

impl Recorder {
    pub fn create(output_directory: &Path) -> anyhow::Result<Self> {
        let path = output_directory.join("history.jsonl");
        let writer = std::fs::create_dir_all(output_directory)
            .and_then(|()| HistoryWriter::create(&path))
            .with_context(|| format!("cannot create {path:?}"))?;
        Ok(Self {
            path,
            start_time: Instant::now(),
            writer: Mutex::new(Ok(writer)),
        })
    }

    /// Returns the path of `name` in the output directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.path.with_file_name(name)
    }

    pub fn get_time(&self) -> Timestamp {
        self.start_time.elapsed().as_micros() as Timestamp
    }

    pub fn end_interval(&self, start: Timestamp) -> Interval {
        Interval {
            start,
            end: self.get_time(),
        }
    }

    pub fn record_event(&self, event: &Event) {
        let mut state = self.writer.lock();
        if let Ok(writer) = &mut *state
            && let Err(error) = writer.append_event(event)
        {
            *state = Err(error);
        }
    }

    pub fn record_note(&self, text: String) {
        self.record_event(&Event::Note {
            time: self.get_time(),
            text,
        });
    }

    pub fn record_failure(&self, rule: Rule, message: String) {
        self.record_event(&Event::Failure(Violation {
            rule,
            time: self.get_time(),
            message,
        }));
    }

    /// Returns the events so far. It reads a copy, so that the clients can append meanwhile.
    pub fn read_events(&self) -> io::Result<Vec<Event>> {
        let copy_path = self.get_path("partial-history.jsonl");
        let guard = self.writer.lock();
        std::fs::copy(&self.path, &copy_path)?;
        drop(guard);
        read_history(&copy_path)
    }

    /// Returns the path of the history if it has every event.
    pub fn get_complete_history(&self) -> anyhow::Result<&Path> {
        match &*self.writer.lock() {
            Ok(_) => Ok(&self.path),
            Err(error) => anyhow::bail!("cannot write {:?}: {error}", self.path),
        }
    }
}
