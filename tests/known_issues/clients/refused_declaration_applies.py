"""PUT R/tenants/{name} answers 503 although its declaration has applied.

The route sends two writes: the declaration to the home shard, and a creation to the chosen shard.
Two nodes hold one shard each, and the node of the shard with fewer items is at its growth limit.
The control gives that node no memory limit.
"""

import itertools
import time

from harness import IS_CONTROL, Cluster, run_check

TENANT_COUNT, LARGE_ITEM_COUNT = 8, 20


def reach_growth_limit(cluster, node, tenant):
    """Restart node with the least memory limit, and upsert until it keeps refusing a small write of tenant."""
    cluster.options = ["--memory-limit-mib=128"]
    cluster.kill_process(node)
    cluster.start_node(node)
    cluster.wait_until_ready()
    item_ids, deadline = itertools.count(10**6), time.monotonic() + 240
    for text_length in (100_000, 5000, 0):
        last_success_time = time.monotonic()
        while time.monotonic() - last_success_time < 5:
            assert time.monotonic() < deadline, (
                f"node {node} still accepts writes of text_length={text_length}"
            )
            point = {"id": next(item_ids), "vector": [1, 2], "payload": {"text": "x" * text_length}}
            if (
                cluster.send(
                    0, "PUT", "/collections/c/points", {"shard_key": tenant, "points": [point]}
                )[0]
                == 200
            ):
                last_success_time = time.monotonic()
            else:
                time.sleep(0.1)


def find_violations():
    with Cluster(node_count=2) as cluster:
        body = {
            "vectors": {"size": 2, "distance": "Dot"},
            "shard_number": 2,
            "replication_factor": 1,
            "sharding_method": "custom",
        }
        cluster.call(0, "PUT", "/collections/c", body)
        cluster.call(
            0,
            "PUT",
            "/collections/c/points",
            {
                "shard_key": "first",
                "points": [{"id": index, "vector": [1, 2]} for index in range(1000)],
            },
        )
        full_node = 1 - cluster.find_leader("c", "first")
        tenant = next(
            name for name in "abcdefghijklmnop" if cluster.find_leader("c", name) == full_node
        )
        for index in range(LARGE_ITEM_COUNT):
            cluster.call(
                0,
                "PUT",
                "/collections/c/points",
                {
                    "shard_key": tenant,
                    "points": [{"id": index, "vector": [1, 2], "payload": {"text": "x" * 10**6}}],
                },
            )
        time.sleep(3)
        if not IS_CONTROL:
            reach_growth_limit(cluster, full_node, tenant)
        responses = {
            f"t{index}": cluster.send(
                0, "PUT", f"/raftvec/collections/c/tenants/t{index}", {"expected_item_count": 10}
            )[:2]
            for index in range(TENANT_COUNT)
        }
        refused_names = [name for name, (status, _) in responses.items() if status == 503]
        assert refused_names or IS_CONTROL, f"no declaration was refused: {responses}"
        layouts = {
            tenant["name"]: tenant
            for tenant in cluster.call(0, "GET", "/raftvec/collections/c/layouts")["tenants"]
        }
        violations = []
        for name in refused_names:
            if name in layouts:
                status, text, _ = cluster.send(
                    0,
                    "PUT",
                    f"/raftvec/collections/c/tenants/{name}",
                    {"expected_item_count": 2_000_000},
                )
                violations.append(
                    f"{name} got 503 {responses[name][1][:32]}, but has layout {layouts[name]['shard_indexes']}; another size gets {status} {text}"
                )
        print(f"refused_count={len(refused_names)}")
        return violations


run_check(find_violations)
