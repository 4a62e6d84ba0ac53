"""The recovery after `force-rejoin` does not finish while tenants move between healthy shards.

Trigger: TENANT_COUNT tenants have left shard 1. After its override, five of them start to move each second.
Each refused plan restarts the recovery of all tenants. `--control` omits those moves.
"""

import itertools
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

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

TENANT_COUNT = int(os.environ.get("TENANT_COUNT", 6000))


def find_problems():
    with Cluster(5, rack_count=5) as cluster:
        nodes = create_collection(cluster, {"size": 2, "distance": "Dot"})
        tenants = [
            name
            for home in (0, 2, 3, 4)
            for name in itertools.islice(list_tenant_names(home), TENANT_COUNT // 4)
        ]
        pool, entry = ThreadPoolExecutor(8), nodes[4]
        list(
            pool.map(
                lambda t: cluster.call(
                    "PUT", POINTS, {"shard_key": t, "points": [{"id": 1, "vector": [1, 1]}]}
                ),
                tenants,
            )
        )
        for layout in ([1], [2]):
            list(
                pool.map(
                    lambda t: cluster.call(
                        "POST", f"{ROUTES}/move-tenant", {"shard_key": t, "shard_indexes": layout}
                    ),
                    tenants,
                )
            )

            def have_moves_finished():
                time.sleep(1)
                status, body = cluster.send(entry, "GET", f"{ROUTES}/layouts")
                return status == 200 and body.count(b'"finished"') == len(tenants)

            print("moved after", wait_until(have_moves_finished, 120), flush=True)
        copy_disk(cluster, nodes[1])
        cluster.send(0, "GET", "/livez")  # Replaces a connection that the idle timeout has closed.
        cluster.call(
            "PUT",
            POINTS,
            {"shard_key": next(list_tenant_names(1)), "points": [{"id": 1, "vector": [1, 1]}]},
        )
        restore_disk(cluster, nodes[1])
        is_done = threading.Event()

        def move_tenants():
            for tenant in random.Random(1).sample(tenants, len(tenants)):
                if is_done.wait(0.2):
                    return
                cluster.send(
                    entry,
                    "POST",
                    f"{ROUTES}/move-tenant",
                    {"shard_key": tenant, "shard_indexes": [3]},
                )

        if not IS_CONTROL:
            threading.Thread(target=move_tenants, daemon=True).start()
        has_recovered = override_shards(cluster, entry)
        is_done.set()
        print(
            "after the last move:",
            wait_until(lambda: cluster.send(entry, "GET", f"{ROUTES}/layouts")[0] == 200),
        )
        return [] if has_recovered else ["shard 1 refuses all requests 40 s after force-rejoin"]


run_check(find_problems)
