"""A cluster of `raftvec serve` processes on loopback addresses."""

import contextlib
import secrets
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import httpx

# These ports are below the ephemeral range, so no outgoing connection takes one during a restart.
RESERVATION_PORT, HTTP_PORT, GRPC_PORT, PEER_PORT = range(16332, 16336)
TIMEOUT_S = 120
TMPFS_DIRECTORY = "/dev/shm"  # noqa: S108 - only the parent of a private directory


def wait_until(get_result):
    """Returns the first true result of `get_result`. A connection error counts as false."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        with contextlib.suppress(httpx.TransportError):
            if result := get_result():
                return result
        assert time.monotonic() < deadline, f"{get_result} was false for {TIMEOUT_S} s"
        time.sleep(0.05)


def reserve_loopback_ip():
    """Returns a socket that keeps other test clusters from choosing its IP address."""
    while True:
        ip = ".".join(["127", *(str(1 + secrets.randbelow(254)) for _ in range(3))])
        with contextlib.suppress(OSError):
            return socket.create_server((ip, RESERVATION_PORT))


class Server:
    """A process with the HTTP API."""

    def __init__(self, name, ip, directory, command):
        self.name = name
        self.url = f"http://{ip}:{HTTP_PORT}"
        self.log_path = directory / f"{name}.log"
        self.command = [*command, f"--http-addr={ip}:{HTTP_PORT}"]
        self.start()

    def start(self):
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.command, stderr=log)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def connect(self, api_key=None):
        """Returns an HTTP client whose timeouts suit a loaded machine."""
        headers = {"api-key": api_key} if api_key else {}
        return httpx.Client(
            base_url=self.url, headers=headers, params={"timeout": TIMEOUT_S}, timeout=TIMEOUT_S
        )

    def wait_until_ready(self):
        wait_until(lambda: httpx.get(f"{self.url}/readyz").is_success)


class Node(Server):
    def __init__(self, name, ip, directory, command):
        self.grpc_address = f"{ip}:{GRPC_PORT}"
        self.data_directory = directory / name
        options = [
            f"--name={name}",
            f"--data-dir={self.data_directory}",
            f"--grpc-addr={self.grpc_address}",
            f"--peer-addr={ip}:{PEER_PORT}",
        ]
        super().__init__(name, ip, directory, [*command, *options])

    def change_ip(self, ip):
        """Takes effect at the next start."""
        old_ip = self.grpc_address.split(":")[0]
        self.command = [
            str(argument).replace(f"={old_ip}:", f"={ip}:") for argument in self.command
        ]
        self.url, self.grpc_address = f"http://{ip}:{HTTP_PORT}", f"{ip}:{GRPC_PORT}"


class Cluster:
    def __init__(self, nodes):
        self.nodes = nodes

    def initialize(self, admin_key):
        with self.nodes[0].connect(admin_key) as client:
            wait_until(lambda: client.post("/raftvec/cluster/init").is_success)
        for node in self.nodes:
            node.wait_until_ready()


@contextlib.contextmanager
def run_cluster(  # noqa: PLR0913 - the options are keyword-only
    binary,
    directory,
    *,
    racks=("r1", "r2", "r3"),
    arguments=(),
    node_arguments=None,
    admin_key=None,
):
    """Runs an initialized cluster with one node for each element of `racks`.

    `node_arguments` has a list of further arguments for each node.
    """
    with contextlib.ExitStack() as stack:
        runtime_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=TMPFS_DIRECTORY))
        ips = [stack.enter_context(reserve_loopback_ip()).getsockname()[0] for _ in racks]
        command = [binary, "serve", *(f"--join={ip}:{PEER_PORT}" for ip in ips[:3]), *arguments]
        nodes = []
        for number, (ip, rack) in enumerate(zip(ips, racks, strict=True), start=1):
            name = f"n{number}"
            options = [f"--rack={rack}", f"--runtime-dir={Path(runtime_directory, name)}"]
            options += node_arguments[number - 1] if node_arguments else []
            nodes.append(Node(name, ip, directory, command + options))
            stack.callback(nodes[-1].kill)
        cluster = Cluster(nodes)
        cluster.initialize(admin_key)
        yield cluster


@contextlib.contextmanager
def run_proxy(
    binary: Path, directory: Path, seeds: Sequence[Node], arguments: Sequence[str] = ()
) -> Iterator[Server]:
    """Runs a proxy, without waiting for it."""
    with reserve_loopback_ip() as reservation:
        command = [binary, "proxy", *(f"--seeds={node.grpc_address}" for node in seeds), *arguments]
        ip = reservation.getsockname()[0]
        proxy = Server("proxy", ip, directory, [*command, f"--grpc-addr={ip}:{GRPC_PORT}"])
        try:
            yield proxy
        finally:
            proxy.kill()
