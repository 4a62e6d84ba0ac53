"""Three loops whose faults overlap: processes and disks, the network, and clocks and syncs."""

import asyncio
import errno
import json
import mmap
import os
import random
import shutil
import signal
import struct
import time
from pathlib import Path

from audit.cluster import CLIENT_HOST, Node, wait_until
from audit.linearizability.torn_writes import read_files, tear_files
from audit.linearizability.workload import ADMIN_KEY, TENANT_KEY, Workload
from audit.machines import run_tool

CLOCK_OFFSET, SYNC_DELAY, SYNC_ERRNO = range(3)
RECOVERY_TIMEOUT_S = 90
STALL_US = 10**9
PROCESS_FAULTS = [
    "kill",
    "terminate",
    "pause",
    "power_loss",
    "wipe",
    "old_disk",
    "full_disk",
    "failed_sync",
    "drain",
    "overload",
]
PROCESS_FAULTS += [
    "corruption",
    "proxy_restart",
    "idle_period",
    "long_outage",
    "crash_before_power_loss",
    "rolling_restart",
]
PROCESS_FAULTS += ["stalled_disk", "torn_write", "replaced_machine", "replacement_during_stall"]
NETWORK_FAULTS = ["partition", "packet_loss", "slow_link"]
ENVIRONMENT_FAULTS = ["clock_step", "slow_sync", "key_revocation"]


class Injector:
    """Each `inject_` method is one fault."""

    def __init__(self, workload: Workload, shim_path: Path) -> None:
        """Gives each node the shim at `shim_path` and a file of API keys."""
        self.workload, self.cluster, self.nodes = workload, workload.cluster, workload.cluster.nodes
        self.generator, self.is_settling = random.Random(workload.options.seed + 1), False
        self.has_failed = False
        self.controls: dict[str, mmap.mmap] = {}
        for node in self.nodes:
            path = self.cluster.directory / f"{node.name}.control"
            path.write_bytes(bytes(24))
            self.controls[node.name] = mmap.mmap(os.open(path, os.O_RDWR), 24)
            node.machine.command_prefix += [
                "env",
                f"LD_PRELOAD={shim_path}",
                f"FAULT_CONTROL_FILE={path}",
            ]
            node.options = (f"--api-key-file={self.write_key_file(node)}",)

    def write_key_file(self, node: Node, *, has_tenant_key: bool = True) -> Path:
        """Replaces the node's file of API keys, and returns its path."""
        permissions = {"role": "read-write", "tenants": [f"t{number}" for number in range(1000)]}
        permissions["max_requests_per_s"] = self.workload.options.tenant_key_rate
        lines = [
            f'{ADMIN_KEY} {{"role": "admin"}}\n',
            f"{TENANT_KEY} {json.dumps(permissions)}\n" * has_tenant_key,
        ]
        path = self.cluster.directory / f"{node.name}.new_keys"
        path.write_text("".join(lines))
        return path.rename(path.with_suffix(".keys"))

    def set_control(self, node: Node, index: int, value: int) -> None:
        """Sets a value that the node's preloaded shim reads."""
        struct.pack_into("q", self.controls[node.name], 8 * index, value)

    def choose_nodes(self, *counts: int) -> list[Node]:
        """Returns as many random nodes as one of `counts`, and announces a fault."""
        nodes = self.generator.sample(
            self.nodes, min(len(self.nodes), self.generator.choice(counts))
        )
        self.cluster.record_event("fault_nodes", nodes=[node.name for node in nodes])
        self.workload.fault_event.set()
        self.workload.fault_event.clear()
        return nodes

    async def sleep_randomly(self, limit_s: float) -> None:
        """Sleeps for up to `limit_s`."""
        await asyncio.sleep(self.generator.uniform(0, limit_s))

    async def wait_for_recovery(self, label: str) -> bool:
        """Waits until all replicas have caught up. The other loops stop after 10 s of this."""
        start = time.time()

        async def is_recovered() -> bool:
            self.is_settling = time.time() > start + 10
            for node in self.nodes:
                if (
                    await self.workload.send_http(
                        node.host, "GET", "/readyz?full=true", timeout_s=1
                    )
                )[0] != 200:
                    return False
            return self.workload.last_acknowledged_start > start

        has_recovered = await wait_until(is_recovered, RECOVERY_TIMEOUT_S)
        self.is_settling = False
        self.cluster.record_event("recovery", label=label, duration_s=time.time() - start)
        if not has_recovered:
            self.has_failed = True
            statuses = [
                (await self.workload.send_http(node.host, "GET", "/raftvec/cluster"))[1]
                for node in self.nodes
            ]
            self.workload.record_violation("no_recovery", label=label, statuses=statuses)
        return has_recovered

    async def inject_kill(self) -> None:
        """Kills or reboots some or all nodes."""
        nodes = self.choose_nodes(1, 1, 1, 2, 3, 9)
        await self.cluster.stop_nodes(*nodes, reboot=self.generator.random() < 0.4)
        for node in nodes:
            await self.sleep_randomly(2 / len(nodes))
            await self.cluster.start_nodes(node)

    async def inject_terminate(self) -> None:
        """Stops one or two nodes with SIGTERM."""
        await self.cluster.stop_nodes(*self.choose_nodes(1, 2), number=signal.SIGTERM)

    async def inject_rolling_restart(self) -> None:
        """Restarts each node after the previous one has recovered."""
        for node in self.nodes:
            await self.cluster.stop_nodes(node, number=signal.SIGTERM)
            await self.cluster.start_nodes(node)
            await self.wait_for_recovery("rolling_restart")
            await self.sleep_randomly(2)

    async def inject_pause(self) -> None:
        """Pauses one or two nodes, three times."""
        for _ in range(3):
            nodes = self.choose_nodes(1, 1, 2)
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
            await self.sleep_randomly(self.generator.choice([1, 3, 7]))
            for node in nodes:
                node.send_signal(signal.SIGCONT)
            await self.sleep_randomly(0.5)

    async def inject_power_loss(self) -> None:
        """Cuts the power of some or all nodes."""
        nodes = self.choose_nodes(1, 2, 3, 9, 9)
        for node in nodes:
            self.set_control(node, SYNC_DELAY, self.generator.choice([0, 0, 100_000]))
        await asyncio.sleep(0.3)
        await self.cluster.cut_power(*nodes)
        for node in nodes:
            self.set_control(node, SYNC_DELAY, 0)

    async def inject_torn_write(self) -> None:
        """Cuts the power, and keeps a random subset of the sectors that were not synced."""
        nodes = self.choose_nodes(1, 2, 9, 9)
        for node in nodes:
            self.set_control(node, SYNC_DELAY, self.generator.choice([30_000, 300_000]))
        await asyncio.sleep(self.generator.uniform(0.3, 1.5))
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        # System calls in progress finish before the threads stop.
        await asyncio.sleep(0.5)
        cached_files = [await asyncio.to_thread(read_files, node.data_directory) for node in nodes]
        await self.cluster.cut_power(*nodes)
        for node, files in zip(nodes, cached_files, strict=True):
            self.set_control(node, SYNC_DELAY, 0)
            for path in await asyncio.to_thread(tear_files, files, self.generator):
                self.cluster.record_event("torn_file", name=path.suffix, path=str(path))

    async def inject_stalled_disk(self) -> None:
        """Blocks all syncs of one or two nodes, and may kill any node meanwhile."""
        nodes = self.choose_nodes(1, 1, 2)
        for node in nodes:
            self.set_control(node, SYNC_DELAY, STALL_US)
        await asyncio.sleep(self.generator.uniform(2, 6))
        await self.cluster.stop_nodes(*self.choose_nodes(0, 1))
        await self.cluster.start_nodes(*self.nodes)
        await self.sleep_randomly(3)
        for node in nodes:
            self.set_control(node, SYNC_DELAY, 0)

    async def inject_replacement_during_stall(self) -> None:
        """Replaces a machine while a peer's disk stalls."""
        await self.inject_replaced_machine(STALL_US)

    async def inject_replaced_machine(self, peer_sync_delay_us: int = 0) -> None:
        """Replaces a machine by an empty one, kills all nodes, and starts the old machine again.

        The old machine keeps its runtime directory. It first runs while a third node is down.
        """
        node, peer = self.choose_nodes(2)
        directories = (node.data_directory, node.runtime_directory)
        self.set_control(peer, SYNC_DELAY, peer_sync_delay_us)
        await asyncio.sleep(3)
        await self.cluster.stop_nodes(node)
        for directory in directories:
            directory.rename(directory.with_suffix(".replaced"))
        await self.cluster.start_nodes(node)
        await asyncio.sleep(self.generator.uniform(6, 10))
        await self.cluster.stop_nodes(*self.nodes)
        self.set_control(peer, SYNC_DELAY, 0)
        for directory in directories:
            shutil.rmtree(directory, ignore_errors=True)
            directory.with_suffix(".replaced").rename(directory)
        await self.cluster.run_command("sync", "--file-system", node.machine.volume)
        others = [other for other in self.nodes if other not in (node, peer)]
        await self.cluster.start_nodes(node, peer, *others[1:])
        await asyncio.sleep(6)

    async def inject_crash_before_power_loss(self) -> None:
        """Kills nodes between a write and its sync, and cuts all power after their restart."""
        nodes = self.choose_nodes(2, 9, 9)
        for node in nodes:
            self.set_control(node, SYNC_DELAY, 700_000)
        await asyncio.sleep(self.generator.uniform(0.3, 1.5))
        await self.cluster.stop_nodes(*nodes)
        for node in nodes:
            self.set_control(node, SYNC_DELAY, 0)
        await self.cluster.start_nodes(*nodes)
        await self.sleep_randomly(2.5)
        await self.cluster.cut_power(*self.nodes)

    async def replace_disk(self, node: Node, copy: Path | None = None) -> None:
        """Starts `node` with an empty disk, or with `copy`, while other nodes restart."""
        others = [other for other in self.choose_nodes(0, 0, 1, 2) if other is not node]
        await self.cluster.stop_nodes(node, *others, reboot=self.generator.random() < 0.6)
        shutil.rmtree(node.data_directory)
        if copy:
            copy.rename(node.data_directory)  # noqa: ASYNC240
        await self.cluster.run_command("sync", "--file-system", node.machine.volume)
        await self.cluster.start_nodes(node)
        await self.sleep_randomly(2)

    async def inject_wipe(self) -> None:
        """Empties a node's disk."""
        await self.replace_disk(self.choose_nodes(1)[0])

    async def inject_old_disk(self) -> None:
        """Restores an earlier copy of a node's disk while another node lags."""
        node, lagging = self.choose_nodes(2)
        copy = node.data_directory.with_suffix(".copy")
        node.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.2)
        await self.cluster.run_command("cp", "-a", node.data_directory, copy)
        node.send_signal(signal.SIGCONT)
        await self.sleep_randomly(2)
        lagging.send_signal(signal.SIGSTOP)
        await self.sleep_randomly(3)
        await self.replace_disk(node, copy)
        lagging.send_signal(signal.SIGCONT)

    async def inject_corruption(self) -> None:
        """Inverts one byte in each of 15 files of a stopped node."""
        (node,) = self.choose_nodes(1)
        await self.cluster.stop_nodes(node, reboot=self.generator.random() < 0.5)
        paths = sorted(
            path
            for path in node.data_directory.rglob("*")
            if path.is_file() and path.stat().st_size
        )
        for path in self.generator.sample(paths, min(15, len(paths))):
            with path.open("r+b") as file:
                offset = self.generator.randrange(path.stat().st_size)
                os.pwrite(
                    file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 255]), offset
                )

    async def inject_proxy_restart(self) -> None:
        """Pauses the proxy, resumes it, and then replaces it."""
        if not (proxy := self.cluster.proxy):
            return
        proxy.send_signal(signal.SIGSTOP)
        await self.sleep_randomly(4)
        proxy.send_signal(signal.SIGCONT)
        await self.sleep_randomly(1)
        proxy.kill()
        await proxy.wait()
        self.cluster.hosts.pop()
        await self.cluster.start_proxy(self.nodes[0].binary)

    async def inject_idle_period(self) -> None:
        """Lets the groups quiesce, and resume the clients during a partition."""
        self.workload.is_active.clear()
        asyncio.get_running_loop().call_later(13, self.workload.is_active.set)
        await asyncio.sleep(self.generator.uniform(11, 13))
        await self.inject_partition()

    async def inject_long_outage(self) -> None:
        """Stops a node for longer than its demotion takes, and kill others meanwhile."""
        node, other = self.choose_nodes(2)
        await self.cluster.stop_nodes(node)
        await asyncio.sleep(self.generator.uniform(2, 8))
        await self.cluster.stop_nodes(other, reboot=self.generator.random() < 0.5)
        await self.cluster.start_nodes(self.generator.choice([node, other]))
        await self.sleep_randomly(4)

    async def inject_full_disk(self) -> None:
        """Fills up to three disks, and may restart one of those nodes."""
        nodes = self.choose_nodes(1, 2, 3)
        for node in nodes:
            length = (
                shutil.disk_usage(node.machine.volume).free
                - self.generator.choice([0, 1, 30]) * 2**20
            )
            await self.cluster.run_command(
                "fallocate", f"--length={length}", node.machine.volume / "filler"
            )
        await asyncio.sleep(2)
        if self.generator.random() < 0.5:
            await self.cluster.stop_nodes(nodes[0])
            await self.cluster.start_nodes(nodes[0])
        await self.sleep_randomly(4)
        for node in nodes:
            (node.machine.volume / "filler").unlink()

    async def inject_failed_sync(self) -> None:
        """Fails the syncs of some nodes. Those that exit lose their unsynced writes."""
        nodes = self.choose_nodes(1, 2)
        for node in nodes:
            self.set_control(node, SYNC_ERRNO, errno.EIO)
        await self.sleep_randomly(1)
        for node in nodes:
            self.set_control(node, SYNC_ERRNO, 0)
        await asyncio.sleep(0.5)
        for node in nodes:
            if node.process and node.process.returncode == 74:
                node.process = None
        await self.cluster.cut_power(*nodes)

    async def inject_drain(self) -> None:
        """Kills nodes during a drain, and then cancels it."""
        path = f"/raftvec/cluster/nodes/{self.choose_nodes(1)[0].name}/drain"
        await self.workload.repeat_http("POST", path, {}, attempt_count=3)
        await self.sleep_randomly(3)
        await self.inject_kill()
        await self.workload.repeat_http("POST", path, {"cancel": True}, attempt_count=60)

    async def inject_overload(self) -> None:
        """Sends expensive reads from 300 clients for 4 s."""
        tenant = max(self.workload.all_tenants, key=lambda tenant: tenant["multiplicities"][0])
        conditions = [{"key": f"absent{n}", "match": {"text": "word"}} for n in range(300)]
        search = {
            "shard_key": tenant["name"],
            "using": "v1",
            "query": [1, 0],
            "filter": {"should": conditions},
            "params": {"exact": True},
        }
        path, deadline = f"/collections/{tenant['collection']}/points/query", time.time() + 4

        async def send_queries() -> None:
            while time.time() < deadline:
                status, *_ = await self.workload.send_http(
                    self.generator.choice(self.cluster.hosts), "POST", path, search
                )
                if status != 200:
                    self.cluster.record_event("overload_refusal", name=status)
                    await asyncio.sleep(0.3)

        await asyncio.gather(*(send_queries() for _ in range(300)))

    def drop_packets(self, node: Node, rules: list[str]) -> None:
        """Makes `node` drop the inbound packets that match one of the nftables `rules`."""
        commands = [
            "flush ruleset",
            "add table ip faults",
            "add chain ip faults input { type filter hook input priority 0; }",
        ]
        run_tool(
            *node.machine.command_prefix[:2],
            "nft",
            "-f",
            "-",
            commands=commands + [f"add rule ip faults input {rule} drop" for rule in rules],
        )

    async def inject_partition(self) -> None:
        """Cuts links in one or both directions: between two sides, at random, or for one port."""
        kind = self.generator.choice(
            ["both", "both", "inbound", "outbound", "links", "peer_port", "grpc_port", "clients"]
        )
        inside = self.choose_nodes(1, 1, 2)
        self.cluster.record_event("partition", name=kind)
        for node in self.nodes:
            is_inside = node in inside
            sources = [other.host for other in self.nodes if (other in inside) != is_inside]
            if kind == "links":
                sources = [
                    other.host
                    for other in self.nodes
                    if other is not node and self.generator.random() < 0.2
                ]
            elif kind == "clients":
                sources = [CLIENT_HOST] * is_inside
            elif (kind == "inbound" and not is_inside) or (kind == "outbound" and is_inside):
                sources = []
            port = {"peer_port": " tcp dport 22335", "grpc_port": " tcp dport 22334"}.get(kind, "")
            self.drop_packets(node, [f"ip saddr {source}{port}" for source in sources])
        await asyncio.sleep(self.generator.uniform(0.5, 6))
        for node in self.nodes:
            self.drop_packets(node, [])

    async def inject_packet_loss(self) -> None:
        """Drops up to a quarter of some nodes' inbound packets."""
        nodes = self.choose_nodes(1, 2, 9)
        for node in nodes:
            self.drop_packets(
                node, [f"numgen random mod 100 < {self.generator.choice([2, 10, 25])}"]
            )
        await asyncio.sleep(self.generator.uniform(1, 5))
        for node in nodes:
            self.drop_packets(node, [])

    async def inject_slow_link(self) -> None:
        """Limits a node's outbound traffic to 1 Mbit/s."""
        (node,) = self.choose_nodes(1)
        command = [*node.machine.command_prefix[:2], "tc", "qdisc"]
        run_tool(
            *command,
            "add",
            "dev",
            "eth0",
            "root",
            "tbf",
            "rate",
            "1mbit",
            "burst",
            "64k",
            "latency",
            "2s",
        )
        await asyncio.sleep(self.generator.uniform(1, 5))
        run_tool(*command, "del", "dev", "eth0", "root")

    async def inject_clock_step(self) -> None:
        """Steps the wall clocks of some or all nodes."""
        for node in self.choose_nodes(1, 2, 9):
            self.set_control(
                node, CLOCK_OFFSET, self.generator.choice([0, 5, -5, 1200, -1200, 10**6, -(10**6)])
            )

    async def inject_key_revocation(self) -> None:
        """Removes the tenants' API key from some nodes, so that only some shards refuse a write."""
        nodes = self.choose_nodes(1, 2)
        for node in nodes:
            self.write_key_file(node, has_tenant_key=False)
        await asyncio.sleep(self.generator.uniform(2, 5))
        for node in nodes:
            self.write_key_file(node)

    async def inject_slow_sync(self) -> None:
        """Delays each sync of some nodes by up to 3 s."""
        nodes = self.choose_nodes(1, 1, 2, 3)
        for node in nodes:
            self.set_control(node, SYNC_DELAY, self.generator.choice([20_000, 300_000, 3_000_000]))
        await self.sleep_randomly(4)
        for node in nodes:
            self.set_control(node, SYNC_DELAY, 0)

    async def run_fault_loop(
        self, names: list[str], deadline: float, gap_s: float, *, waits_for_recovery: bool = False
    ) -> None:
        """Injects the faults `names` in random order, one at a time, until `deadline`."""
        while names:
            for name in self.generator.sample(names, len(names)):
                await self.sleep_randomly(gap_s)
                if time.time() > deadline or self.has_failed:
                    return
                if self.is_settling:
                    continue
                self.cluster.record_event("fault", name=name)
                await getattr(self, f"inject_{name}")()
                if waits_for_recovery:
                    await self.cluster.start_nodes(*self.nodes)
                    await self.wait_for_recovery(name)

    async def run_faults(self, duration_s: float, names: list[str]) -> None:
        """Runs the three loops with the faults `names`, or with all, and waits for recovery."""
        deadline = time.time() + duration_s

        def select_names(group: list[str]) -> list[str]:
            return [name for name in group if not names or name in names]

        await asyncio.gather(
            self.run_fault_loop(select_names(PROCESS_FAULTS), deadline, 4, waits_for_recovery=True),
            self.run_fault_loop(select_names(NETWORK_FAULTS), deadline, 12),
            self.run_fault_loop(select_names(ENVIRONMENT_FAULTS), deadline, 10),
            asyncio.sleep(duration_s),
        )
        if not self.has_failed:
            await self.wait_for_recovery("end")
