//! Writes the log to standard error, whose reader may stop reading at any time.
//!
//! A caller waits for its line, so that an abort does not lose the line that explains it. After one
//! timeout, callers only queue their lines until the queue is empty again. A full queue drops lines.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write, stderr};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{Sender, SyncSender, channel, sync_channel};
use std::thread;
use std::time::Duration;

const WRITE_TIMEOUT: Duration = Duration::from_millis(500);
const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_QUEUED_LINE_COUNT: usize = 4_096;

/// Each line has a sender that reports its completion.
static QUEUE: OnceLock<SyncSender<(Vec<u8>, Sender<()>)>> = OnceLock::new();
static UNWRITTEN_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);
static HAS_TIMED_OUT: AtomicBool = AtomicBool::new(false);

/// Starts the thread that writes the lines, and sends panic messages through it.
pub fn start_log_writer() -> io::Result<()> {
    let (sender, receiver) = sync_channel::<(Vec<u8>, Sender<()>)>(MAX_QUEUED_LINE_COUNT);
    let builder = thread::Builder::new().name("stderr-writer".into());
    builder.spawn(move || {
        for (line, completion) in receiver {
            // A failure, as on a full disk, cannot be reported anywhere.
            _ = stderr().write_all(&line);
            UNWRITTEN_LINE_COUNT.fetch_sub(1, SeqCst);
            _ = completion.send(());
        }
    })?;
    _ = QUEUE.set(sender);
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (thread::current(), Backtrace::capture());
        let mut message = format!("thread '{}' {panic}\n", thread.name().unwrap_or_default());
        if backtrace.status() == BacktraceStatus::Captured {
            message += &backtrace.to_string();
        }
        write_line(message.as_bytes(), WRITE_TIMEOUT);
    }));
    Ok(())
}

/// Writes the error with which the process exits.
pub fn write_final_line(line: &str) {
    write_line(format!("{line}\n").as_bytes(), FINAL_WRITE_TIMEOUT);
}

fn write_line(line: &[u8], timeout: Duration) {
    let Some(queue) = QUEUE.get() else {
        _ = stderr().write_all(line);
        return;
    };
    if UNWRITTEN_LINE_COUNT.fetch_add(1, SeqCst) == 0 {
        HAS_TIMED_OUT.store(false, SeqCst);
    }
    let (sender, completion) = channel();
    if queue.try_send((line.to_vec(), sender)).is_err() {
        UNWRITTEN_LINE_COUNT.fetch_sub(1, SeqCst);
    } else if !HAS_TIMED_OUT.load(SeqCst) && completion.recv_timeout(timeout).is_err() {
        HAS_TIMED_OUT.store(true, SeqCst);
    }
}

/// Takes one whole line in each call.
#[derive(Default)]
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        write_line(line, WRITE_TIMEOUT);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
