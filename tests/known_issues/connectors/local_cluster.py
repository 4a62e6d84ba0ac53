"""Three-node loopback cluster for the scripts in this directory.

Their arguments are BINARY, FIRST_PORT and optionally --control. Data is stored under TMPDIR.
"""

import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
NODE_COUNT = 3


class Cluster:
    """Runs NODE_COUNT nodes, each with three consecutive ports."""

    def __init__(self, options=()):
        self.binary, self.first_port = os.path.abspath(sys.argv[1]), int(sys.argv[2])
        self.options = list(options)
        self.root = Path(tempfile.mkdtemp(prefix="cluster-"))
        self.processes = {}

    def __enter__(self):
        try:
            self.start_nodes()
            wait_until(
                lambda: all(self.send("GET", "/livez", node=n)[0] == 200 for n in self.processes)
            )
            self.run_command("cluster", "init")
            self.wait_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_nodes()
        shutil.rmtree(self.root)

    def get_port(self, node=0):
        return self.first_port + 3 * node

    def get_url(self, node=0):
        return f"http://127.0.0.1:{self.get_port(node)}"

    def start_nodes(self):
        peers = ",".join(f"127.0.0.1:{self.get_port(node) + 2}" for node in range(NODE_COUNT))
        for node in range(NODE_COUNT):
            command = [
                self.binary,
                "serve",
                f"--name=n{node}",
                f"--rack=r{node}",
                f"--join={peers}",
            ]
            command += [f"--data-dir={self.root}/n{node}", f"--runtime-dir={self.root}/run{node}"]
            for offset, name in enumerate(("http", "grpc", "peer")):
                command.append(f"--{name}-addr=127.0.0.1:{self.get_port(node) + offset}")
            with open(self.root / f"n{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen(
                    command + self.options, stdout=log, stderr=log
                )

    def kill_nodes(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def restart_nodes(self):
        self.kill_nodes()
        time.sleep(0.5)
        self.start_nodes()
        self.wait_ready()

    def run_command(self, *arguments):
        command = [self.binary, *map(str, arguments), f"--url={self.get_url()}"]
        return subprocess.run(
            command, check=True, capture_output=True, text=True, timeout=120
        ).stdout

    def wait_ready(self):
        wait_until(
            lambda: all(
                self.send("GET", "/readyz?full=true", node=n)[0] == 200 for n in self.processes
            )
        )

    def send(self, method, path, body=None, headers=None, node=0):
        """Return (status, parsed response). A str body is sent as it is. A transport error has status 599."""
        if isinstance(body, (dict, list)):
            body = json.dumps(body)
        connection = http.client.HTTPConnection("127.0.0.1", self.get_port(node), timeout=90)
        try:
            connection.request(method, path, None if body is None else body.encode(), headers or {})
            response = connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 599, repr(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(text)
        except ValueError:
            return response.status, text

    def call(self, method, path, body=None, headers=None, node=0):
        """Return the result of a request that must succeed. Retry status 429 and 503 for up to 30 s."""
        for _ in range(300):
            status, response = self.send(method, path, body, headers, node)
            if status not in (429, 503):
                break
            time.sleep(0.1)
        if status != 200:
            raise RuntimeError(f"{method} {path}: status {status}: {str(response)[:400]}")
        return response["result"]


def wait_until(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition is false after timeout_s={timeout_s}")
        time.sleep(0.05)


def run_script(find_failures, options=()):
    """Exit with 1 if find_failures(cluster) returns any message, 0 if none, and 2 if it raises."""
    try:
        with Cluster(options) as cluster:
            failures = list(find_failures(cluster))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for failure in failures:
        print("FAIL:", failure)
    if not failures:
        print("OK")
    sys.exit(1 if failures else 0)
