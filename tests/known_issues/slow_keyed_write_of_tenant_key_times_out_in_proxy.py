"""Through a proxy, a slow write with a tenant's API key and an Idempotency-Key gets 504.

To make a bulk edit slow on any machine, the node runs for only a part of each 100 ms.
`--control` omits the Idempotency-Key, so that the proxy extends the timeout.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, get_address
from harness.script import IS_CONTROL, SetupError, run_script

ADMIN_KEY, TENANT_KEY = "a" * 64, "b" * 64
PROXY, POINTS = 1, "/collections/items/points"
ITEM_COUNT, BATCH_SIZE = 95_000, 5_000
THROTTLE_DURATION_S, DEFAULT_TIMEOUT_S = 7, 4.5


class AuthenticatedCluster(Cluster):
    def initialize(self):
        (self.root / "admin_key").write_text(ADMIN_KEY)
        (self.root / "keys").write_text(
            f'{ADMIN_KEY} {{"role": "admin"}}\n'
            f'{TENANT_KEY} {{"role": "read-write", "tenants": ["acme"]}}\n'
        )
        self.options = [f"--api-key-file={self.root}/keys"]
        super().initialize()
        self.start_process(PROXY, ["proxy", f"--seeds={get_address(0, 'grpc')}"], [])
        self.wait_until_ready([PROXY], "/livez")

    def send(self, node, method, path, body=None, headers=None, timeout_s=60):
        headers = {"api-key": ADMIN_KEY} | (headers or {})
        return super().send(node, method, path, body, headers, timeout_s)

    def start_command(self, node, *arguments):
        return super().start_command(node, *arguments, f"--api-key-file={self.root}/admin_key")


def find_violations():
    with AuthenticatedCluster(1) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_collection("items", sharding_method="custom", replication_factor=1)
        payload = {f"field_{index}": "text " * 4 for index in range(20)}
        headers = {"api-key": TENANT_KEY}
        for first_id in range(0, ITEM_COUNT, BATCH_SIZE):
            point_ids = range(first_id, first_id + BATCH_SIZE)
            points = [{"id": id_, "vector": [id_, 1], "payload": payload} for id_ in point_ids]
            cluster.call(PROXY, "PUT", POINTS, {"shard_key": "acme", "points": points}, headers)
        if not IS_CONTROL:
            headers["Idempotency-Key"] = "key"
        body = {"shard_key": "acme", "filter": {}, "payload": {"owner": "legal"}}
        start_time = time.monotonic()
        edit = executor.submit(cluster.send, PROXY, "POST", f"{POINTS}/payload", body, headers)
        while not edit.done() and time.monotonic() - start_time < THROTTLE_DURATION_S:
            cluster.signal_node(0, signal.SIGSTOP)
            time.sleep(0.098)
            cluster.signal_node(0, signal.SIGCONT)
            time.sleep(0.002)
        status, content = edit.result()
        duration_s = time.monotonic() - start_time
        if status == 200 and duration_s < DEFAULT_TIMEOUT_S:
            raise SetupError(f"the edit was too fast: {duration_s=:.1f}")
        return [] if status == 200 else [f"{status=} after {duration_s:.1f} s: {content}"]


run_script(find_violations)
