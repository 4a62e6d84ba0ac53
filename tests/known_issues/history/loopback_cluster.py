"""A loopback cluster of unchanged raftvec processes. Arguments: BINARY FIRST_PORT [--control]."""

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
from collections import namedtuple
from pathlib import Path

BINARY, FIRST_PORT = os.path.abspath(sys.argv[1]), int(sys.argv[2])
IS_CONTROL = "--control" in sys.argv[3:]
LOCAL_ROUTING = {"x-raftvec-routing": "local"}
Response = namedtuple("Response", "status body token")


def wait_until(predicate, timeout_s=30, interval_s=0.05):
    """Returns the first true result of predicate, or raises TimeoutError after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is false after timeout_s={timeout_s}")
        time.sleep(interval_s)
    return result


def run_main(main):
    """Exits with 1 if main returns violations, with 0 if it returns none, and with 2 if it raises."""
    try:
        violations = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("VIOLATION:", violation)
    print("FAILED" if violations else "PASSED")
    sys.exit(1 if violations else 0)


class Cluster:
    """Node i uses the ports FIRST_PORT + 3 * i (HTTP), + 1 (gRPC) and + 2 (peer)."""

    def __init__(self, node_count=3, options=()):
        self.nodes, self.options = list(range(node_count)), list(options)
        self.directory = Path(tempfile.mkdtemp(prefix="raftvec-"))
        self.processes, self.connections = {}, threading.local()

    def __enter__(self):
        try:
            for node in self.nodes:
                self.start_node(node)
            wait_until(
                lambda: all(self.send(node, "GET", "/livez").status == 200 for node in self.nodes)
            )
            self.call("POST", "/raftvec/cluster/init")
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in self.processes:
            self.kill_node(node)
        shutil.rmtree(self.directory)

    def get_peer_options(self, node):
        join_addresses = ",".join(
            f"127.0.0.1:{FIRST_PORT + 3 * other + 2}" for other in self.nodes[:3]
        )
        return [f"--peer-addr=127.0.0.1:{FIRST_PORT + 3 * node + 2}", f"--join={join_addresses}"]

    def start_node(self, node):
        command = [BINARY, "serve", f"--name=n{node}", f"--rack=r{node % 3}", *self.options]
        command += [
            f"--data-dir={self.directory}/n{node}",
            f"--runtime-dir={self.directory}/run{node}",
        ]
        for offset, name in enumerate(("http", "grpc")):
            command += [f"--{name}-addr=127.0.0.1:{FIRST_PORT + 3 * node + offset}"]
        command += self.get_peer_options(node)
        with open(self.directory / f"n{node}.log", "ab") as log:
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_node(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def wait_until_ready(self):
        wait_until(
            lambda: all(
                self.send(node, "GET", "/readyz?full=true").status == 200 for node in self.nodes
            )
        )

    def run_command(self, *arguments):
        command = [BINARY, *map(str, arguments), f"--url=http://127.0.0.1:{FIRST_PORT}"]
        return subprocess.run(
            command, check=True, capture_output=True, text=True, timeout=100
        ).stdout

    def send(self, node, method, path, body=None, headers=None):
        """Sends one request. A transport error has status 599."""
        connections, key = vars(self.connections), f"{node}-{self.processes[node].pid}"
        if key not in connections:
            connections[key] = http.client.HTTPConnection(
                "127.0.0.1", FIRST_PORT + 3 * node, timeout=30
            )
        try:
            content = None if method == "GET" else json.dumps(body or {}).encode()
            connections[key].request(method, path, content, headers or {})
            response = connections[key].getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            connections.pop(key).close()
            return Response(599, repr(error), None)
        body = json.loads(text) if text.startswith(b"{") else text
        return Response(response.status, body, response.headers.get("x-raftvec-session"))

    def call(self, method, path, body=None, headers=None, node=0):
        """Returns the result of a request that must succeed. Retries the statuses 429 and 503."""
        deadline = time.monotonic() + 30
        while (response := self.send(node, method, path, body, headers)).status in (429, 503):
            if time.monotonic() > deadline:
                break
            time.sleep(0.1)
        if response.status != 200:
            raise RuntimeError(
                f"{method} {path} returned status {response.status}: {response.body}"
            )
        return response.body["result"]

    def find_leader(self, collection, shard_index):
        """Returns the node that reports that it leads the shard, or None."""
        for row in self.call("GET", "/raftvec/cluster")["nodes"]:
            for replica in row["replicas"]:
                if (replica["collection"], replica["shard_index"], replica["is_leader"]) == (
                    collection,
                    shard_index,
                    True,
                ):
                    return int(row["node"]["name"][1:])
        return None
