//! Ties processes and directories to the lifetime of this process, even if it gets SIGKILL.
//!
//! Two shell processes each wait for the end of a pipe, which the kernel closes when its last
//! holder dies. `PR_SET_PDEATHSIG` is not used: it fires when the spawning thread exits, and it
//! needs `fork`, which would stall a load generator while the page tables are copied.

use std::io::{PipeWriter, pipe};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

const KILL_OWN_GROUP_SCRIPT: &str = "trap '' HUP; read -r _; kill -s KILL 0";
const REMOVE_DIRECTORIES_SCRIPT: &str = r#"cat >/dev/null; rm -rf -- "$@""#;
const TMPFS_DIRECTORY: &str = "/dev/shm";

pub struct Supervisor {
    pub disk_directory: PathBuf,
    pub runtime_directory: PathBuf,
    /// Leads the process group of all nodes. It is declared first, so that it is dropped first.
    group_leader: Watchdog,
    /// Every node holds this pipe too, so the directories are removed after the last has exited.
    remover: Watchdog,
}

impl Supervisor {
    pub fn start(parent_directory: &Path) -> Result<Self> {
        let [disk_directory, runtime_directory] = [parent_directory, Path::new(TMPFS_DIRECTORY)]
            .map(|parent| {
                tempfile::TempDir::with_prefix_in("raftvec-cluster-", parent)
                    .with_context(|| format!("cannot create a directory in {parent:?}"))
            });
        let (disk_directory, runtime_directory) = (disk_directory?, runtime_directory?);
        let directories = [disk_directory.path(), runtime_directory.path()];
        Ok(Self {
            group_leader: Watchdog::start(KILL_OWN_GROUP_SCRIPT, &[])?,
            remover: Watchdog::start(REMOVE_DIRECTORIES_SCRIPT, &directories)?,
            disk_directory: disk_directory.keep(),
            runtime_directory: runtime_directory.keep(),
        })
    }

    /// Starts `command` under supervision, and discards its standard output.
    pub fn spawn_process(&self, mut command: Command) -> Result<Child> {
        command
            .process_group(self.group_leader.process.0.id().try_into()?)
            .stdin(Stdio::null())
            .stdout(self.remover.pipe.try_clone()?)
            .spawn()
            .with_context(|| format!("cannot run {:?}", command.get_program()))
    }
}

/// A script in a new process group. Dropping it closes its input, then waits for its exit.
struct Watchdog {
    pipe: PipeWriter,
    process: AwaitedChild,
}

impl Watchdog {
    fn start(script: &str, arguments: &[&Path]) -> Result<Self> {
        let (reader, pipe) = pipe()?;
        let process = Command::new("sh")
            .args(["-c", script, "raftvec-watchdog"])
            .args(arguments)
            .process_group(0)
            .stdin(reader)
            .stdout(Stdio::null())
            .spawn()
            .context("cannot run sh")?;
        Ok(Self {
            pipe,
            process: AwaitedChild(process),
        })
    }
}

struct AwaitedChild(Child);

impl Drop for AwaitedChild {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn closing_the_pipes_kills_processes_and_removes_directories() {
        let supervisor = Supervisor::start(&std::env::temp_dir()).unwrap();
        let directories = [
            supervisor.disk_directory.clone(),
            supervisor.runtime_directory.clone(),
        ];
        let mut command = Command::new("sleep");
        command.arg("600");
        let mut child = supervisor.spawn_process(command).unwrap();
        assert!(directories.iter().all(|directory| directory.exists()));
        drop(supervisor);
        assert_eq!(child.wait().unwrap().signal(), Some(9));
        assert!(!directories.iter().any(|directory| directory.exists()));
    }
}
