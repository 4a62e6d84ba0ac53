"""Checks the package and the files in deploy/ with the programs that read them."""

import contextlib
import json
import os
import re
import shutil
import ssl
import subprocess
import tempfile
from pathlib import Path

import httpx
import pytest
import yaml
from local_cluster import (
    GRPC_PORT,
    HTTP_PORT,
    PEER_PORT,
    TIMEOUT_S,
    TMPFS_DIRECTORY,
    reserve_loopback_ip,
    run_cluster,
    wait_until,
)

ROOT = Path(__file__).parent.parent
ALERTS_PATH = ROOT / "deploy/alerts.yml"
[ALERT_GROUP] = yaml.safe_load(ALERTS_PATH.read_text())["groups"]

HEALTHY_SERIES = {
    'up{job="raftvec"}': "1x30",
    "raftvec_node_ready": "1x30",
    "raftvec_node_disk_full": "0x30",
    "raftvec_node_disk_stalled": "0x30",
    "raftvec_shard_voters": "3x30",
    "raftvec_node_catalog_leader": "1x30",
    "raftvec_node_memory_used_bytes": "50x30",
    "raftvec_node_memory_growth_limit_bytes": "100x30",
    "raftvec_node_memory_full": "0x30",
    "raftvec_node_api_key_file_errors": "0x30",
    'raftvec_replica_serving{instance="a"}': "1x30",
    'raftvec_replica_serving{instance="b"}': "1x30",
    'raftvec_replica_serving{instance="c"}': "1x30",
    "raftvec_replica_leader": "1x30",
    "raftvec_replica_repairs": "0x30",
    "raftvec_replica_recall": "0.97x30",
    'raftvec_request_duration_seconds_bucket{kind="read",le="0.0256"}': "0+100x30",
    'raftvec_request_duration_seconds_bucket{kind="read",le="0.1024"}': "0+100x30",
    'raftvec_request_duration_seconds_bucket{kind="read",le="+Inf"}': "0+100x30",
    'raftvec_request_duration_seconds_count{kind="read"}': "0+100x30",
    'raftvec_refusals_total{origin="replica",cause="OVERLOADED"}': "0x30",
    # A router has retried these.
    'raftvec_refusals_total{origin="replica",cause="UNAVAILABLE"}': "0+5x30",
    # One burst, which ended within a minute.
    'raftvec_refusals_total{origin="http",cause="UNAVAILABLE"}': "0x20 500x9",
}
FAULTS = {
    "RaftvecNodeDown": {'up{job="raftvec"}': "0x30"},
    "RaftvecNodeNotReady": {"raftvec_node_ready": "0x30"},
    "RaftvecShardLacksReplica": {'raftvec_replica_serving{instance="c"}': "_x30"},
    "RaftvecShardRefusesWrites": {"raftvec_replica_leader": "0x30"},
    "RaftvecCatalogHasNoLeader": {"raftvec_node_catalog_leader": "0x30"},
    "RaftvecDiskFull": {"raftvec_node_disk_full": "1x30"},
    "RaftvecDiskStalled": {"raftvec_node_disk_stalled": "1x30"},
    "RaftvecApiKeyFileInvalid": {"raftvec_node_api_key_file_errors": "1x30"},
    "RaftvecMemoryLow": {"raftvec_node_memory_used_bytes": "95x30"},
    "RaftvecMemoryFull": {"raftvec_node_memory_full": "1x30"},
    "RaftvecDataRepaired": {"raftvec_replica_repairs": "0x10 1x20"},
    "RaftvecReadsSlow": {
        'raftvec_request_duration_seconds_bucket{kind="read",le="0.0256"}': "0+90x30"
    },
    "RaftvecOverloaded": {'raftvec_refusals_total{origin="replica",cause="OVERLOADED"}': "0+5x30"},
    "RaftvecRequestsFail": {'raftvec_refusals_total{origin="proxy",cause="OVERLOADED"}': "0+5x30"},
    "RaftvecCallersRejected": {
        'raftvec_refusals_total{origin="replica",cause="RATE_LIMITED"}': "0+500x30"
    },
    "RaftvecBackupStale": {'raftvec_backup_age_seconds{collection="c"}': "0+60x30"},
    "RaftvecBackupExpiryFails": {'raftvec_backup_expiry_failed{collection="c"}': "1x30"},
    "RaftvecRecallLow": {"raftvec_replica_recall": "0.9x30"},
}


def find_program(name):
    return shutil.which(name) or pytest.skip(f"{name} is not installed")


def check_firing_alerts(series, expected_alerts, tmp_path, severity=".*"):
    expectation = {
        "expr": f'count by (alertname) (ALERTS{{alertstate="firing",severity=~"{severity}"}})',
        "eval_time": "25m",
        "exp_samples": [
            {"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts
        ],
    }
    run_rule_test(series, {"promql_expr_test": [expectation]}, tmp_path)


def run_rule_test(series, expectations, tmp_path):
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        **expectations,
    }
    path = tmp_path / "test.yml"
    path.write_text(yaml.safe_dump({"rule_files": [str(ALERTS_PATH)], "tests": [test]}))
    subprocess.run([find_program("promtool"), "test", "rules", path], check=True)


@pytest.mark.parametrize("alert", [None, *(rule["alert"] for rule in ALERT_GROUP["rules"])])
def test_each_fault_fires_only_its_alert(alert, tmp_path):
    series = HEALTHY_SERIES | (FAULTS[alert] if alert else {})
    check_firing_alerts(series, [alert] if alert else [], tmp_path)


def read_metrics(node):
    lines = httpx.get(f"{node.url}/metrics", timeout=TIMEOUT_S).text.splitlines()
    return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))


def test_alert_names_the_cause_collection_and_tenant_of_failing_queries(
    cluster, collection, tmp_path
):
    node, tenant = cluster.nodes[0], 'a"} \\ {{ 1 }}'
    with node.connect() as http:
        path, vectors = f"/collections/{collection}", {"v1": {"size": 1, "distance": "Dot"}}
        http.put(path, json={"vectors": vectors, "sharding_method": "custom"}).raise_for_status()
        upsert = {"shard_key": tenant, "points": [{"id": 1, "vector": {"v1": [1]}}]}
        http.put(f"{path}/points", json=upsert).raise_for_status()
        query = {"shard_key": tenant, "query": [1], "using": "v2"}
        assert http.post(f"{path}/points/query", json=query).status_code == 404
        names = [name for name in read_metrics(node) if "GENERATION_NOT_FOUND" in name]
        http.delete(path).raise_for_status()
    # Other tests share the cluster.
    series = {name: "0+5x30" for name in names if collection in name or "collection=" not in name}
    alert = {
        "exp_labels": {"severity": "warning", "cause": "GENERATION_NOT_FOUND"},
        "exp_annotations": {
            "summary": "Requests keep failing with GENERATION_NOT_FOUND",
            "description": f'Most affected: collection "{collection}" tenant {json.dumps(tenant)};',
        },
    }
    expectation = {"eval_time": "25m", "alertname": "RaftvecRequestsFail", "exp_alerts": [alert]}
    run_rule_test(series, {"alert_rule_test": [expectation]}, tmp_path)


def test_lone_catalog_leader_fires_the_alerts_of_the_catalog_and_of_a_remote_shard(
    binary, tmp_path
):
    def is_catalog_leader(node):
        return read_metrics(node)["raftvec_node_catalog_leader"] == "1"

    with run_cluster(binary, tmp_path) as cluster:
        leader, *_ = wait_until(lambda: list(filter(is_catalog_leader, cluster.nodes)))
        with leader.connect() as http:
            body = {"vectors": {"size": 1, "distance": "Dot"}}
            http.put("/collections/a", json=body).raise_for_status()
        wait_until(lambda: any('collection="a"' in name for name in read_metrics(leader)))
        for node in set(cluster.nodes) - {leader}:
            node.kill()
        wait_until(lambda: not is_catalog_leader(leader))
        # Without these series, the metrics are those of a node that has no replica of the shard.
        series = {
            name: f"{value}x30"
            for name, value in read_metrics(leader).items()
            if not name.startswith("raftvec_replica_")
        }
    expected_alerts = ["RaftvecCatalogHasNoLeader", "RaftvecShardRefusesWrites"]
    check_firing_alerts(series, expected_alerts, tmp_path, "critical")


def test_prometheus_configuration_is_valid():
    path = ROOT / "deploy/prometheus.yml"
    subprocess.run([find_program("promtool"), "check", "config", "--syntax-only", path], check=True)


def test_alerts_use_only_metrics_that_a_node_exports(cluster, collection):
    with httpx.Client(base_url=cluster.nodes[0].url, timeout=120) as http:
        path = f"/collections/{collection}"
        http.put(path, json={"vectors": {"size": 2, "distance": "Euclid"}}).raise_for_status()
        # Recall is measured only on a graph, and errors are exported after the first.
        points = [{"id": index, "vector": divmod(index, 200)} for index in range(40_000)]
        http.put(f"{path}/points?timeout=100", json={"points": points}).raise_for_status()
        local_routing = {"x-raftvec-routing": "local"}
        assert http.post(
            f"{path}/points/query", json={"query": [1]}, headers=local_routing
        ).is_error
        wait_until(lambda: "raftvec_replica_recall" in http.get("/metrics").text)
        exported_names = re.findall(r"^raftvec_\w+", http.get("/metrics").text, re.MULTILINE)
        http.delete(path).raise_for_status()
    # These need a bucket. The tests of continuous backups in crates/raftvec check their names.
    exported_names += ["raftvec_backup_age_seconds", "raftvec_backup_expiry_failed"]
    assert set(re.findall(r"raftvec_\w+", ALERTS_PATH.read_text())) <= set(exported_names)


def test_systemd_unit_is_valid(binary, tmp_path):
    unit = (ROOT / "deploy/raftvec.service").read_text()
    path = tmp_path / "raftvec.service"
    path.write_text(unit.replace("/usr/local/bin/raftvec", str(binary)))
    command = [find_program("systemd-analyze"), "verify", path]
    output = subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)
    assert "raftvec" not in output


def test_package_runs_every_command_over_tls(package_directory, tmp_path):
    directory = package_directory
    with contextlib.ExitStack() as stack:
        ip = stack.enter_context(reserve_loopback_ip()).getsockname()[0]
        subprocess.run([directory / "raftvec", "certs", "--output-dir", tmp_path, ip], check=True)
        options = {
            "config": directory / "deploy/raftvec.toml",
            "http-addr": f"{ip}:{HTTP_PORT}",
            "grpc-addr": f"{ip}:{GRPC_PORT}",
            "peer-addr": f"{ip}:{PEER_PORT}",
            "join": f"{ip}:{PEER_PORT}",
            "data-dir": tmp_path / "data",
            "runtime-dir": stack.enter_context(tempfile.TemporaryDirectory(dir=TMPFS_DIRECTORY)),
            "tls-dir": tmp_path / ip,
            "api-key-file": tmp_path / "api-key",
        }
        flags = [f"--{name}={value}" for name, value in options.items()]
        node = subprocess.Popen([directory / "raftvec", "serve", *flags], stderr=subprocess.PIPE)
        stack.enter_context(node)
        stack.callback(node.kill)
        assert any(json.loads(line)["message"] == "node is listening" for line in node.stderr)
        environment = os.environ | {
            "RAFTVEC_URL": f"https://{ip}:{HTTP_PORT}",
            "RAFTVEC_TLS_DIR": str(tmp_path),
            "RAFTVEC_API_KEY_FILE": str(tmp_path / "api-key"),
        }
        run_every_command(directory / "raftvec", environment, tmp_path)


def run_every_command(binary, environment, directory):
    def run_command(arguments):
        command = [binary, *arguments.split()]
        return subprocess.check_output(command, env=environment, cwd=directory, text=True)

    run_command("cluster init")
    httpx.put(
        f"{environment['RAFTVEC_URL']}/collections/passages",
        json={"vectors": {"size": 1, "distance": "Dot"}},
        headers={"api-key": (directory / "api-key").read_text().strip()},
        verify=ssl.create_default_context(cafile=directory / "ca.pem"),
        timeout=120,
    ).raise_for_status()
    (directory / "in.jsonl").write_text('{"id":1,"vector":{"v1":[2.5]}}\n')
    run_command("generation rename passages v1")
    run_command("import passages in.jsonl")
    run_command("backup passages backups")
    run_command("restore backups --collection copy")
    run_command("export copy out.jsonl")
    assert "copy/0" in run_command("cluster status")
    assert (directory / "out.jsonl").read_text() == (directory / "in.jsonl").read_text()


def test_metrics_name_no_tenant(cluster, http, collection):
    path, tenant = f"/collections/{collection}", {"shard_key": "customer-name"}
    body = {"vectors": {"size": 1, "distance": "Dot"}, "sharding_method": "custom"}
    http.put(path, json=body).raise_for_status()
    http.put(
        f"{path}/points", json=tenant | {"points": [{"id": 1, "vector": [1]}]}
    ).raise_for_status()

    def is_tenant_busy():
        http.post(f"{path}/points/query/batch", json={"searches": [tenant | {"query": [1]}] * 100})
        return "customer-name" in http.get("/raftvec/cluster").text

    wait_until(is_tenant_busy)
    assert "customer-name" not in str([read_metrics(node) for node in cluster.nodes])
    http.delete(path).raise_for_status()
