"""Runs one cluster under concurrent writers and overlapping faults, and checks the history."""

import argparse
import asyncio
import os
import resource
import sys
from pathlib import Path

from audit.cluster import CLIENT_HOST, Cluster
from audit.linearizability.faults import Injector
from audit.linearizability.workload import Workload
from audit.machines import enter_namespaces, run_tool
from audit.run import parse_path


async def run_audit(options: argparse.Namespace) -> None:
    """Runs the workload on a new cluster, and stops its processes whatever happens."""
    racks = [f"rack{index % 3}" for index in range(options.node_count)]
    cluster = Cluster(options.output_directory, racks, options.binary)
    cluster.node_options = options.node_options
    shim_path = options.output_directory / "runtime" / "fault_shim.so"
    run_tool(
        "cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("fault_shim.c"), "-o", shim_path
    )
    workload = Workload(cluster, options)
    injector = Injector(workload, shim_path)
    try:
        await cluster.start_nodes(*cluster.nodes)
        await asyncio.sleep(1)
        await workload.create_collection()
        await cluster.start_proxy(options.binary)
        while (await workload.send_http(cluster.proxy_host, "GET", "/readyz"))[0] != 200:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        workload.start_clients()
        await asyncio.sleep(3)
        await injector.run_faults(options.duration_s, options.faults)
        await workload.finish_history()
    finally:
        await cluster.close_cluster()
        for node in cluster.nodes if not options.keep_disks else []:
            node.machine.image.unlink()


def parse_options() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=parse_path)
    parser.add_argument("output_directory", type=parse_path, help="must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=150)
    parser.add_argument("--node-count", type=int, default=5)
    parser.add_argument("--node-option", dest="node_options", action="append", default=[])
    parser.add_argument("--faults", nargs="+", default=[], help="names in faults.py, or none")
    parser.add_argument("--client-count", type=int, default=36)
    parser.add_argument("--pause-s", type=float, default=0.1, help="longest pause of a client")
    parser.add_argument("--move-interval-s", type=float, default=3)
    parser.add_argument("--small-tenant-count", type=int, default=6)
    parser.add_argument(
        "--large-count", type=int, default=700, help="ids of a large tenant's first key"
    )
    parser.add_argument(
        "--own-collections", action="store_true", help="add collections without tenants"
    )
    parser.add_argument("--explicit-tenants", action="store_true")
    parser.add_argument(
        "--padding-bytes", type=int, default=0, help="of half the small tenants' payloads"
    )
    parser.add_argument("--replication-factors", type=int, nargs="+", default=[3])
    parser.add_argument(
        "--tenant-key-rate",
        type=int,
        default=1000,
        help="max_requests_per_s of the tenants' API key",
    )
    parser.add_argument(
        "--proxy-only",
        action="store_true",
        help="send requests to the proxy, and expect none to fail",
    )
    parser.add_argument(
        "--stepped-writes",
        action="store_true",
        help="favor deletes and edits of all of a large tenant",
    )
    parser.add_argument(
        "--no-features",
        dest="has_features",
        action="store_false",
        help="omit the clients of features.py and of aliases",
    )
    parser.add_argument("--keep-disks", action="store_true")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_options()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    enter_namespaces(CLIENT_HOST)
    asyncio.run(run_audit(arguments))
    # The checker forks, which gRPC's threads do not survive.
    check_command = [
        sys.executable,
        "-m",
        "audit.linearizability.check",
        arguments.output_directory,
    ]
    os.execv(sys.executable, check_command)  # noqa: S606
