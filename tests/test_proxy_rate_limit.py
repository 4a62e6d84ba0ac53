"""How a tenant key's keyed writes through a proxy count against its `max_requests_per_s`."""

import json
import time

import pytest
from local_cluster import run_cluster, run_proxy

PATH = "/collections/passages"
RATE = 10
SHARD_COUNT = 2
KEYS = {
    "admin-key": {"role": "admin"},
    "whole-key": {"role": "read-write", "tenants": ["whole"], "max_requests_per_s": RATE},
    "split-key": {"role": "read-write", "tenants": ["split"], "max_requests_per_s": RATE},
    "slow-key": {"role": "read-write", "tenants": ["whole"], "max_requests_per_s": 1},
}
# Each shard of a split tenant gets some of these.
POINTS = [{"id": id_, "vector": [1]} for id_ in range(50)]


@pytest.fixture
def servers(binary, tmp_path):
    """A single node, since each node has its own limit, and a proxy that knows both tenants."""
    key_path = tmp_path / "keys"
    key_path.write_text("".join(f"{key} {json.dumps(scope)}\n" for key, scope in KEYS.items()))
    arguments = [f"--api-key-file={key_path}"]
    with (
        run_cluster(
            binary, tmp_path, racks=["r1"], arguments=arguments, admin_key="admin-key"
        ) as cluster,
        run_proxy(binary, tmp_path, cluster.nodes) as proxy,
        proxy.connect("admin-key") as admin,
    ):
        proxy.wait_until_ready()
        spec = {
            "vectors": {"size": 1, "distance": "Dot"},
            "sharding_method": "custom",
            "shard_number": SHARD_COUNT,
            "replication_factor": 1,
        }
        admin.put(PATH, json=spec).raise_for_status()
        body = {"shard_key": "split", "shards_number": SHARD_COUNT}
        admin.put(f"{PATH}/shards", json=body).raise_for_status()
        for tenant in ["whole", "split"]:
            body = {"shard_key": tenant, "points": POINTS}
            admin.put(f"{PATH}/points", json=body).raise_for_status()
        yield cluster.nodes[0], proxy


def send_keyed_writes(proxy, api_key, write_count):
    with proxy.connect(api_key) as client:
        for index in range(write_count):
            headers = {"idempotency-key": str(index)}
            response = client.put(f"{PATH}/points", json={"points": POINTS}, headers=headers)
            assert response.status_code == 200, response.text


def count_rate_limited_calls(node):
    with node.connect("admin-key") as admin:
        lines = admin.get("/metrics").raise_for_status().text.splitlines()
    prefix, label = "raftvec_refusals_total{", 'cause="RATE_LIMITED"'
    counts = [
        float(line.split()[-1]) for line in lines if line.startswith(prefix) and label in line
    ]
    assert counts, f"no metric has {label}"
    return sum(counts)


def test_write_to_one_shard_counts_once(servers):
    node, proxy = servers
    # The rest of the burst is for the proxy's check of the key and its topology refresh.
    send_keyed_writes(proxy, "whole-key", RATE - 3)
    assert count_rate_limited_calls(node) == 0


def test_write_to_a_split_tenant_counts_for_each_shard_and_waits_for_the_limit(servers):
    write_count, start_time = 2 * RATE, time.monotonic()
    send_keyed_writes(servers[1], "split-key", write_count)
    assert write_count * SHARD_COUNT <= RATE * (1 + time.monotonic() - start_time)


def test_writes_succeed_at_a_limit_of_one(servers):
    send_keyed_writes(servers[1], "slow-key", 3)
