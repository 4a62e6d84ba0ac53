use std::fs;

use anyhow::Result;
use raftvec_harness::{ClusterOptions, LocalCluster};
use serde_json::Value;

use crate::{BINARY, assert_command_fails};

#[tokio::test]
async fn flags_override_the_environment_which_overrides_the_file() -> Result<()> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 1))?;
    let node = &mut cluster.nodes[0];
    let path = node.log_path.with_extension("toml");
    let lines = [
        "\u{feff}name = 'from-file'".to_owned(),
        "rack = 'from-file'".to_owned(),
        "log-format = 'json'".to_owned(),
        "replace-delay-s = 900".to_owned(),
        "payloads-on-disk = true".to_owned(),
        format!("data-dir = {:?}", node.data_directory),
        format!("runtime-dir = {:?}", node.runtime_directory),
        format!("http-addr = '{}'", node.http_address),
        format!("grpc-addr = '{}'", node.grpc_address),
        format!("peer-addr = '{}'", node.peer_address),
        format!("join = ['{}']", node.peer_address),
    ];
    fs::write(&path, lines.join("\r\n\r\n"))?;
    node.add_arguments = |_, command| _ = command.args(["serve", "--rack", "from-flag"]);
    node.environment = vec![
        ("RAFTVEC_CONFIG".into(), path.display().to_string()),
        ("RAFTVEC_NAME".into(), "from-environment".into()),
        ("RAFTVEC_RACK".into(), "from-environment".into()),
        ("RUST_LOG".into(), "info".into()),
    ];
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let node = &mut cluster.nodes[0];
    let description = node.get_status().await?.node.unwrap();
    assert_eq!(
        [description.name, description.rack],
        ["from-environment", "from-flag"]
    );

    assert!(node.terminate().await?.success());
    let log = fs::read_to_string(&node.log_path)?;
    let events: Vec<Value> = log
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<_, _>>()?;
    let start = events
        .iter()
        .find(|event| event["message"] == "node is listening");
    assert_eq!(start.unwrap()["name"], "from-environment");
    Ok(())
}

#[tokio::test]
async fn mistake_in_the_file_is_named() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    for (text, expected_text) in [
        ("data_dir = 'x'", r#"unknown key "data_dir""#),
        (
            "recovery-budget-ms = 0",
            "recovery-budget-ms = 0: invalid value",
        ),
        ("log-format = 'xml'", "possible values: text, json"),
        ("rack = ['a', 'b']", "expected a string or an integer"),
        ("payloads-on-disk = 'yes'", "`true` or `false`"),
        ("join = ['127.0.0.1']", "expected HOST:PORT"),
        (
            "advertise-http-addr = 'https://127.0.0.1:1'",
            "expected HOST:PORT",
        ),
        ("\nname = n1", "line 2"),
        ("name = 'n1'", "--data-dir"),
    ] {
        fs::write(&file, text)?;
        let command = format!("serve --config {}", file.path().display());
        assert_command_fails(&command, expected_text).await;
    }
    Ok(())
}

#[tokio::test]
async fn json_log_has_the_reason_for_an_exit() {
    let command = "serve --name n1 --data-dir absent --log-format json --tls-dir absent";
    assert_command_fails(command, r#""message":"node failed","error":"cannot read"#).await;
}
