"""A cluster whose nodes and proxies can run different releases, optionally with API keys."""

import signal
import subprocess

from harness.cluster import Cluster, finish_command, get_address
from harness.script import BINARY, SetupError, wait_until

ADMIN_KEY = "a" * 64


class MixedCluster(Cluster):
    """`binaries` maps a node's number to its binary. `key_lines` are further lines of the key file."""

    def __init__(self, binary=BINARY, key_lines=None, **arguments):
        super().__init__(**arguments)
        self.default_binary, self.binaries, self.has_keys = binary, {}, key_lines is not None
        if self.has_keys:
            self.write_key_file(key_lines)
            (self.root / "admin-key").write_text(ADMIN_KEY)
            self.options.append(f"--api-key-file={self.root}/keys")

    def write_key_file(self, key_lines):
        lines = [f'{ADMIN_KEY} {{"role": "admin"}}', *key_lines]
        (self.root / "keys.new").write_text("\n".join(lines) + "\n")
        (self.root / "keys.new").rename(self.root / "keys")

    def start_process(self, node, arguments, launcher):
        binary = self.binaries.get(node, self.default_binary)
        command = [*launcher, binary, *arguments, f"--http-addr={get_address(node)}"]
        with open(self.root / f"n{node}.log", "ab") as log:
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_proxy(self, number, binary=BINARY, options=()):
        """Start a proxy on the HTTP port of `number`, which must not be a node's."""
        self.binaries[number] = binary
        seeds = ",".join(get_address(node, "grpc") for node in self.nodes[:3])
        self.start_process(number, ["proxy", f"--seeds={seeds}", *options], [])
        self.wait_until_ready([number], "/readyz")

    def restart_node(self, node, binary=BINARY, signal_number=signal.SIGTERM):
        """One step of the guide's rolling restart."""
        self.kill_node(node, signal_number)
        self.binaries[node] = binary
        self.start_node(node)
        self.wait_until_ready([node])

    def get_cluster_version(self, node=0):
        return (self.get_status(node) or {}).get("cluster_version")

    def upgrade_nodes(self):
        for node in self.nodes:
            self.restart_node(node)
        wait_until(lambda: self.get_cluster_version() == 4, description="cluster version 4")

    def send(self, node, method, path, body=None, headers=None, timeout_s=60):
        headers = ({"api-key": ADMIN_KEY} if self.has_keys else {}) | (headers or {})
        return super().send(node, method, path, body, headers, timeout_s)

    def start_command(self, node, *arguments, binary=None):
        command = [binary or self.binaries.get(node, self.default_binary), *map(str, arguments)]
        command += [f"--url=http://{get_address(node)}"]
        command += [f"--api-key-file={self.root}/admin-key"] * self.has_keys
        return subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def run_binary(self, binary, *arguments, node=0, timeout_s=120):
        """Return (exit status, output) of a command of `binary`."""
        return finish_command(self.start_command(node, *arguments, binary=binary), timeout_s)

    def check_binary(self, binary, *arguments, node=0):
        exit_status, output = self.run_binary(binary, *arguments, node=node)
        if exit_status != 0:
            raise SetupError(f"{arguments} ended with {exit_status=}: {output}")
        return output
