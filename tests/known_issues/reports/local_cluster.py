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

import numpy as np

BINARY, FIRST_PORT = os.path.abspath(sys.argv[1]), int(sys.argv[2])
NODES = (0, 1, 2)
IS_CONTROL = "--control" in sys.argv
LOCAL = {"x-raftvec-routing": "local"}


class Cluster:
    """Loopback nodes with three ports each, and data under TMPDIR."""

    def __init__(self, prepare_process=None, node_count=3, rack_count=3, binary=BINARY, options=()):
        self.nodes, self.rack_count = list(range(node_count)), rack_count
        self.binary, self.options = binary, list(options)
        self.root = Path(tempfile.mkdtemp(prefix="stress-"))
        self.ports = {node: FIRST_PORT + 3 * node for node in range(16)}
        self.prepare_process = prepare_process or (lambda node: None)
        self.processes, self.thread_state = {}, threading.local()
        self.stderr_descriptors, self.data_directories, self.names = {}, {}, {}

    def __enter__(self):
        try:
            for node in self.nodes:
                self.start_node(node)
            wait_until(lambda: all(self.send(n, "GET", "/livez")[0] == 200 for n in self.nodes))
            self.run_command("cluster", "init")
            self.wait_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.kill_node(node)
        shutil.rmtree(self.root)

    def start_node(self, node):
        port = self.ports[node]
        command = [
            self.binary,
            "serve",
            f"--name={self.names.get(node, f'n{node}')}",
            f"--rack=r{node % self.rack_count}",
            *self.options,
        ]
        data_directory = self.data_directories.get(node, self.root / f"n{node}")
        command += [f"--data-dir={data_directory}", f"--runtime-dir={self.root}/run{node}"]
        for offset, name in enumerate(("http", "grpc", "peer")):
            command += [f"--{name}-addr=127.0.0.1:{port + offset}"]
        command += ["--join", ",".join(f"127.0.0.1:{p + 2}" for p in list(self.ports.values())[:3])]
        with open(self.root / f"n{node}.log", "ab") as log:
            self.processes[node] = subprocess.Popen(
                command,
                stdout=log,
                stderr=self.stderr_descriptors.get(node, log),
                preexec_fn=lambda: self.prepare_process(node),
            )

    def kill_node(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def reboot_node(self, node):
        """Start a stopped node without its runtime directory."""
        shutil.rmtree(self.root / f"run{node}", ignore_errors=True)
        self.start_node(node)

    def run_command(self, *arguments):
        url = f"--url=http://127.0.0.1:{self.ports[0]}"
        subprocess.run(
            [self.binary, *map(str, arguments), url], check=True, capture_output=True, timeout=600
        )

    def wait_ready(self, timeout_s=60):
        return wait_until(
            lambda: all(self.send(n, "GET", "/readyz")[0] == 200 for n in self.nodes), timeout_s
        )

    def send(self, node, method, path, body=None, headers=None, timeout_s=60):
        """Return (status, response bytes). A transport error has status 599."""
        connections = vars(self.thread_state)
        key = f"{self.ports[node]}-{self.processes[node].pid}-{timeout_s}"
        if key not in connections:
            connections[key] = http.client.HTTPConnection(
                "127.0.0.1", self.ports[node], timeout=timeout_s
            )
        if isinstance(body, (dict, list)):
            body = json.dumps(body)
        try:
            connections[key].request(
                method, path, body.encode() if isinstance(body, str) else body, headers or {}
            )
            response = connections[key].getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            connections.pop(key).close()
            return 599, repr(error).encode()

    def call(self, node, method, path, body=None, headers=None):
        """Return the result of a request that must succeed. Retry status 429."""
        while (response := self.send(node, method, path, body, headers))[0] == 429:
            time.sleep(0.1)
        assert response[0] == 200, f"{method} {path}: status {response[0]}: {response[1][:300]}"
        return json.loads(response[1])["result"]

    def create_collection(self, name, dimension, distance="Cosine", **options):
        body = {
            "vectors": {"size": dimension, "distance": distance},
            "replication_factor": 3,
            "shard_number": 1,
        }
        self.call(0, "PUT", f"/collections/{name}", body | options)

    def import_vectors(self, name, vectors, rows):
        """Import vectors[i] with the id, tenant and payload of rows[i]."""
        np.save(self.root / "vectors.npy", vectors)
        (self.root / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
        self.run_command(
            "import", name, self.root / "vectors.npy", "--metadata", self.root / "rows.jsonl"
        )

    def wait_indexed(self, name):
        path, headers = f"/collections/{name}", LOCAL if len(self.nodes) == 3 else None
        return wait_until(
            lambda: all(
                self.call(n, "GET", path, None, headers)["status"] == "green" for n in self.nodes
            ),
            600,
        )

    def get_metric(self, node, name, collection=""):
        """Return the sum of the samples of a metric, or None if the node does not respond."""
        status, body = self.send(node, "GET", "/metrics", timeout_s=3)
        lines = [
            line for line in body.decode().splitlines() if line.startswith((name + "{", name + " "))
        ]
        return (
            sum(float(line.split()[-1]) for line in lines if collection in line)
            if status == 200
            else None
        )

    def find_leader(self, collection):
        """Return the node that leads the only shard of the collection, or None."""
        running_nodes = [node for node in self.nodes if self.processes[node].poll() is None]
        label = f'collection="{collection}"'
        return next(
            (n for n in running_nodes if self.get_metric(n, "raftvec_replica_leader", label)), None
        )

    def read_log(self, node):
        return (self.root / f"n{node}.log").read_text(errors="replace")

    def get_status_value(self, node, field="VmRSS"):
        """Return a field of /proc/PID/status, or 0 if the process has exited."""
        try:
            text = Path(f"/proc/{self.processes[node].pid}/status").read_text()
            return int(text.split(field + ":")[1].split()[0])
        except (OSError, IndexError):
            return 0

    def get_memory_mib(self, field="VmRSS"):
        return [self.get_status_value(node, field) // 1024 for node in self.nodes]

    def get_cpu_seconds(self):
        texts = [
            Path(f"/proc/{self.processes[n].pid}/stat").read_text().split() for n in self.nodes
        ]
        return np.array([(int(fields[13]) + int(fields[14])) / 100 for fields in texts])


def wait_until(condition, timeout_s=60):
    """Return the seconds until condition() is true."""
    start = time.monotonic()
    while not condition():
        assert time.monotonic() - start < timeout_s, (
            f"condition is false after timeout_s={timeout_s}"
        )
        time.sleep(0.05)
    return time.monotonic() - start


def generate_vectors(row_count, dimension, seed=0):
    """Return float32 vectors from 200 clusters in a 24-dimensional subspace, plus noise."""
    model, random = np.random.default_rng(1234), np.random.default_rng(seed)
    centers, projection = model.normal(size=(200, 24)), model.normal(size=(24, dimension)) / 5
    latent = centers[random.integers(200, size=row_count)] + 0.6 * random.normal(
        size=(row_count, 24)
    )
    noise = random.standard_normal((row_count, dimension), dtype=np.float32)
    return latent.astype(np.float32) @ projection.astype(np.float32) + 0.1 * noise


def encode_vector(vector):
    return json.dumps(np.round(vector.astype(float), 4).tolist())


def run_test(find_failures):
    """Exit with 1 if find_failures() returns messages, 0 if it returns none, and 2 if it raises."""
    try:
        failures = find_failures()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("\n".join(f"FAILED: {failure}" for failure in failures) or "passed")
    sys.exit(1 if failures else 0)
