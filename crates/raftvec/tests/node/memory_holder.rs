//! The child process that defers freeing the memory of a killed node.

use std::fs::read_to_string;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};

use crate::BINARY;

const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

fn read_status_field(pid: u32, field: &str) -> Option<String> {
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix(field))?;
    Some(value.trim().to_owned())
}

fn find_child_pid(node: &LocalNode) -> Result<u32> {
    let node_pid = node.get_pid().map(|pid| pid.to_string());
    std::fs::read_dir("/proc")?
        .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
        .find(|&pid| read_status_field(pid, "PPid:") == node_pid)
        .context("the node has no child process")
}

#[tokio::test(flavor = "multi_thread")]
async fn child_prevents_no_restart_and_exits_with_the_node() -> Result<()> {
    let mut cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
    let node = &mut cluster.nodes[0];
    let first_child_pid = find_child_pid(node)?;
    node.restart()?;
    node.wait_until_ready().await?;
    wait_until(EXIT_TIMEOUT, || async {
        let resident_size = read_status_field(first_child_pid, "VmRSS:");
        ensure!(resident_size.is_none(), "the child holds {resident_size:?}");
        Ok(())
    })
    .await?;

    let second_child_pid = find_child_pid(node)?;
    assert!(node.terminate().await?.success());
    assert_eq!(read_status_field(second_child_pid, "Name:"), None);
    Ok(())
}
