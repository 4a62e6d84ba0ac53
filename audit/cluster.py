"""Local processes, the choice of a transport, and the history file."""

import asyncio
import json
import os
import random
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from audit.machines import Machine, run_tool
from audit.model import Json, Request, Response
from audit.transports import GrpcClient

HTTP_PORT, GRPC_PORT, PEER_PORT = 22333, 22334, 22335
SUBNET = "127.250.0"
CLIENT_HOST = f"{SUBNET}.98"
PROXY_HOST = f"{SUBNET}.99"


@dataclass
class Node:
    """One node, on a machine of its own."""

    name: str
    rack: str
    host: str
    binary: Path
    data_directory: Path
    runtime_directory: Path
    machine: Machine
    process: asyncio.subprocess.Process | None = None
    options: tuple[str, ...] = ()

    def send_signal(self, number: signal.Signals) -> None:
        """Signals the node's process if it runs."""
        if self.process and self.process.returncode is None:
            self.process.send_signal(number)


async def wait_until(condition: Callable[[], Awaitable[bool]], timeout_s: float) -> bool:
    """Returns whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if await condition():
            return True
        await asyncio.sleep(0.3)
    return False


class Cluster:
    """Starts and stops nodes, sends requests, and records events."""

    def __init__(self, directory: Path, racks: list[str], binary: Path) -> None:
        """Creates one machine and node for each element of `racks`."""
        directory.mkdir(parents=True)
        self.directory = directory
        runtime_root = directory / "runtime"
        runtime_root.mkdir()
        run_tool("mount", "-t", "tmpfs", "tmpfs", runtime_root)
        self.history = (directory / "history.jsonl").open("w", buffering=1)
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        # aiohttp repeats a PUT whose connection breaks, which hides an unknown outcome.
        self.http._retry_connection = False  # noqa: SLF001
        self.grpc = GrpcClient(runtime_root, GRPC_PORT)
        self.nodes = []
        for number, rack in enumerate(racks, 1):
            name, host = f"n{number}", f"{SUBNET}.{number}"
            machine = Machine(directory, name, host)
            directories = (machine.volume / "data", runtime_root / name)
            self.nodes.append(Node(name, rack, host, binary, *directories, machine))
        self.proxy_host = PROXY_HOST
        run_tool("ip", "address", "add", f"{PROXY_HOST}/24", "dev", "audit0", "scope", "global")
        self.proxy: asyncio.subprocess.Process | None = None
        self.hosts = [node.host for node in self.nodes]
        self.disk_change_count = 0
        self.has_new_release = False
        self.node_options: list[str] = []
        self.default_headers: dict[str, str] = {}
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith("AWS_")}

    def choose_api(self, generator: random.Random, *, is_native: bool | None = None) -> str:
        """Returns `native`, `http` or `qdrant`. Only the last two share session tokens."""
        if is_native or (is_native is None and generator.random() < 1 / 3):
            return "native"
        return generator.choice(["http", "qdrant"]) if self.has_new_release else "http"

    def choose_host(self, generator: random.Random, api: str) -> str:
        """Returns a node or the proxy, which lacks the native API."""
        return generator.choice(self.hosts[: len(self.nodes)] if api == "native" else self.hosts)

    def record_event(self, event_type: str, **fields: object) -> None:
        """Appends an event to the history. `end` is the current Unix time unless it is given."""
        self.history.write(json.dumps({"type": event_type, "end": time.time(), **fields}) + "\n")

    async def send_request(  # noqa: PLR0913
        self,
        host: str,
        method: str,
        path: str,
        body: Json | None = None,
        *,
        headers: dict[str, str] | None = None,
        timeout_s: float = 6,
        api: str = "http",
        max_staleness_ms: int | None = None,
    ) -> Response:
        """Sends one request, without retries."""
        headers = self.default_headers | (headers or {})
        request = Request(method, path, body, headers, timeout_s, max_staleness_ms)
        if api != "http":
            send_call = (
                self.grpc.send_native_call if api == "native" else self.grpc.send_qdrant_call
            )
            # A call to an isolated node can outlast its gRPC deadline by over 30 s.
            try:
                return await asyncio.wait_for(send_call(host, request), timeout_s + 0.5)
            except TimeoutError:
                return Response(0, {"status": "TimeoutError"})
        if max_staleness_ms is not None:
            path += f"?max_staleness_ms={max_staleness_ms}"
        try:
            async with self.http.request(
                method,
                f"http://{host}:{HTTP_PORT}{path}",
                json=body,
                headers=headers,
                timeout=aiohttp.ClientTimeout(total=timeout_s),
            ) as response:
                text = await response.text()
                parsed = json.loads(text) if text.startswith("{") else {"status": text}
                token = response.headers.get("x-raftvec-session", "")
                return Response(response.status, parsed, token)
        except (aiohttp.ClientError, TimeoutError) as error:
            return Response(0, {"status": type(error).__name__})

    async def spawn_process(self, log_name: str, *command: object) -> asyncio.subprocess.Process:
        """Starts `command` with its output appended to the log `log_name`."""
        with (self.directory / f"{log_name}.log").open("a") as log:
            # Without its own session, a paused node gets SIGHUP when the caller's shell exits.
            return await asyncio.create_subprocess_exec(
                *map(str, command),
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=self.environment,
                cwd=self.directory,
            )

    async def run_command(self, *command: object, log_name: str = "commands") -> bool:
        """Returns whether `command` succeeded within 90 s."""
        process = await self.spawn_process(log_name, *command)
        try:
            return await asyncio.wait_for(process.wait(), 90) == 0
        except TimeoutError:
            return False
        finally:
            if process.returncode is None:
                process.kill()

    async def start_nodes(self, *nodes: Node) -> None:
        """Starts those of `nodes` that are stopped."""
        seeds = ",".join(f"{node.host}:{PEER_PORT}" for node in self.nodes[:3])
        for node in nodes:
            if node.process is None:
                self.record_event("process", action="start", node=node.name)
                node.process = await self.spawn_process(
                    node.name,
                    *node.machine.command_prefix,
                    node.binary,
                    "serve",
                    f"--name={node.name}",
                    f"--rack={node.rack}",
                    f"--data-dir={node.data_directory}",
                    f"--runtime-dir={node.runtime_directory}",
                    f"--http-addr={node.host}:{HTTP_PORT}",
                    f"--grpc-addr={node.host}:{GRPC_PORT}",
                    f"--peer-addr={node.host}:{PEER_PORT}",
                    f"--join={seeds}",
                    *self.node_options,
                    *node.options,
                )

    async def start_proxy(self, binary: Path) -> None:
        """Starts a proxy and adds it to the hosts that clients use."""
        seeds = ",".join(f"{node.host}:{GRPC_PORT}" for node in self.nodes[:3])
        options = [f"--seeds={seeds}", f"--http-addr={PROXY_HOST}:{HTTP_PORT}"]
        options.append(f"--grpc-addr={PROXY_HOST}:{GRPC_PORT}")
        self.proxy = await self.spawn_process("proxy", binary, "proxy", *options)
        self.hosts.append(self.proxy_host)

    async def stop_nodes(
        self, *nodes: Node, reboot: bool = False, number: signal.Signals = signal.SIGKILL
    ) -> None:
        """Stops `nodes` together. A `reboot` also deletes their runtime directories."""
        for node in nodes:
            if node.process and node.process.returncode is not None:
                detail = f"{node.name} exited with {node.process.returncode}"
                self.record_event("violation", check="unexpected_exit", detail=detail)
            node.send_signal(number)
            self.record_event("process", action=number.name, node=node.name, reboot=reboot)
        for node in nodes:
            if node.process:
                await node.process.wait()
                node.process = None
            if reboot:
                shutil.rmtree(node.runtime_directory, ignore_errors=True)

    async def cut_power(self, *nodes: Node) -> None:
        """Stops `nodes` without closing their connections, and discards their unsynced writes."""
        for node in nodes:
            (node.machine.volume / "unsynced").write_text("unsynced")
            node.send_signal(signal.SIGSTOP)
        for node in nodes:
            node.machine.shut_down_volume()
        for node in nodes:
            node.machine.block_hosts([*self.hosts, CLIENT_HOST])
        await self.stop_nodes(*nodes, reboot=True)
        for node in nodes:

            async def unmount_volume(volume: Path = node.machine.volume) -> bool:
                return await self.run_command("umount", volume, log_name="umount")

            # The node's child process holds its files for a moment longer.
            if not await wait_until(unmount_volume, 30):
                message = f"volume {node.machine.volume} is still in use after 30 s"
                raise TimeoutError(message)
            node.machine.mount_volume()
            node.machine.block_hosts([])
            path = node.machine.volume / "unsynced"
            has_survived = path.exists() and path.stat().st_size > 0
            path.unlink(missing_ok=True)
            outcome = "kept_unsynced_file" if has_survived else "lost_unsynced_file"
            self.record_event("power_loss", node=node.name, outcome=outcome)

    async def close_cluster(self) -> None:
        """Stops all processes. The mounts end with this process's namespace."""
        await self.stop_nodes(*self.nodes)
        if self.proxy and self.proxy.returncode is not None:
            detail = f"the proxy exited with {self.proxy.returncode}"
            self.record_event("violation", check="unexpected_exit", detail=detail)
        elif self.proxy:
            self.proxy.kill()
            await self.proxy.wait()
        await self.http.close()
