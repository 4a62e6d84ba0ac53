"""For 16 minutes after force-rejoin, a leader can expire the results of writes that are seconds old. Takes 17 minutes.

`--control` keeps the surviving replica current, so the override shortens no log.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, HarnessError, run_main

NODES = list(range(6))
POINTS = "/collections/items/points"
SAMPLE_INTERVAL_S = 60
FIRST_EXPIRY_S = 16 * SAMPLE_INTERVAL_S


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.monotonic()))


def find_leader(cluster: Cluster, router: int) -> int:
    return next(
        node
        for node, replica in cluster.list_replicas(router, "items").items()
        if replica["is_leader"]
    )


def run_scenario() -> list[str]:
    with Cluster() as cluster:
        start_time = time.monotonic()
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", 3)
        voters, _ = cluster.wait_for_placement(0, "items", 3)
        router = min(set(NODES) - set(voters))
        time.sleep(5)
        leader = find_leader(cluster, router)
        survivor, wiped_node = set(voters) - {leader}
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        for _ in range(500):
            cluster.check_upsert(router, "items", [0])
        sleep_until(start_time + SAMPLE_INTERVAL_S + 5)
        cluster.pause_node(leader)
        cluster.kill_node(wiped_node)
        cluster.delete_disk(wiped_node)
        for node in set(NODES) - cluster.processes.keys():
            cluster.start_node(node)
        time.sleep(6)
        cluster.call(
            router,
            "POST",
            "/raftvec/cluster/force-rejoin",
            {"collection": "items", "accept_data_loss": True},
        )
        cluster.check_upsert(router, "items", [0])
        cluster.resume_node(leader)
        time.sleep(5)
        cluster.wait_until_ready(NODES)
        sleep_until(start_time + 150)
        print(f"the paused node is n{leader}; the leader is n{find_leader(cluster, router)}")
        sleep_until(start_time + FIRST_EXPIRY_S - 10)
        if find_leader(cluster, router) != leader:
            raise HarnessError(f"the leadership has not returned to n{leader}")
        for point_id in range(1, 30):
            request = (
                "PUT",
                POINTS,
                {"points": [{"id": point_id, "vector": [1, 1]}]},
                {"Idempotency-Key": f"key-{point_id}"},
            )
            cluster.call(router, *request)
            cluster.call(router, "POST", f"{POINTS}/delete", {"points": [point_id]})
            time.sleep(1)
            status, _ = cluster.send(router, *request)
            if point_id in cluster.read_point_ids(router, "items"):
                return [
                    f"the retry of a keyed upsert after 1 s got {status}, and the deleted item {point_id} is back"
                ]
        return []


run_main(run_scenario)
