"""Through a proxy, a tenant that waits for its rate limit makes another's write fail in a failover.

The first tenant has 200 concurrent upserts with a long timeout. The other sends one upsert at a time
while the shard's leader is killed. With --control, the first tenant has 20 concurrent upserts.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.routing_support import start_proxy
from harness.script import IS_CONTROL, run_script, wait_until

PROXY = 3
BULK_WRITER_COUNT = 20 if IS_CONTROL else 200
BULK_TIMEOUT_S, RAMP_UP_S, OBSERVATION_S = 60, 3, 8
ADMIN_KEY, BULK_KEY, OTHER_KEY = "a" * 64, "b" * 64, "c" * 64
KEY_FILE_TEXT = f"""{ADMIN_KEY} {{"role": "admin"}}
{BULK_KEY} {{"role": "read-write", "tenants": ["bulk"], "max_requests_per_s": 10}}
{OTHER_KEY} {{"role": "read-write", "tenants": ["other"]}}
"""


class KeyedCluster(Cluster):
    """A cluster with API keys. Requests and commands have the admin key by default."""

    def __init__(self):
        super().__init__()
        (self.root / "keys").write_text(KEY_FILE_TEXT)
        (self.root / "admin-key").write_text(ADMIN_KEY)
        self.options.append(f"--api-key-file={self.root / 'keys'}")

    def send(self, node, method, path, body=None, headers=None, timeout_s=60):
        headers = {"api-key": ADMIN_KEY} | (headers or {})
        return super().send(node, method, path, body, headers, timeout_s)

    def start_command(self, node, *arguments):
        return super().start_command(node, *arguments, f"--api-key-file={self.root / 'admin-key'}")


def find_leader(cluster):
    """Return the node that accepts a write without forwarding it."""
    body = {"shard_key": "other", "points": [{"id": 0, "vector": [1, 1]}]}
    headers = {"x-raftvec-routing": "local"}
    for node in cluster.nodes:
        if cluster.send(node, "PUT", "/collections/c/points", body, headers)[0] == 200:
            return [node]
    return []


def find_violations():
    with KeyedCluster() as cluster:
        cluster.create_collection("c", sharding_method="custom")
        start_proxy(cluster, PROXY)
        (leader,) = wait_until(lambda: find_leader(cluster), description="a leader")
        stop_event, point_ids, results = threading.Event(), itertools.count(1), []

        def upsert_point(api_key, parameters=""):
            body = {"points": [{"id": next(point_ids), "vector": [1, 1]}]}
            path = f"/collections/c/points{parameters}"
            return cluster.send(PROXY, "PUT", path, body, {"api-key": api_key})

        def write_bulk_tenant():
            while not stop_event.is_set():
                upsert_point(BULK_KEY, f"?timeout={BULK_TIMEOUT_S}")

        def write_other_tenant():
            while not stop_event.is_set():
                start_time = time.monotonic()
                status, content = upsert_point(OTHER_KEY)
                results.append((status, round(time.monotonic() - start_time, 2), content))

        with ThreadPoolExecutor(BULK_WRITER_COUNT + 1) as executor:
            for _ in range(BULK_WRITER_COUNT):
                executor.submit(write_bulk_tenant)
            time.sleep(RAMP_UP_S)
            other_writer = executor.submit(write_other_tenant)
            time.sleep(1)
            cluster.kill_node(leader)
            time.sleep(OBSERVATION_S)
            stop_event.set()
            other_writer.result()
            cluster.kill_node(PROXY)
        print(f"write_count={len(results)} max_duration_s={max(result[1] for result in results)}")
        return [
            f"the other tenant's write gets {status} after {duration_s} s: {content}"
            for status, duration_s, content in results
            if status != 200
        ]


run_script(find_violations)
