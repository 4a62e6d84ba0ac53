"""Loopback cluster for the scripts in this directory, whose arguments are BINARY and FIRST_PORT."""

import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BINARY, FIRST_PORT = os.path.abspath(sys.argv[1]), int(sys.argv[2])
IS_CONTROL = "--control" in sys.argv
COLLECTION = "/collections/c"
RAFTVEC = "/raftvec/collections/c"


class Cluster:
    """Loopback nodes with three ports each, and data under TMPDIR."""

    def __init__(self, node_count=3, options=()):
        self.nodes, self.options = list(range(node_count)), list(options)
        self.root = Path(tempfile.mkdtemp(prefix="routing-"))
        self.ports = {node: FIRST_PORT + 3 * node for node in range(16)}
        self.processes, self.thread_state = {}, threading.local()

    def __enter__(self):
        try:
            for node in self.nodes:
                self.start_node(node)
            wait_until(lambda: all(self.send(n, "GET", "/livez")[0] == 200 for n in self.nodes))
            self.run_command("cluster", "init")
            self.wait_ready()
            wait_until(
                lambda: len(self.call(0, "GET", "/raftvec/topology")["nodes"]) == len(self.nodes)
            )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.kill_node(node)
        shutil.rmtree(self.root)

    def start_process(self, node, command):
        with open(self.root / f"n{node}.log", "ab") as log:
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_node(self, node):
        command = [BINARY, "serve", f"--name=n{node}", f"--rack=r{node % 3}", *self.options]
        command += [f"--data-dir={self.root}/n{node}", f"--runtime-dir={self.root}/run{node}"]
        for offset, name in enumerate(("http", "grpc", "peer")):
            command += [f"--{name}-addr=127.0.0.1:{self.ports[node] + offset}"]
        command += ["--join", ",".join(f"127.0.0.1:{self.ports[seed] + 2}" for seed in range(3))]
        self.start_process(node, command)

    def kill_node(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def run_command(self, *arguments, node=0, check=True):
        command = [BINARY, *map(str, arguments), f"--url=http://127.0.0.1:{self.ports[node]}"]
        return subprocess.run(command, check=check, capture_output=True, text=True, timeout=300)

    def wait_ready(self, timeout_s=60):
        wait_until(
            lambda: all(self.send(n, "GET", "/readyz")[0] == 200 for n in self.nodes), timeout_s
        )

    def send(self, node, method, path, body=None, headers=None):
        """Return (status, parsed response). A transport error has status 599."""
        connections = vars(self.thread_state)
        key = f"{self.ports[node]}-{self.processes[node].pid}"
        if key not in connections:
            connections[key] = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=60)
        if isinstance(body, (dict, list)):
            body = json.dumps(body)
        try:
            connections[key].request(method, path, body and body.encode(), headers or {})
            response = connections[key].getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            connections.pop(key).close()
            return 599, repr(error)
        self.thread_state.token = response.getheader("x-raftvec-session")
        try:
            return response.status, json.loads(text)
        except ValueError:
            return response.status, text

    def call(self, node, method, path, body=None, headers=None):
        """Return the result of a request that must succeed. Retry refusals with status 429 and 503."""
        for _ in range(100):
            status, response = self.send(node, method, path, body, headers)
            if status not in (429, 503):
                break
            time.sleep(0.1)
        assert status == 200, f"{method} {path}: status {status}: {str(response)[:400]}"
        return response["result"]

    def create_collection(self, vectors, shard_count, has_tenants=True):
        spec = {"vectors": vectors, "shard_number": shard_count, "replication_factor": 3}
        self.call(
            0, "PUT", COLLECTION, spec | {"sharding_method": "custom" if has_tenants else "auto"}
        )

    def list_replicas(self):
        """Return (shard_index, node, is_leader) for each replica of the collection."""
        return [
            (replica["shard_index"], int(row["node"]["name"][1:]), replica["is_leader"])
            for row in self.call(0, "GET", "/raftvec/cluster")["nodes"]
            for replica in row["replicas"]
            if replica.get("collection") == "c"
        ]

    def find_tenant_name(self, home_shard):
        """Create empty tenants until one has home_shard, and return its name."""
        for index in range(100):
            name = f"tenant-{home_shard}-{index}"
            self.call(0, "PUT", f"{COLLECTION}/shards", {"shard_key": name})
            if self.get_layout(name)["shard_indexes"] == [home_shard]:
                return name
        raise AssertionError(f"no tenant has home_shard={home_shard}")

    def get_layout(self, tenant, node=0):
        layouts = self.call(node, "GET", f"{RAFTVEC}/layouts")["tenants"]
        return next(layout for layout in layouts if layout["name"] == tenant)

    def start_move(self, tenant, shard_indexes, node=0):
        body = {"shard_indexes": shard_indexes} | ({"shard_key": tenant} if tenant else {})
        self.call(node, "POST", f"{RAFTVEC}/move-tenant", body)

    def wait_for_move(self, tenant, node=0, timeout_s=90):
        """Return the tenant's latest move once it has ended."""
        get_move = lambda: self.get_layout(tenant, node)["move"]
        wait_until(lambda: get_move()["state"] in ("finished", "failed"), timeout_s)
        return get_move()

    def move_tenant(self, tenant, shard_indexes, node=0):
        self.start_move(tenant, shard_indexes, node)
        move = self.wait_for_move(tenant, node)
        assert move["state"] == "finished", (
            f"the move of tenant {tenant!r} has not finished: {move}"
        )


def wait_until(condition, timeout_s=60):
    start_time = time.monotonic()
    while not condition():
        assert time.monotonic() - start_time < timeout_s, (
            f"condition is false after timeout_s={timeout_s}"
        )
        time.sleep(0.05)


def run_script(find_violations):
    """Exit with 1 if find_violations() returns messages, 0 if it returns none, and 2 if it raises."""
    try:
        violations = find_violations()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("VIOLATION:", violation)
    print("no violation" if not violations else f"violation_count={len(violations)}")
    sys.exit(1 if violations else 0)
