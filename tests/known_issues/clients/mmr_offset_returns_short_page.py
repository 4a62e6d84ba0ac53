"""An MMR query with an offset and no candidates_limit returns a short or empty page.

--control sets candidates_limit to limit + offset.
"""

from harness import IS_CONTROL, Cluster, run_check

POINTS = "/collections/passages/points"
ITEM_COUNT = 100
LIMIT = 10


def find_violations() -> list[str]:
    with Cluster() as cluster:
        cluster.create_collection("passages", has_tenants=False)
        points = [{"id": item_id, "vector": [1, item_id]} for item_id in range(ITEM_COUNT)]
        cluster.call(0, "PUT", POINTS, {"points": points})
        violations = []
        for offset in (0, 4, 10):
            query = {
                "nearest": [1, 1],
                "mmr": {"candidates_limit": LIMIT + offset} if IS_CONTROL else {},
            }
            body = {"query": query, "limit": LIMIT, "offset": offset, "params": {"exact": True}}
            hit_count = len(cluster.call(0, "POST", POINTS + "/query", body)["points"])
            if hit_count != LIMIT:
                violations.append(
                    f"offset={offset} returned {hit_count} hits of {ITEM_COUNT} items; expected {LIMIT}"
                )
        return violations


run_check(find_violations)
