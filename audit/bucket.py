"""An S3 server for backups: the SeaweedFS binary that `RAFTVEC_S3_SERVER` names, if it is set."""

import asyncio  # noqa: TC003
import json
import os
import signal

import aiohttp

from audit.cluster import CLIENT_HOST, Cluster, wait_until

BUCKET_URL = "s3://backups"
ACCESS_KEY_ID, SECRET_ACCESS_KEY = "AUDITACCESSKEYID", "audit-secret-access-key"


class Bucket:
    """Runs the server in the run's network namespace, with static credentials."""

    def __init__(self, cluster: Cluster) -> None:
        """Starts no process."""
        self.cluster = cluster
        self.process: asyncio.subprocess.Process | None = None

    async def start_server(self, seed: int) -> None:
        """Starts the server, creates the bucket, and gives its address to all later processes."""
        if not (binary := os.environ.get("RAFTVEC_S3_SERVER")):
            print("RAFTVEC_S3_SERVER is not set, so backups in a bucket are not checked")
            return
        directory = self.cluster.directory / "s3"
        directory.mkdir()
        key = {"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}
        identity = {"name": "audit", "credentials": [key], "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        # The server's parts connect through sockets in /tmp that are named by their ports alone.
        port = 22400 + seed % 100 * 4
        parts = ["master", "volume", "filer", "s3"]
        self.process = await self.cluster.spawn_process(
            "s3",
            binary,
            *["-logtostderr", "server", "-master.telemetry=false", "-dir=s3", "-s3"],
            *["-s3.config=s3/s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3/s3.sock"],
            *["-filer.localSocket=s3/filer.sock", "-volume.max=100", "-volume.minFreeSpace=0"],
            *["-master.peers=none", "-master.electionTimeout=100ms"],
            *[f"-{name}={CLIENT_HOST}" for name in ("ip", "ip.bind", "s3.ip.bind")],
            *[f"-{name}.port={port + offset}" for offset, name in enumerate(parts)],
        )

        async def create_bucket() -> bool:
            url = f"http://{CLIENT_HOST}:{port + 2}/buckets/backups/ready"
            try:
                async with self.cluster.http.put(url, data=b"0") as response:
                    return response.ok
            except aiohttp.ClientError:
                return False

        if not await wait_until(create_bucket, 60):
            message = "the S3 server stored no object within 60 s"
            raise TimeoutError(message)
        self.cluster.environment |= {
            "AWS_ENDPOINT_URL_S3": f"http://{CLIENT_HOST}:{port + 3}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
        }

    def send_signal(self, number: signal.Signals) -> None:
        """Signals the server if it runs."""
        if self.process and self.process.returncode is None:
            self.process.send_signal(number)

    async def check_secret(self) -> None:
        """Records a violation if a log, a disk, a backup or the history contains the secret key."""
        options = ["-rlsF", "--exclude=s3.json", "--exclude=*.image", "--exclude=*.namespace"]
        command = ["grep", *options, SECRET_ACCESS_KEY, self.cluster.directory]
        await self.cluster.run_command(*command, log_name="secret")
        if paths := (self.cluster.directory / "secret.log").read_text():
            self.cluster.record_event("violation", check="secret_in_file", detail=paths)

    async def stop_server(self) -> None:
        """Kills the server."""
        self.send_signal(signal.SIGKILL)
        if self.process:
            await self.process.wait()
