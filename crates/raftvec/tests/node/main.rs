//! Tests of the command line, backups, restarts, credentials and overload handling, on real processes.

mod backup;
mod backup_permissions;
mod commands;
mod configuration;
mod credentials;
mod environment;
mod failing_reads;
mod fairness;
mod hot_tenant;
mod large_writes;
mod memory;
mod memory_holder;
mod overload;
mod paths;
mod permissions;
mod purge;
mod rolling_restart;
mod streams;
mod unreachable_leader;
mod vector_files;

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use raftvec_harness::{LocalCluster, list_allowed_cores};

const BINARY: &str = env!("CARGO_BIN_EXE_raftvec");

/// Keeps the nodes' thread stacks the same on all machines. Concurrent tests take the cores in turn.
fn assign_two_cores(cluster: &mut LocalCluster) -> Result<()> {
    static NODE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let first_index = NODE_COUNT.fetch_add(cluster.nodes.len(), Ordering::Relaxed);
    let cores = list_allowed_cores()?;
    for (node, cores) in cluster
        .nodes
        .iter_mut()
        .zip(cores.chunks(2).cycle().skip(first_index))
    {
        node.cores = cores.to_vec();
    }
    Ok(())
}

/// Runs `raftvec` with the words of `arguments`. Returns its standard output, or its standard
/// error if it fails.
async fn run_command(arguments: &str) -> Result<String> {
    let output = tokio::process::Command::new(BINARY)
        .args(arguments.split_whitespace())
        .kill_on_drop(true)
        .output()
        .await?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8(output.stderr)?
    );
    Ok(String::from_utf8(output.stdout)?)
}

async fn assert_command_fails(arguments: &str, expected_text: &str) {
    let error = run_command(arguments).await.unwrap_err().to_string();
    assert!(error.contains(expected_text), "{arguments}: {error}");
}
