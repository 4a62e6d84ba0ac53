"""Deleting a one-item tenant takes over twice the CPU time if its shard has 40,000 other tenants.

Each save of a snapshot visits the index of every tenant (journal 2300). Two one-shard collections
each get DELETION_COUNT one-item tenants, which are then deleted in turn. The second collection
also has OTHER_TENANT_COUNT other tenants, which is 400 with --control.
"""

import json
import os
import time
from pathlib import Path

import numpy as np

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

DELETION_COUNT, OTHER_TENANT_COUNT, MAX_RATIO = 400, 400 if IS_CONTROL else 40_000, 2
DIMENSION = 4


def get_cpu_seconds(cluster):
    """Return the user and system CPU time of all nodes together."""
    paths = [Path(f"/proc/{process.pid}/stat") for process in cluster.processes.values()]
    tick_count = sum(int(field) for path in paths for field in path.read_text().split()[13:15])
    return tick_count / os.sysconf("SC_CLK_TCK")


def measure_deletion_ms(cluster, collection, other_tenant_count):
    config = {"size": DIMENSION, "distance": "Cosine"}
    cluster.create_collection(collection, vectors=config, sharding_method="custom")
    tenants = [f"customer-{index}" for index in range(DELETION_COUNT + other_tenant_count)]
    vector_path, metadata_path = cluster.root / "vectors.npy", cluster.root / "metadata.jsonl"
    np.save(vector_path, np.random.default_rng(0).random((len(tenants), DIMENSION), np.float32))
    metadata_path.write_text("\n".join(json.dumps({"id": 1, "tenant": name}) for name in tenants))
    cluster.check_command(0, "import", collection, vector_path, "--metadata", metadata_path)
    time.sleep(5)
    start_cpu_s = get_cpu_seconds(cluster)
    for tenant in tenants[:DELETION_COUNT]:
        cluster.call(0, "POST", f"/collections/{collection}/shards/delete", {"shard_key": tenant})
    return (get_cpu_seconds(cluster) - start_cpu_s) * 1000 / DELETION_COUNT


def find_violations():
    with Cluster() as cluster:
        baseline_ms = measure_deletion_ms(cluster, "small", 0)
        deletion_ms = measure_deletion_ms(cluster, "large", OTHER_TENANT_COUNT)
    ratio = deletion_ms / baseline_ms
    print(f"{OTHER_TENANT_COUNT=}: {deletion_ms=:.1f}, {baseline_ms=:.1f}, {ratio=:.2f}")
    return [f"CPU time per deletion: {ratio=:.2f} is over {MAX_RATIO}"] if ratio > MAX_RATIO else []


run_script(find_violations)
