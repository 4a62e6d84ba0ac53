//! Runs each scenario at a small size. Speed is not asserted, so a run need not be valid.

use std::process::{Command, Output};

use raftvec_harness::{ClusterOptions, LocalCluster, find_raftvec_binary};
use serde_json::Value;

const LIGHT_LOAD: &str = "--query-rate 100 --write-rate 200";

fn run_bench(arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_raftvec-bench"))
        .args(arguments.split(' '))
        .output()
        .unwrap()
}

fn run_scenario(arguments: &str) -> Value {
    let [report] = run_scenarios(arguments).try_into().unwrap();
    report
}

/// Returns the report of each run, after asserting that its answers are correct.
fn run_scenarios(arguments: &str) -> Vec<Value> {
    let output = run_bench(&format!("{arguments} --rows 3000 --phase-s 0.5 --json"));
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let reports = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    reports
        .map(Result::unwrap)
        .inspect(assert_correct)
        .collect()
}

fn assert_correct(report: &Value) {
    let check = &report["check"];
    assert_eq!(check["violation_count"], 0, "{report}");
    assert!(
        check["checked_row_count"].as_u64() >= Some(3_000),
        "{report}"
    );
    assert!(
        check["recall"]["small_tenants"]["mean"].as_f64() >= Some(0.95),
        "{report}"
    );
    assert_eq!(report["valid"], report["failed_conditions"][0].is_null());
}

#[track_caller]
fn assert_positive(report: &Value, fields: &[&str]) {
    for field in fields {
        assert!(report[field].as_f64() > Some(0.0), "{field} in {report}");
    }
}

#[test]
fn restart_transfers_nothing() {
    let report = run_scenario(&format!("restart {LIGHT_LOAD}"));
    assert_positive(&report, &["time_to_serve_s", "cold_time_to_serve_s"]);
    assert_eq!(report["transferred_bytes"], 0);
}

#[test]
fn empty_disk_starts_without_data() {
    let report = run_scenario(&format!("empty-disk --tenants 5 {LIGHT_LOAD}"));
    assert_positive(&report, &["time_to_serve_s"]);
    assert_eq!(report["recoveries"][0]["initial_disk_bytes"], 0);
}

#[test]
fn backlog_writes_the_operations() {
    let report = run_scenario(&format!("backlog --operations 10000 {LIGHT_LOAD}"));
    assert_positive(&report, &["time_to_serve_s"]);
    assert!(report["check"]["acknowledged_operation_count"].as_u64() >= Some(13_000));
}

#[test]
fn churn_replaces_every_item_and_compares_the_costs() {
    let report = run_scenario(&format!("churn --tenants 3 --concurrency 4 {LIGHT_LOAD}"));
    let ratios = [
        "query_cpu_ratio",
        "memory_ratio",
        "disk_ratio",
        "time_to_serve_ratio",
    ];
    assert_positive(&report, &ratios);
    assert!(report["check"]["acknowledged_operation_count"].as_u64() >= Some(17_000));
}

#[test]
fn snapshot_saves_every_replica_under_load() {
    let report = run_scenario(&format!("snapshot --steady-phases 2 {LIGHT_LOAD}"));
    assert_positive(&report, &["save_count", "mean_save_s"]);
    assert_eq!(report["save_count"].as_u64().unwrap() % 3, 0);
    assert_positive(&report["without_saves"]["writes"], &["p99_ms"]);
}

#[test]
fn compare_alternates_systems_and_loads_each_once() {
    let directory = tempfile::tempdir().unwrap();
    let other_binary = directory.path().join("other");
    std::os::unix::fs::symlink(find_raftvec_binary().unwrap(), &other_binary).unwrap();
    let other_binary = other_binary.to_str().unwrap();
    let reports = run_scenarios(&format!(
        "compare ingest --repetitions 2 --raftvec-binary {other_binary}"
    ));
    let is_other: Vec<_> = reports
        .iter()
        .map(|report| report["binary"] == other_binary)
        .collect();
    assert_eq!(is_other, [false, true, false, true]);
    assert_eq!(reports[0]["bulk_load"], reports[2]["bulk_load"]);
}

#[test]
fn failover_resumes_writes_after_each_fault() {
    let report = run_scenario("failover --concurrency 1 --write-rate 400");
    assert_positive(
        &report,
        &["killed_write_resume_ms", "silent_write_resume_ms"],
    );
}

#[test]
fn search_is_correct_beside_writes() {
    let report =
        run_scenario("search --tenants 188 --dimension 33 --concurrency 4 --write-rate 400");
    assert_positive(&report, &["queries_per_cpu_s", "queries_per_s"]);
}

#[test]
fn search_checks_filters_and_payloads_of_two_generations_over_each_interface() {
    for interface in ["grpc", "http"] {
        let report = run_scenario(&format!(
            "search --tenants 3 --payloads --generations 2 --interface {interface} --query-rate 200 --write-rate 400"
        ));
        assert!(
            report["check"]["recall"]["filtered"]["mean"].as_f64() >= Some(0.95),
            "{report}"
        );
    }
}

#[tokio::test]
async fn ingest_uses_given_addresses_and_deletes_its_collection() {
    let cluster = LocalCluster::start(ClusterOptions::new(find_raftvec_binary().unwrap(), 1))
        .await
        .unwrap();
    let report = run_scenario(&format!(
        "ingest --concurrency 4 --addresses {}",
        cluster.nodes[0].grpc_address
    ));
    assert_positive(&report, &["rows_per_s", "single_upserts_per_s"]);
    let topology = cluster.connect().unwrap().refresh_topology().await.unwrap();
    assert_eq!(topology.collections, []);
}

#[test]
fn scale_migrates_tenants_and_observes_each_outage() {
    let report = run_scenario(&format!(
        "scale --nodes 6 --racks 3 --shards 4 --tenants 30 --outages empty-rack,cluster --backfill-rate 500 {LIGHT_LOAD}"
    ));
    assert_positive(&report, &["time_to_serve_s"]);
    assert_positive(
        &report["migration"],
        &["backfilled_row_count", "migrated_tenant_count"],
    );
    let outages = report["outages"].as_array().unwrap();
    let return_count: u64 = outages
        .iter()
        .filter_map(|outage| outage["node_count"].as_u64())
        .sum();
    assert!(return_count >= 2 + 6, "{report}");
}

const TINY_DEPLOYMENT: &str =
    "--nodes 4 --racks 4 --shards 3 --tenants 30 --clients 2 --write-rate 200 --backfill-rate 100";

fn run_tiny_deployment(arguments: &str) -> Value {
    let output = run_bench(&format!(
        "{arguments} {TINY_DEPLOYMENT} --rows 3000 --phase-s 1 --json"
    ));
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["check"]["violation_count"], 0, "{report}");
    // The aging replaces a fifth of the rows.
    assert!(report["check"]["acknowledged_operation_count"].as_u64() > Some(3_600));
    report
}

#[test]
fn peak_reshards_undeclared_tenants_and_searches_with_an_outage() {
    let report = run_tiny_deployment(
        "peak --first-rate 100 --max-rate-count 1 --outages empty-rack --settle-s 5",
    );
    assert!(report["load"]["shard_count"].as_u64() > Some(3), "{report}");
    let (steady, outage) = (&report["trials"][0], &report["trials"][1]);
    assert_positive(steady, &["cpu_us_per_query", "generator_cores", "recall"]);
    assert_positive(&steady["cores_by_thread"], &["tokio"]);
    assert_positive(
        steady,
        &["attempts_per_shard_request", "shard_requests_per_query"],
    );
    assert_eq!(outage["outage"], "empty-rack");
    assert_positive(&outage["observed_outages"][0], &["time_to_serve_s"]);
}

#[test]
fn overload_adds_each_excess_to_the_given_capacity() {
    let report =
        run_tiny_deployment("overload --declare-tenants --capacity 100 --burst-write-rate 2000");
    let overload = &report["overload"];
    // Each bound is five standard deviations below the offered count, and far above the base load's.
    for (kind, requests, min_count) in [
        ("queries", "queries", 210),
        ("tenant", "queries", 280),
        ("writes", "writes", 220),
    ] {
        let request_count = overload[kind][requests]["request_count"].as_u64();
        assert!(request_count > Some(min_count), "{kind} in {report}");
        assert_positive(&overload[kind], &["attempts_per_shard_request"]);
    }
    assert_positive(&overload["tenant"], &["remaining_tenants_p99_ms"]);
}

#[tokio::test]
async fn scale_report_covers_all_load_generators() {
    let options = ClusterOptions::new(find_raftvec_binary().unwrap(), 3);
    let cluster = LocalCluster::start(options).await.unwrap();
    let addresses = cluster.list_grpc_addresses().join(",");
    let directory = tempfile::tempdir().unwrap();
    let paths = [0, 1].map(|index| format!("{}/{index}.json", directory.path().display()));
    std::thread::scope(|scope| {
        for (index, path) in paths.iter().enumerate() {
            let arguments = format!(
                "scale --addresses {addresses} --rows 3000 --shards 2 --tenants 30 --phase-s 0.5 \
                 --generator-count 2 --generator-index {index} --trace-file {path} \
                 --query-rate 100,200 --write-rate 400"
            );
            scope.spawn(move || {
                let output = run_bench(&arguments);
                assert!(output.status.success(), "{output:?}");
            });
        }
    });

    let output = run_bench(&format!("scale-report --json {}", paths.join(" ")));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_correct(&report);
    assert_positive(&report["check"], &["partly_checked_answer_count"]);
    let output = run_bench(&format!("scale-report {}", paths[0]));
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("generator_count"),
        "{output:?}"
    );
}

#[test]
fn invalid_options_are_named() {
    for (arguments, expected) in [
        ("search --rows 5 --tenants 6", "tenants=6"),
        ("search --dimension 0", "dimension=0"),
        ("compare faults", "SCENARIO=\"faults\""),
        ("restart --qdrant-binary /absent", "--qdrant-binary"),
        ("restart --phase-s nan", "--phase-s"),
    ] {
        let output = run_bench(arguments);
        assert!(!output.status.success());
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
}

#[test]
#[ignore = "needs iproute2 and the privilege to create network namespaces"]
fn rack_returns_over_the_capped_link() {
    let output = run_bench("rack --nodes 2 --rows 4000 --link-mbit-s 50 --phase-s 0.5 --json");
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_positive(&report, &["time_to_serve_s", "checked_answer_count"]);
    assert!(
        !report["failed_conditions"].to_string().contains("history"),
        "{report}"
    );
    let empty_disk_bytes = report["outages"][1]["link_bytes"].as_u64();
    assert!(empty_disk_bytes > Some(4_000 * 512), "{report}");
}

#[test]
fn operations_return_the_expected_items() {
    let output = run_bench("operations --rows 3000 --phase-s 0.1 --request-size 10 --json");
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let last_step = report["steps"].as_array().unwrap().last().unwrap();
    assert_eq!(last_step["name"], "delete tenant");
    assert_positive(last_step, &["item_count", "items_per_s"]);
}
