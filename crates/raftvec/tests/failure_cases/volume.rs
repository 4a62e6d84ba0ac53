//! A small file system for one node: a tmpfs in a private mount namespace.

use std::io::{BufRead, BufReader, ErrorKind};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::{fs, io};

use anyhow::{Result, ensure};
use raftvec_harness::LocalNode;

const MOUNT_SCRIPT: &str = r#"mount -t tmpfs -o "size=$1" tmpfs "$0" && echo mounted && exec cat"#;

pub struct Volume {
    /// Keeps the namespace alive until its standard input closes.
    process: Child,
    filler_path: PathBuf,
}

impl Volume {
    /// Gives a node that has never run a volume of `capacity_bytes`. Returns `None` if the system
    /// does not allow mounts in user namespaces.
    pub fn mount(node: &mut LocalNode, capacity_bytes: u64) -> Result<Option<Self>> {
        fs::create_dir_all(&node.data_directory)?;
        let mut process = Command::new("unshare")
            .args(["--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT])
            .arg(&node.data_directory)
            .arg(capacity_bytes.to_string())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let is_mounted = BufReader::new(process.stdout.take().unwrap())
            .lines()
            .next()
            .is_some();
        let root = PathBuf::from(format!(
            "/proc/{}/root{}",
            process.id(),
            node.data_directory.display()
        ));
        node.data_directory = root.join("data");
        Ok(is_mounted.then_some(Self {
            process,
            filler_path: root.join("filler"),
        }))
    }

    /// Writes a filler file that leaves `free_bytes` available.
    pub fn add_filler_file(&self, free_bytes: u64) -> Result<()> {
        let mut file = fs::File::create(&self.filler_path)?;
        let error = io::copy(&mut io::repeat(1), &mut file).unwrap_err();
        ensure!(error.kind() == ErrorKind::StorageFull, error);
        Ok(file.set_len(file.metadata()?.len() - free_bytes)?)
    }

    pub fn remove_filler_file(&self) -> Result<()> {
        Ok(fs::remove_file(&self.filler_path)?)
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        // This closes the standard input first.
        _ = self.process.wait();
    }
}
