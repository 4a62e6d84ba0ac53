//! Runs `raftvec demo` and `raftvec dev` as a user does.

use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::ensure;
use raftvec_harness::wait_until;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

fn build_command(temporary_directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_raftvec"));
    command
        .args(arguments)
        .env("TMPDIR", temporary_directory)
        .kill_on_drop(true);
    command
}

/// Returns the first of `count` consecutive free ports below the ephemeral range.
fn find_free_ports(count: u16) -> u16 {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut candidates = std::iter::repeat_with(|| rand::random_range(20_000..30_000));
    candidates
        .find(|&first| (first..first + count).all(is_free))
        .unwrap()
}

#[tokio::test]
async fn demo_recovers_two_nodes_and_leaves_no_files() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["demo", "--rows", "5000", "--phase-s", "1"];
    let output = build_command(directory.path(), &arguments)
        .output()
        .await
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success(),
        "{text}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    for (phrase, count) in [
        ("time to serve", 2),
        ("query p99", 2),
        ("recall@10", 1),
        ("no acknowledged write was lost", 1),
    ] {
        assert_eq!(text.matches(phrase).count(), count, "{phrase:?} in {text}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn dev_serves_and_leaves_nothing_behind_after_sigkill() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(9);
    let arguments = ["dev", "--nodes", "3", "--port", &port.to_string()];
    let mut process = build_command(directory.path(), &arguments)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    while !lines
        .next_line()
        .await
        .unwrap()
        .unwrap()
        .contains("is ready")
    {}
    let http_ports = [port, port + 3, port + 6];
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for port in http_ports {
        let response = client
            .get(format!("http://127.0.0.1:{port}/readyz"))
            .send()
            .await;
        assert_eq!(response.unwrap().status(), 200);
    }

    let second = build_command(directory.path(), &arguments)
        .output()
        .await
        .unwrap();
    assert!(!second.status.success());
    assert!(
        String::from_utf8_lossy(&second.stderr)
            .contains(&format!("cannot listen on 127.0.0.1:{port}"))
    );

    process.kill().await.unwrap();
    wait_until(Duration::from_mins(1), || async {
        ensure!(
            directory.path().read_dir()?.count() == 0,
            "the cluster's directory remains"
        );
        for port in http_ports {
            ensure!(
                TcpStream::connect(("127.0.0.1", port)).is_err(),
                "port {port} is open"
            );
        }
        Ok(())
    })
    .await
    .unwrap();
}
