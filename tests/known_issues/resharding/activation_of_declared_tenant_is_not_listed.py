"""The tenant list omits an acknowledged activation for an empty declared tenant that is not on its home shard.

With --control, each tenant has an item.
"""

from local_cluster import COLLECTION, IS_CONTROL, RAFTVEC, Cluster, run_script

GENERATION = {"size": 2, "distance": "Dot"}


def find_violations():
    with Cluster() as cluster:
        spec = {
            "vectors": {"v1": GENERATION},
            "shard_number": 2,
            "sharding_method": "custom",
            "replication_factor": 3,
        }
        cluster.call(0, "PUT", COLLECTION, spec)
        cluster.call(0, "PUT", f"{RAFTVEC}/generations/v2", GENERATION)
        for index in range(10):
            shard_key = {"shard_key": f"tenant-{index}"}
            cluster.call(
                0, "PUT", f"{RAFTVEC}/tenants/tenant-{index}", {"expected_item_count": 1000}
            )
            if IS_CONTROL:
                points = [{"id": 1, "vector": {"v1": [1, 0], "v2": [0, 1]}}]
                cluster.call(0, "PUT", f"{COLLECTION}/points", shard_key | {"points": points})
            cluster.call(0, "POST", f"{RAFTVEC}/generations/v2/activate", shard_key)
        tenants = cluster.call(0, "GET", f"{RAFTVEC}/tenants")["tenants"]
        names = [tenant["name"] for tenant in tenants if not tenant["generations"]["v2"]["active"]]
        return [f"v2 is listed as inactive for {names}"] if names else []


run_script(find_violations)
