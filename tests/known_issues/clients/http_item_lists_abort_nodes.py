"""Concurrent HTTP upserts of 100,000 small points abort every node that receives them.

Promise: docs/limits.md, a request that does not fit in memory gets OVERLOADED or MEMORY_FULL.
Trigger: each of three empty nodes under RLIMIT_DATA of 1 GiB gets 64 concurrent upserts of 1.5 MB.
The control sends bodies of the same size with 100 points.
Cause: estimate_json_element_bytes charges only the lists of filters, so an item of 15 bytes counts
60 bytes, and occupies several hundred once parsed and routed.
Harness: tests/known_issues/clients.
"""

import collections
import json
import resource
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_check


def find_violations():
    with Cluster(resource_limits={resource.RLIMIT_DATA: 1 << 30}) as cluster:
        cluster.create_collection("c", has_tenants=False)
        ids = list(range(100 if IS_CONTROL else 100_000))
        batch = {"ids": ids, "vectors": [[item_id % 317, item_id % 991] for item_id in ids]}
        body = json.dumps({"batch": batch}, separators=(",", ":")).ljust(1_550_000).encode()

        def send_upsert(node):
            return cluster.send(node, "PUT", "/collections/c/points", body)[0]

        with ThreadPoolExecutor(192) as executor:
            print(collections.Counter(executor.map(send_upsert, cluster.nodes * 64)))
        time.sleep(2)
        return [
            f"node {node} exited: {cluster.read_log(node).splitlines()[-2:]}"
            for node in cluster.list_exited_processes()
        ]


run_check(find_violations)
