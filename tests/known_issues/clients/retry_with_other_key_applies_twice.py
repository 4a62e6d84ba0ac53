"""A retry with the same Idempotency-Key applies again if the API key's scope has changed.

An upsert is sent with a key for all tenants, and the item is then deleted. The clients switch to a
key that is limited to the tenant, and the upsert is retried with the same Idempotency-Key, method,
path, tenant and body. The control switches to another key for all tenants.
"""

from harness import IS_CONTROL, PROXY, Cluster, run_check


def find_violations():
    keys = {
        "old": {"role": "read-write"},
        "new": {"role": "read-write"} | ({} if IS_CONTROL else {"tenants": ["acme"]}),
    }
    violations = []
    with Cluster(keys=keys, proxy_count=1) as cluster:
        cluster.create_collection("c")
        for item_id, name in enumerate((0, PROXY)):
            body = {"shard_key": "acme", "points": [{"id": item_id, "vector": [1, 2]}]}
            upsert = (
                name,
                "PUT",
                "/collections/c/points",
                body,
                {"Idempotency-Key": f"upsert-{item_id}"},
            )
            cluster.call(*upsert, key="old")
            cluster.call(
                name,
                "POST",
                "/collections/c/points/delete",
                {"shard_key": "acme", "points": [item_id]},
                key="old",
            )
            cluster.call(*upsert, key="new")
            items = cluster.call(
                name, "POST", "/collections/c/points", {"shard_key": "acme", "ids": [item_id]}
            )
            if items:
                violations.append(
                    f"through {name}: the retry applied again and the deleted item is back: {items}"
                )
    return violations


run_check(find_violations)
