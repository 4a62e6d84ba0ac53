"""The recovery after `force-rejoin` copies many tenants at once, and aborts a nearly full target.

Trigger: 64 tenants move to shard 2. The disks of their source and of shard 2 are restored from before that,
and the target starts with an `RLIMIT_DATA` of 400 MiB.
`--control` gives it 1,024 MiB.
"""

import random
import resource

from operator_cluster import IS_CONTROL, Cluster, run_check, wait_until
from single_replica_setup import (
    POINTS,
    ROUTES,
    copy_disk,
    create_collection,
    list_tenant_names,
    override_shards,
    restore_disk,
)

TEXT = random.randbytes(4000).hex()
LIMIT_MIB, ITEM_COUNT, TENANT_COUNT = 1024 if IS_CONTROL else 400, 500, 64


def move_tenants(cluster, tenants, shard_index):
    def have_moved():
        return all(
            layout["shard_indexes"] == [shard_index] and layout["move"]["state"] == "finished"
            for layout in cluster.call("GET", f"{ROUTES}/layouts")["tenants"]
        )

    for tenant in tenants:
        body = {"shard_key": tenant, "shard_indexes": [shard_index]}
        cluster.call("POST", f"{ROUTES}/move-tenant", body)
    wait_until(have_moved, 120)


def find_problems():
    with Cluster(5, rack_count=5) as cluster:
        nodes = create_collection(cluster, {"size": 2, "distance": "Dot"})
        names, entry, target = list_tenant_names(1), nodes[4], nodes[2]
        tenants = [next(names) for _ in range(TENANT_COUNT)]
        for tenant in tenants:
            for start in range(0, ITEM_COUNT, 50):
                ids = range(start, start + 50)
                points = [{"id": i, "vector": [i, 1], "payload": {"text": TEXT}} for i in ids]
                cluster.call("PUT", POINTS, {"shard_key": tenant, "points": points})
        for shard_index in (1, 2):
            copy_disk(cluster, nodes[shard_index])
        move_tenants(cluster, tenants, 3)
        copy_disk(cluster, nodes[3])
        move_tenants(cluster, tenants, 2)
        restore_disk(cluster, nodes[3])
        # The child inherits the soft limit.
        limits = resource.getrlimit(resource.RLIMIT_DATA)
        resource.setrlimit(resource.RLIMIT_DATA, (LIMIT_MIB << 20, limits[1]))
        restore_disk(cluster, target)
        resource.setrlimit(resource.RLIMIT_DATA, limits)
        override_shards(cluster, entry, 25)
        status = cluster.processes[target].poll()
        return [] if status is None else [f"the target exited with status={status}"]


run_check(find_problems)
