"""Operator requests that run beside the faults: moves, replica counts, backups and purges."""

import asyncio
import itertools
import time
import uuid
from pathlib import Path

from audit import migration
from audit.clients import Workload
from audit.cluster import HTTP_PORT, Response, wait_until
from audit.model import ADMIN_PATH, COLLECTION_PATH, Json, build_vectors


class Operator:
    """Sends administrative requests through random nodes."""

    def __init__(self, workload: Workload, binary: Path) -> None:
        """`binary` runs the backup and restore commands."""
        self.workload, self.cluster, self.binary = workload, workload.cluster, binary
        self.generator = workload.generator
        self.backups: list[Json] = []

    async def send_request(self, method: str, path: str, body: Json | None = None) -> Response:
        """Sends a request once the workload is active, and records it."""
        await self.workload.is_active.wait()
        host = self.generator.choice(self.cluster.nodes).host
        response = await self.cluster.send_request(host, method, path, body)
        error = response.get_error()
        self.cluster.record_event(
            "admin", path=path, body=body, status=response.status, error=error
        )
        return response

    def get_url_option(self) -> str:
        """Returns the `--url` option for a random node."""
        return f"--url=http://{self.generator.choice(self.cluster.nodes).host}:{HTTP_PORT}"

    async def run_moves(self, path: str, shard_count: int, max_part_counts: dict[str, int]) -> None:
        """Moves, splits and merges the tenants in `max_part_counts`, and adds shards up to five."""
        for step in itertools.count(1):
            await asyncio.sleep(1.2)
            if step >= 20 * (shard_count - 2) and shard_count < 5:
                body: Json = {"shard_count": shard_count + 1}
                response = await self.send_request("POST", path + "/add-shards", body)
                shard_count += response.status == 200
            tenant, limit = self.generator.choice(list(max_part_counts.items()))
            part_count = self.generator.randint(1, min(limit, shard_count))
            shards = self.generator.sample(range(shard_count), part_count)
            body = {"shard_key": tenant, "shard_indexes": shards}
            await self.send_request("POST", path + "/move-tenant", body)

    async def run_all_moves(self) -> None:
        """Moves the tenants of both collections."""
        ranges = [writer.key_range for writer in self.workload.writers]
        limits = {entry.tenant: 1 if entry.is_on_one_shard else 3 for entry in ranges}
        await asyncio.gather(
            self.run_moves(ADMIN_PATH, 3, limits),
            self.run_moves(migration.ADMIN_PATH, 2, dict.fromkeys(migration.TENANTS, 3)),
        )

    async def run_placement(self, replication_factors: list[int]) -> None:
        """Changes the numbers of read replicas and voters."""
        while True:
            factor = self.generator.choice(replication_factors)
            count = self.generator.randint(0, min(2, len(self.cluster.nodes) - factor))
            for setting in ({"replication_factor": factor}, {"min_read_replicas": count}):
                body = {"collection": "audit", **setting}
                await self.send_request("POST", "/raftvec/cluster/placement", body)
            await asyncio.sleep(30)

    async def run_backups(self) -> None:
        """Takes backups, each in a directory of its own."""
        for index in itertools.count():
            await asyncio.sleep(12)
            await self.workload.is_active.wait()
            directory, start = self.cluster.directory / f"backup{index}", time.time()
            command = [self.binary, "backup", "audit", directory, self.get_url_option()]
            is_complete = await self.cluster.run_command(*command)
            self.cluster.record_event("backup", index=index, start=start, is_complete=is_complete)
            if is_complete:
                self.backups.append({"backup": index, "start": start, "end": time.time()})

    async def restore_backups(self, count: int) -> None:
        """Restores up to `count` backups, and records their contents as reads at backup time."""
        for backup in self.generator.sample(self.backups, min(count, len(self.backups))):
            name = f"backup{backup['backup']}"
            command = [self.binary, "restore", self.cluster.directory / name, "--collection", name]
            command.append("--revive-all-tenants")
            if not await self.cluster.run_command(*command, self.get_url_option()):
                self.cluster.record_event("violation", check="restore_failed", detail=name)
                continue
            path = f"/collections/{name}"
            for writer in self.workload.writers:
                host = self.generator.choice(self.cluster.nodes).host
                await self.workload.send_read(
                    host, writer, "retrieve", {}, collection_path=path, **backup
                )
            await self.send_request("DELETE", path)

    async def find_text(self, text: str) -> list[str]:
        """Returns the files in the nodes' data directories that contain `text`."""
        directories = [str(node.data_directory) for node in self.cluster.nodes]
        process = await asyncio.create_subprocess_exec(
            "grep", "-rlsF", text, *directories, stdout=asyncio.subprocess.PIPE
        )
        return (await process.communicate())[0].decode().split()

    async def check_purge(self, tenant: str) -> None:
        """Writes and deletes `tenant`, and searches the disks once the purge is complete."""
        text = uuid.uuid4().hex
        points = [
            {"id": n, "vector": build_vectors(n, 1), "payload": {"s": text}} for n in range(9)
        ]
        body: Json = {"shard_key": tenant, "points": points}
        if (await self.send_request("PUT", COLLECTION_PATH + "/points", body)).status != 200:
            return
        body = {"shard_key": tenant, "shard_indexes": self.generator.sample(range(3), 2)}
        await self.send_request("POST", ADMIN_PATH + "/move-tenant", body)
        files_before = await self.find_text(text)
        await asyncio.sleep(self.generator.choice([0, 3]))
        if (await self.send_request("DELETE", f"{ADMIN_PATH}/tenants/{tenant}")).status != 200:
            return
        start = time.time()

        async def check_files() -> bool:
            disk_change_count, status_start = self.cluster.disk_change_count, time.time()
            status = (await self.send_request("GET", "/raftvec/cluster")).body.get("result")
            if not status or not status["purge"]["is_complete"]:
                return False
            files = await self.find_text(text)
            if disk_change_count != self.cluster.disk_change_count:
                return False
            self.cluster.record_event(
                "purge",
                tenant=tenant,
                text=text,
                start=start,
                status_start=status_start,
                files_before=files_before,
                files=files,
                status=status if files else None,
            )
            return True

        if not await wait_until(check_files, 120):
            self.cluster.record_event("incomplete_purge", tenant=tenant, start=start)

    async def run_purges(self) -> None:
        """Checks one purge after another."""
        for index in itertools.count():
            await self.check_purge(f"purged{index}")
            await asyncio.sleep(3)
