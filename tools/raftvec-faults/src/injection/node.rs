//! One node process with its proxy and its preloaded library.

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;

use anyhow::{Context, bail, ensure};
use raftvec_harness::{DiskCopy, LocalNode};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};

use super::conditions::NodeConditions;
use super::preload::Preload;
use super::proxy::Proxy;
use crate::FaultKind;

pub struct FaultNode {
    pub local: LocalNode,
    pub proxy: Proxy,
    pub preload: Preload,
    /// The errors that its faults have made log files return, as they appear in its output.
    injected_errors: Vec<&'static str>,
    disk_copy: Option<DiskCopy>,
    unplanned_exit: Option<ExitStatus>,
}

impl FaultNode {
    /// Prepares a stopped node, whose log goes to `output_directory`.
    pub async fn create(mut local: LocalNode, output_directory: &Path) -> anyhow::Result<Self> {
        let proxy = Proxy::start(local.peer_address).await?;
        let preload = Preload::create(output_directory)?;
        local
            .arguments
            .push(format!("--advertise-peer-addr={}", proxy.address));
        local
            .environment
            .extend(preload.build_environment(&local.data_directory));
        local.log_path = output_directory.join(format!("{}.log", local.name));
        Ok(Self {
            local,
            proxy,
            preload,
            injected_errors: Vec::new(),
            disk_copy: None,
            unplanned_exit: None,
        })
    }

    pub fn record_fault(&mut self, kind: FaultKind) {
        self.injected_errors.extend(list_injected_errors(kind));
    }

    pub fn is_running(&self) -> bool {
        self.local.get_pid().is_some()
    }

    /// Kills the process if it runs with another limit, since that is an option of `serve`.
    pub fn set_memory_limit(&mut self, limit_mib: Option<u32>) -> anyhow::Result<()> {
        const OPTION: &str = "--memory-limit-mib=";
        let arguments = &mut self.local.arguments;
        let old_argument = arguments.pop_if(|argument| argument.starts_with(OPTION));
        let new_argument = limit_mib.map(|limit_mib| format!("{OPTION}{limit_mib}"));
        arguments.extend(new_argument.clone());
        if old_argument == new_argument {
            return Ok(());
        }
        self.local.kill()
    }

    pub fn apply_conditions(&mut self, conditions: &NodeConditions) -> anyhow::Result<()> {
        self.preload
            .set_disk_conditions(conditions.is_disk_full, conditions.sync_delay_ms);
        if conditions.is_stopped {
            return self.local.kill();
        }
        if !self.is_running() {
            self.local.start()?;
        }
        if conditions.is_paused {
            self.local.pause()
        } else {
            self.local.resume()
        }
    }

    pub async fn terminate_process(&mut self) -> anyhow::Result<()> {
        if !self.is_running() {
            return Ok(());
        }
        self.local.resume()?;
        // The signal arrives while an activity is held, but the shutdown may wait for that activity.
        let (status, ()) = futures::join!(self.local.terminate(), async {
            self.preload.clear_breakpoint()
        });
        let status = status.with_context(|| format!("node {}", self.local.name))?;
        // A process that has only just started has no signal handler yet.
        ensure!(
            status.success() || status.signal() == Some(Signal::TERM.as_raw()),
            "node {} ended with {status} after SIGTERM",
            self.local.name
        );
        Ok(())
    }

    /// Copies the data directory of a running node at one instant, like a volume snapshot.
    pub fn copy_disk(&mut self) -> anyhow::Result<()> {
        let pid = self
            .local
            .get_pid()
            .and_then(|pid| Pid::from_raw(pid as i32));
        let pid = pid.with_context(|| format!("node {} is stopped", self.local.name))?;
        self.local.pause()?;
        // The signal is asynchronous. This returns once all threads have stopped.
        waitid(
            WaitId::Pid(pid),
            WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT,
        )?;
        self.disk_copy = Some(self.local.copy_disk()?);
        self.local.resume()
    }

    pub fn restore_disk(&self) -> anyhow::Result<()> {
        let copy = self
            .disk_copy
            .as_ref()
            .with_context(|| format!("the disk of node {} was never copied", self.local.name))?;
        self.local.restore_disk(copy)
    }

    /// Fails if the process has exited by itself, or if any of its threads has panicked.
    pub fn check_process(&mut self) -> anyhow::Result<()> {
        self.unplanned_exit = self.unplanned_exit.or(self.local.try_wait()?);
        let name = &self.local.name;
        let log_bytes = std::fs::read(&self.local.log_path)?;
        let log = String::from_utf8_lossy(&log_bytes);
        if let Some(message) = find_panic(&log, &self.injected_errors) {
            bail!("node {name} {message}");
        }
        if let Some(status) = self.unplanned_exit {
            bail!(
                "node {name} ended with {status}: {}",
                log.lines().next_back().unwrap_or_default()
            );
        }
        Ok(())
    }
}

fn list_injected_errors(kind: FaultKind) -> &'static [&'static str] {
    match kind {
        FaultKind::FullDisk => &["StorageFull"],
        FaultKind::CorruptAtRest | FaultKind::CorruptWhileRunning => {
            &["Corruption(", "UnexpectedEof"]
        }
        _ => &[],
    }
}

/// raft-engine returns the error of a rewrite by unwinding, and the log store reports that as a
/// warning. It counts as a panic unless the error is one of `injected_errors`.
fn find_panic(log: &str, injected_errors: &[&str]) -> Option<String> {
    let is_panic = |line: &str| {
        line.contains("panicked at")
            || (line.contains("raft-engine failed to rewrite its files")
                && !injected_errors.iter().any(|error| line.contains(error)))
    };
    let lines = Vec::from_iter(log.lines().skip_while(|line| !is_panic(line)).take(2));
    (!lines.is_empty()).then(|| lines.join(" "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fault_explains_only_the_error_that_it_injects() {
        let log = "WARN raft-engine failed to rewrite its files: Io(Kind(StorageFull))";
        let has_panic = |log, kind| find_panic(log, list_injected_errors(kind)).is_some();
        assert!(!has_panic(log, FaultKind::FullDisk));
        assert!(has_panic(log, FaultKind::CorruptAtRest));
        assert!(has_panic(log, FaultKind::Kill));
        assert!(has_panic(
            "panicked at pipe.rs:\nStorageFull",
            FaultKind::FullDisk
        ));
    }
}
