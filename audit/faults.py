"""Fault sequences. Each damages at most one disk, and ends with all nodes started."""

import asyncio
import os
import random
import shutil
import signal
import time
from pathlib import Path

from audit.bucket import Bucket
from audit.clients import Workload
from audit.cluster import CLIENT_HOST, HTTP_PORT, Node, wait_until
from audit.recall import RecallClient

RECOVERY_TIMEOUT_S = 60


class Injector:
    """Injects faults, and records each recovery that the documentation promises."""

    def __init__(
        self, workload: Workload, seed: int, recall_client: RecallClient, bucket: Bucket
    ) -> None:
        """`seed` selects the faults and their nodes."""
        self.workload, self.cluster = workload, workload.cluster
        self.nodes, self.recall_client, self.bucket = self.cluster.nodes, recall_client, bucket
        self.generator = random.Random(seed)
        self.pre_upgrade_node: Node | None = None
        # A catalog of three or five voters demotes after 15 s, and a shard after 1 s.
        self.demotion_delay_s = 6 if len(self.nodes) == 6 else 20

    async def sleep_randomly(self, limit_s: float) -> None:
        """Sleeps for up to `limit_s`."""
        await asyncio.sleep(self.generator.uniform(0, limit_s))

    async def expect_recovery(self, label: str, *, needs_all_replicas: bool = False) -> bool:
        """Waits until each small range has acknowledged a new write."""
        start = time.time()
        writers = [w for w in self.workload.writers if not w.key_range.bulk_item_count]

        async def check_recovery() -> bool:
            if any(writer.last_acknowledged_start < start for writer in writers):
                return False
            for node in self.nodes if needs_all_replicas else []:
                response = await self.cluster.send_request(node.host, "GET", "/readyz?full=true")
                if response.status != 200:
                    return False
            return True

        has_recovered = await wait_until(check_recovery, RECOVERY_TIMEOUT_S)
        self.cluster.record_event("recovery", label=label, start=start, succeeded=has_recovered)
        if not has_recovered:
            for node in self.nodes:
                response = await self.cluster.send_request(node.host, "GET", "/raftvec/cluster")
                self.cluster.record_event("status", node=node.name, body=response.body)
        return has_recovered

    async def copy_disk(self, node: Node) -> None:
        """Copies the data directory of `node` while its process is paused."""
        copy = node.data_directory.with_suffix(".copy")
        shutil.rmtree(copy, ignore_errors=True)
        node.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.2)
        await self.cluster.run_command("cp", "-a", node.data_directory, copy)
        node.send_signal(signal.SIGCONT)
        self.cluster.record_event("process", action="copy_disk", node=node.name)

    async def damage_disk(self, node: Node, *, restores_copy: bool) -> None:
        """Stops `node`, and replaces its data directory with an earlier copy or with nothing."""
        await self.cluster.stop_nodes(node, reboot=self.generator.random() < 0.7)
        self.cluster.disk_change_count += 1
        shutil.rmtree(node.data_directory)
        if restores_copy:
            node.data_directory.with_suffix(".copy").rename(node.data_directory)
        # A later power loss must not undo this change.
        await self.cluster.run_command("sync", "--file-system", node.machine.volume)
        self.cluster.record_event("process", action="damage", node=node.name, copy=restores_copy)

    async def inject_kill(self) -> None:
        """Kills or reboots any number of nodes."""
        nodes = self.generator.sample(self.nodes, self.generator.choice([1, 2, 3, len(self.nodes)]))
        await self.cluster.stop_nodes(*nodes, reboot=self.generator.random() < 0.6)
        for node in nodes:
            await self.sleep_randomly(3 / len(nodes))
            await self.cluster.start_nodes(node)

    async def inject_pause(self) -> None:
        """Pauses one or two nodes, three times in a row."""
        for _ in range(3):
            nodes = self.generator.sample(self.nodes, self.generator.randint(1, 2))
            self.cluster.record_event("process", action="pause", node=[n.name for n in nodes])
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
            await self.sleep_randomly(4)
            for node in nodes:
                node.send_signal(signal.SIGCONT)

    async def inject_power_loss(self) -> None:
        """Cuts the power of any number of nodes, and often again during their recovery."""
        nodes = self.generator.sample(
            self.nodes, self.generator.choice([1, 2, 4, 6, 6]) * len(self.nodes) // 6 or 1
        )
        for _ in range(self.generator.randint(1, 2)):
            await self.cluster.cut_power(*nodes)
            await self.cluster.start_nodes(*nodes)
            await self.sleep_randomly(3)

    async def inject_partition(self) -> None:
        """Separates one to three nodes, twice: in one or both directions, or from only some."""
        for _ in range(2):
            nodes, count = (
                self.generator.sample(self.nodes, len(self.nodes)),
                self.generator.randint(1, 3),
            )
            kind = self.generator.choice(
                ["both", "both", "outbound", "inbound", "partial", "clients"]
            )
            inside, outside = nodes[:count], nodes[count + (kind == "partial") :]
            self.cluster.record_event("partition", name=kind, nodes=[node.name for node in inside])
            for node in inside if kind != "inbound" else []:
                hosts = [CLIENT_HOST, self.cluster.proxy_host] if kind == "clients" else []
                node.machine.block_hosts(hosts or [other.host for other in outside])
            for node in outside if kind not in {"outbound", "clients"} else []:
                node.machine.block_hosts([other.host for other in inside])
            await asyncio.sleep(self.generator.uniform(2, 7))
            for node in nodes:
                node.machine.block_hosts([])
            self.cluster.record_event("process", action="heal")
            await self.sleep_randomly(2)

    async def inject_minority_failure(self) -> None:
        """Kills, pauses or isolates one node, and then returns it, during queries of the proxy."""
        node, kind = (
            self.generator.choice(self.nodes),
            self.generator.choice(["kill", "pause", "isolation"]),
        )
        self.cluster.record_event("minority_failure", name=kind, node=node.name)
        queries = asyncio.create_task(self.recall_client.expect_answers(9))
        await asyncio.sleep(0.5)
        if kind == "kill":
            await self.cluster.stop_nodes(node)
        elif kind == "pause":
            node.send_signal(signal.SIGSTOP)
        else:
            node.machine.block_hosts([*self.cluster.hosts, CLIENT_HOST])
        await asyncio.sleep(6)
        node.machine.block_hosts([])
        node.send_signal(signal.SIGCONT)
        await self.cluster.start_nodes(node)
        await queries

    async def inject_long_isolation(self) -> None:
        """Isolates one node for at least 30 s, in which the writers and a backup must succeed."""
        node, start = self.generator.choice(self.nodes), time.time()
        self.cluster.record_event("process", action="isolate", node=node.name)
        node.machine.block_hosts([*self.cluster.hosts, CLIENT_HOST])
        await self.expect_recovery("isolation of one node")
        host = self.generator.choice([other for other in self.nodes if other is not node]).host
        directory = self.cluster.directory / "backups_during_isolation"
        command = [node.binary, "backup", "recall", directory, f"--url=http://{host}:{HTTP_PORT}"]
        backup_start, is_complete = time.time(), await self.cluster.run_command(*command)
        label = "backup without one node"
        self.cluster.record_event(
            "recovery", label=label, start=backup_start, succeeded=is_complete
        )
        await asyncio.sleep(start + 30 - time.time())
        node.machine.block_hosts([])
        self.cluster.record_event("process", action="heal")

    async def inject_full_disk(self) -> None:
        """Fills one to three disks for 6 s, and restarts one of their nodes meanwhile."""
        nodes = self.generator.sample(self.nodes, self.generator.randint(1, 3))
        for node in nodes:
            free_bytes = shutil.disk_usage(node.machine.volume).free
            length = free_bytes - self.generator.choice([0, 1, 30]) * 2**20
            await self.cluster.run_command(
                "fallocate", f"--length={length}", node.machine.volume / "filler"
            )
        await asyncio.sleep(3)
        await self.cluster.stop_nodes(nodes[0])
        await self.cluster.start_nodes(nodes[0])
        await asyncio.sleep(3)
        for node in nodes:
            (node.machine.volume / "filler").unlink()

    async def inject_corruption(self) -> None:
        """Inverts one byte in each of 20 files of a stopped node."""
        node = self.generator.choice(self.nodes)
        await self.cluster.stop_nodes(node, reboot=self.generator.random() < 0.5)
        self.cluster.disk_change_count += 1
        paths = sorted(
            p for p in node.data_directory.rglob("*") if p.is_file() and p.stat().st_size
        )
        paths = self.generator.sample(paths, min(20, len(paths)))
        for path in paths:
            with path.open("r+b") as file:
                offset = self.generator.randrange(path.stat().st_size)
                byte = os.pread(file.fileno(), 1, offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 255]), offset)
        self.cluster.record_event(
            "process", action="corrupt", node=node.name, paths=list(map(str, paths))
        )

    async def inject_bucket_outage(self) -> None:
        """Pauses the S3 server while a node with an empty disk recovers."""
        self.bucket.send_signal(signal.SIGSTOP)
        await self.inject_wipe()
        await self.cluster.start_nodes(*self.nodes)
        await self.expect_recovery("empty disk without the bucket", needs_all_replicas=True)
        self.bucket.send_signal(signal.SIGCONT)

    async def inject_overload(self) -> None:
        """Sends more queries than the nodes can answer, and kills a node meanwhile."""
        async with self.recall_client.send_load(16, 1500):
            await asyncio.sleep(4)
            node = self.generator.choice(self.nodes)
            await self.cluster.stop_nodes(node)
            await self.cluster.start_nodes(node)
            await asyncio.sleep(4)

    async def inject_warm_up(self) -> None:
        """Restarts three nodes in turn while their peers are busy with queries."""
        async with self.recall_client.send_load(4, 0):
            for node in self.generator.sample(self.nodes, 3):
                await asyncio.sleep(2)
                number = self.generator.choice([signal.SIGTERM, signal.SIGKILL])
                await self.cluster.stop_nodes(node, number=number)
                await self.cluster.start_nodes(node)
                await self.expect_recovery("restart under load", needs_all_replicas=True)

    async def inject_wipe(self) -> None:
        """Empties one disk."""
        await self.damage_disk(self.generator.choice(self.nodes), restores_copy=False)

    async def inject_old_disk(self) -> None:
        """Restores one disk from a copy, after writes that a paused node has missed."""
        restored, lagging, *others = self.generator.sample(self.nodes, len(self.nodes))
        await self.copy_disk(restored)
        await self.sleep_randomly(3)
        lagging.send_signal(signal.SIGSTOP)
        self.cluster.record_event("process", action="pause", node=lagging.name)
        await self.sleep_randomly(4)
        # The nodes that have the newest writes return last.
        stopped = others[: self.generator.choice([0, 1, 2, len(others)])]
        await self.cluster.stop_nodes(*stopped, reboot=self.generator.random() < 0.5)
        await self.damage_disk(restored, restores_copy=True)
        await self.cluster.start_nodes(restored)
        lagging.send_signal(signal.SIGCONT)
        for node in stopped:
            await self.sleep_randomly(3)
            await self.cluster.start_nodes(node)

    async def inject_reboots_with_dead_node(self) -> None:
        """Reboots the other nodes, together or in turn, after a dead node's demotion."""
        dead, *others = self.generator.sample(self.nodes, len(self.nodes))
        await self.cluster.stop_nodes(dead)
        await asyncio.sleep(self.demotion_delay_s)
        for nodes in self.generator.choice([[others], [others[:1], others[1:2]]]):
            await self.cluster.stop_nodes(*nodes, reboot=True)
            await self.cluster.start_nodes(*nodes)
            await self.expect_recovery("reboot after a demotion")

    async def inject_revocation(self) -> None:
        """Returns a demoted node after another one has failed."""
        first, second = self.generator.sample(self.nodes, 2)
        await self.cluster.stop_nodes(first, reboot=False)
        await asyncio.sleep(4)
        await self.cluster.stop_nodes(second)
        await self.cluster.start_nodes(first)
        await self.expect_recovery("return of a demoted node")

    async def inject_old_disk_after_revocation(self) -> None:
        """Restores a copy that contains a demotion, after the demotion has ended."""
        demoted, restored, third = self.generator.sample(self.nodes, 3)
        await self.cluster.stop_nodes(demoted)
        await asyncio.sleep(3)
        await self.copy_disk(restored)
        await self.cluster.stop_nodes(third)
        await self.cluster.start_nodes(demoted)
        await asyncio.sleep(6)
        await self.cluster.stop_nodes(demoted)
        await self.damage_disk(restored, restores_copy=True)
        await self.cluster.start_nodes(restored, third)
        await asyncio.sleep(5)

    async def inject_power_loss_with_lost_node(self) -> None:
        """Cuts the power of all nodes, of which one does not return, and runs `cluster recover`."""
        _, *others = self.generator.sample(self.nodes, len(self.nodes))
        await self.cluster.cut_power(*self.nodes)
        await self.cluster.start_nodes(*others)
        await asyncio.sleep(5)
        response = await self.cluster.send_request(
            others[0].host,
            "POST",
            "/raftvec/cluster/recover",
            {"no_disk_restored": True},
            timeout_s=30,
        )
        self.cluster.record_event("recover_command", status=response.status, body=response.body)
        await self.expect_recovery("cluster recover")

    async def inject_low_memory(self) -> None:
        """Runs two nodes for 8 s with a low memory limit, and with payloads on disk."""
        nodes = self.generator.sample(self.nodes, 2)
        await self.cluster.stop_nodes(*nodes)
        for node in nodes:
            node.options = ("--memory-limit-mib=128", "--payloads-on-disk")
        await self.cluster.start_nodes(*nodes)
        await asyncio.sleep(8)
        await self.cluster.stop_nodes(*nodes)
        for node in nodes:
            node.options = ()

    async def inject_drain(self) -> None:
        """Stops nodes while voters move off a drained node, and cancels the drain."""
        path = f"/raftvec/cluster/nodes/{self.generator.choice(self.nodes).name}/drain"
        await self.cluster.send_request(self.nodes[0].host, "POST", path, {})
        await self.sleep_randomly(3)
        await self.inject_kill()
        await self.expect_recovery("drain")

        async def cancel_drain() -> bool:
            host, body = self.nodes[0].host, {"cancel": True}
            return (await self.cluster.send_request(host, "POST", path, body)).status == 200

        await wait_until(cancel_drain, RECOVERY_TIMEOUT_S)

    async def inject_idle_period(self) -> None:
        """Stops all requests for 14 s, and resumes them while a node is paused or dead."""
        self.workload.is_active.clear()
        await asyncio.sleep(14)
        node = self.generator.choice(self.nodes)
        if self.generator.random() < 0.5:
            node.send_signal(signal.SIGSTOP)
            self.cluster.record_event("process", action="pause", node=node.name)
        else:
            await self.cluster.stop_nodes(node, reboot=True)
        await self.sleep_randomly(2)
        self.workload.is_active.set()
        await self.expect_recovery("failure of an idle node")
        node.send_signal(signal.SIGCONT)

    async def upgrade_nodes(self, binary: Path) -> None:
        """Restarts each node with `binary`. The first goes back to its old binary in between."""
        first, *others = self.generator.sample(self.nodes, len(self.nodes))
        steps = [(first, binary), (others[0], binary), (first, first.binary)]
        for node, next_binary in steps + [(node, binary) for node in [*others[1:], first]]:
            self.cluster.record_event("fault", name="upgrade")
            number = self.generator.choice([signal.SIGTERM, signal.SIGKILL])
            await self.cluster.stop_nodes(node, number=number, reboot=self.generator.random() < 0.3)
            node.binary = next_binary
            await self.cluster.start_nodes(node)
            await self.expect_recovery("upgrade", needs_all_replicas=True)
            if node is others[2]:
                await self.run_faults(25, ["kill", "old_disk", "wipe", "partition", "power_loss"])
            if node is others[-1]:
                await self.copy_disk(first)
                self.pre_upgrade_node = first

    async def restore_pre_upgrade_disk(self) -> None:
        """Restores the copy that `upgrade_nodes` took, after the new features have been used."""
        if node := self.pre_upgrade_node:
            await asyncio.sleep(12)
            self.cluster.record_event("fault", name="pre_upgrade_disk")
            await self.damage_disk(node, restores_copy=True)
            await self.cluster.start_nodes(node)
            await self.expect_recovery("pre_upgrade_disk", needs_all_replicas=True)

    async def run_faults(self, duration_s: float, names: list[str]) -> None:
        """Injects the faults in `names`, or all, in shuffled rounds until one does not recover."""
        names = names or [name[7:] for name in dir(self) if name.startswith("inject_")]
        deadline = time.monotonic() + duration_s
        while True:
            for name in self.generator.sample(names, len(names)):
                if time.monotonic() > deadline:
                    return
                self.cluster.record_event("fault", name=name)
                await getattr(self, f"inject_{name}")()
                await self.cluster.start_nodes(*self.nodes)
                if not await self.expect_recovery(name, needs_all_replicas=True):
                    return
                await self.sleep_randomly(3)
