"""Operator requests that run beside the faults: moves, replica counts, backups and purges."""

import asyncio
import itertools
import re
import time
import uuid
from datetime import UTC, datetime
from pathlib import Path

from audit import hybrid, migration
from audit.bucket import BUCKET_URL
from audit.clients import Workload
from audit.cluster import HTTP_PORT, wait_until
from audit.model import ADMIN_PATH, COLLECTION_PATH, Json, Response, build_vectors

CONTINUOUS_URL = f"{BUCKET_URL}/continuous"
POINT_TOLERANCE_S = 0.002


class Operator:
    """Sends administrative requests through random nodes."""

    def __init__(self, workload: Workload, binary: Path, *, expires_backups: bool) -> None:
        """`binary` runs the backup and restore commands."""
        self.workload, self.cluster, self.binary = workload, workload.cluster, binary
        self.generator = workload.generator
        self.expires_backups = expires_backups
        self.backups: list[Json] = []
        self.restore_numbers = itertools.count()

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
            # A tenant may move 16 times in 15 minutes.
            await asyncio.sleep(12 / len(max_part_counts))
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
        """Moves the tenants of three collections."""
        ranges = [writer.key_range for writer in self.workload.writers]
        limits = {entry.tenant: 1 if entry.is_on_one_shard else 3 for entry in ranges}
        await asyncio.gather(
            self.run_moves(ADMIN_PATH, 3, limits),
            self.run_moves(migration.ADMIN_PATH, 2, dict.fromkeys(migration.TENANTS, 3)),
            self.run_moves(hybrid.ADMIN_PATH, 3, hybrid.MAX_PART_COUNTS),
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
        """Adds backups to a directory and, if there is one, to a bucket."""
        sources = {"directory": str(self.cluster.directory / "backups")}
        if "AWS_ACCESS_KEY_ID" in self.cluster.environment:
            sources["bucket"] = f"{BUCKET_URL}/manual"
        for index, (source, location) in enumerate(itertools.cycle(sources.items())):
            await asyncio.sleep(12)
            await self.workload.is_active.wait()
            start, log_name = time.time(), f"backup{index}"
            command = [self.binary, "backup", "audit", location, self.get_url_option()]
            command += ["--keep=3"] if self.expires_backups else []
            is_complete = await self.cluster.run_command(*command, log_name=log_name)
            self.cluster.record_event("backup", index=index, start=start, is_complete=is_complete)
            if is_complete:
                options = [location, f"--backup-id={self.read_backup_ids(log_name)[-1]}"]
                fields = {"source": source, "options": options, "start": start, "end": time.time()}
                self.backups.append(fields)

    def read_backup_ids(self, log_name: str) -> list[str]:
        """Returns the backup ids in a command's output."""
        text = (self.cluster.directory / f"{log_name}.log").read_text()
        return re.findall(r"\d{8}T\d{6}\.\d{3}Z", text)

    async def start_continuous_backup(self) -> None:
        """Makes the cluster add a recovery point every 3 s."""

        async def run_start_command() -> bool:
            command = [self.binary, "continuous-backup", "start", "audit", CONTINUOUS_URL]
            command += ["--retention-s=40"] if self.expires_backups else []
            return await self.cluster.run_command(*command, "--interval-s=3", self.get_url_option())

        if not await wait_until(run_start_command, 60):
            self.cluster.record_event("violation", check="continuous_backup_not_started")

    async def list_recovery_points(self) -> None:
        """Waits for a new point, stops the policy, and adds all points to `backups`."""
        start, times = time.time(), list[float]()

        async def list_points() -> bool:
            command = [self.binary, "continuous-backup", "list", CONTINUOUS_URL]
            (self.cluster.directory / "points.log").unlink(missing_ok=True)
            await self.cluster.run_command(*command, log_name="points")
            text = (self.cluster.directory / "points.log").read_text()
            times[:] = sorted(
                {
                    datetime.fromisoformat(name).timestamp()
                    for name in re.findall(r"\d{8}T\d{6}\.\d{3}Z", text)
                }
            )
            return bool(times) and times[-1] > start

        has_resumed = await wait_until(list_points, 60)
        self.cluster.record_event("recovery", label="points", start=start, succeeded=has_resumed)
        command = [self.binary, "continuous-backup", "stop", CONTINUOUS_URL, self.get_url_option()]
        await self.cluster.run_command(*command)
        await asyncio.sleep(2)
        await list_points()
        self.cluster.record_event("recovery_points", times=times)
        for instant in times:
            # The time selects this point, whose name is its instant to the millisecond.
            text = datetime.fromtimestamp(instant + 0.002, UTC).isoformat()
            fields = {"source": "point", "options": [CONTINUOUS_URL, f"--to-time={text}"]}
            self.backups.append(
                {**fields, "start": instant - POINT_TOLERANCE_S, "end": instant + 0.002}
            )

    async def restore_backup(self, index: int, *, has_faults: bool = False) -> None:
        """Restores a backup, and records its contents as reads at the backup's time."""
        backup, name = self.backups[index], f"restored{next(self.restore_numbers)}"
        options = [*backup["options"], f"--collection={name}", "--revive-all-tenants"]
        is_complete = False
        # A repetition resumes an interrupted restore.
        for _ in range(3 if has_faults else 1):
            command = [self.binary, "restore", *options, self.get_url_option()]
            if is_complete := await self.cluster.run_command(*command):
                break
        self.cluster.record_event("restore", is_complete=is_complete, has_faults=has_faults)
        path = f"/collections/{name}"
        # A restore that has failed must be hidden or whole.
        for writer in self.workload.writers:
            host = self.generator.choice(self.cluster.nodes).host
            fields = {**backup, "collection_path": path, "backup": index, "has_faults": has_faults}
            response = await self.workload.send_read(host, writer, "retrieve", {}, **fields)
            if response.status == 404 and not is_complete:
                break
        while (await self.send_request("DELETE", path)).status != 200:  # noqa: ASYNC110
            await asyncio.sleep(0.5)

    async def run_restores(self) -> None:
        """Restores the newest backup again and again, during the faults."""
        while True:
            await asyncio.sleep(8)
            if self.backups:
                await self.restore_backup(len(self.backups) - 1, has_faults=True)

    async def restore_backups(self) -> None:
        """Restores up to three backups of each kind, and six recovery points."""
        for source, count in {"directory": 3, "bucket": 3, "point": 6}.items():
            indexes = [n for n, backup in enumerate(self.backups) if backup["source"] == source]
            if self.expires_backups and source != "point":
                # A backup whose command failed can be complete, and then counts for --keep.
                indexes = indexes[-2:]
            for index in self.generator.sample(indexes, min(count, len(indexes))):
                await self.restore_backup(index)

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
