"""Runs one cluster under load and faults, and checks the history."""

import argparse
import asyncio
import resource
import sys
from pathlib import Path

from audit.aliases import AliasClient
from audit.bucket import Bucket
from audit.check import report_history
from audit.clients import Workload
from audit.cluster import CLIENT_HOST, Cluster, wait_until
from audit.faults import Injector
from audit.hybrid import HybridClient
from audit.machines import enter_namespaces
from audit.migration import Migrator
from audit.model import ADMIN_PATH, COLLECTION_PATH
from audit.operations import Operator
from audit.recall import RecallClient
from audit.shard_keys import ShardKeyClient


async def create_collection(cluster: Cluster) -> None:
    """Starts and initializes the cluster, and creates the collection."""
    await cluster.start_nodes(*cluster.nodes)
    vectors = {name: {"size": 4, "distance": "Dot"} for name in ("v1", "v2")}
    body = {"vectors": vectors, "shard_number": 3, "sharding_method": "custom"}

    async def send_requests() -> bool:
        host = cluster.hosts[0]
        await cluster.send_request(host, "POST", "/raftvec/cluster/init", {}, timeout_s=25)
        for node in cluster.nodes:
            if (await cluster.send_request(node.host, "GET", "/readyz")).status != 200:
                return False
        return (await cluster.send_request(host, "PUT", COLLECTION_PATH, body)).status in {200, 409}

    if not await wait_until(send_requests, 60):
        message = "the collection was not created within 60 s"
        raise TimeoutError(message)


async def wait_for_new_release(cluster: Cluster) -> None:
    """Waits until the cluster accepts a feature of cluster version 4."""
    body = {"actions": [{"create_alias": {"alias_name": "probe", "collection_name": "audit"}}]}

    async def create_alias() -> bool:
        response = await cluster.send_request(
            cluster.hosts[0], "POST", "/collections/aliases", body
        )
        return response.status == 200

    has_risen = await wait_until(create_alias, 60)
    cluster.record_event("recovery", label="cluster version 4", succeeded=has_risen)
    cluster.has_new_release = True


async def run_workload(cluster: Cluster, bucket: Bucket, options: argparse.Namespace) -> None:
    """Runs the clients during the faults, and then reads the final state and the backups."""
    workload = Workload(cluster, options.seed, plants_violation=options.plant_violation)
    workload.deletes_tenants = not options.purges
    recall_client, operator = (
        RecallClient(workload, options.seed),
        Operator(workload, options.binary, expires_backups=options.expiry),
    )
    injector = Injector(workload, options.seed, recall_client, bucket)
    await recall_client.import_vectors(options.old_binary or options.binary, options.vector_count)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(writer.run_writes()) for writer in workload.writers]
        for session, host in enumerate([*cluster.hosts, *[None] * 6]):
            tasks.append(group.create_task(workload.run_reads(session, host)))
        tasks.append(group.create_task(recall_client.run_requests()))
        await injector.expect_recovery("start", needs_all_replicas=True)
        if options.old_binary:
            await injector.run_faults(10, ["kill", "pause"])
            await injector.upgrade_nodes(options.binary)
        await cluster.start_proxy(options.binary)
        await wait_for_new_release(cluster)
        if bucket.process:
            await operator.start_continuous_backup()
        jobs = [Migrator(workload).run_migrations(), operator.run_backups()]
        jobs.append(HybridClient(workload).run_requests())
        if not options.purges:
            jobs += [AliasClient(workload).run_requests(), ShardKeyClient(workload).run_requests()]
        if options.restores:
            jobs.append(operator.run_restores())
        # Each move starts a purge, so under continuous moves the purge status is never complete.
        jobs.append(operator.run_purges() if options.purges else operator.run_all_moves())
        jobs.append(operator.run_placement(options.replication_factors))
        tasks += map(group.create_task, jobs)
        await injector.restore_pre_upgrade_disk()
        await injector.run_faults(options.duration_s, options.faults)
        # A request that times out at the same moment can absorb a cancellation.
        while [task for task in tasks if task.cancel()]:  # noqa: ASYNC110
            await asyncio.sleep(0.5)
    for host in cluster.hosts:
        reads = [workload.send_read(host, writer, "retrieve", {}) for writer in workload.writers]
        await asyncio.gather(*reads)
    for path in (ADMIN_PATH + "/layouts", "/raftvec/cluster"):
        cluster.record_event("status", body=(await operator.send_request("GET", path)).body)
    if bucket.process:
        await operator.list_recovery_points()
    await operator.restore_backups()


async def run_audit(options: argparse.Namespace) -> None:
    """Runs the workload on a new cluster, and stops its processes whatever happens."""
    racks = [f"rack{index % options.rack_count}" for index in range(options.node_count)]
    cluster = Cluster(options.output_directory, racks, options.old_binary or options.binary)
    cluster.node_options = options.node_options
    bucket = Bucket(cluster)
    try:
        await bucket.start_server(options.seed)
        await create_collection(cluster)
        await run_workload(cluster, bucket, options)
        await bucket.check_secret()
    finally:
        await bucket.stop_server()
        await cluster.close_cluster()


def parse_path(text: str) -> Path:
    """Returns `text` as an absolute path."""
    return Path(text).resolve()


def parse_options() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=parse_path)
    parser.add_argument("output_directory", type=parse_path, help="must not exist")
    parser.add_argument(
        "--old-binary", type=parse_path, help="start with this release, and upgrade"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--vector-count", type=int, default=60000, help="for the check of recall")
    parser.add_argument("--node-option", dest="node_options", action="append", default=[])
    parser.add_argument("--node-count", type=int, default=6, choices=[5, 6])
    parser.add_argument("--rack-count", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=180)
    parser.add_argument("--replication-factors", type=int, nargs="+", default=[3])
    parser.add_argument("--faults", nargs="+", default=[], help="such as kill or old_disk")
    parser.add_argument("--purges", action="store_true", help="check purges instead of moves")
    parser.add_argument("--restores", action="store_true", help="also restore during the faults")
    parser.add_argument("--expiry", action="store_true", help="remove older backups and points")
    parser.add_argument("--plant-violation", action="store_true", help="retry with new keys")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_options()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    enter_namespaces(CLIENT_HOST)
    asyncio.run(run_audit(arguments))
    sys.exit(report_history(arguments.output_directory))
