"""A forwarded write gets 10 s on the node, whatever timeout the proxy's caller has set.

A delete by filter is sized to take about 15 s. It is sent through the proxy with timeout=60, a key
that is limited to the tenant, and an Idempotency-Key. The control omits the Idempotency-Key.
"""

import time

from harness import IS_CONTROL, PROXY, Cluster, run_check

CONDITION_COUNT, BATCH_ITEM_COUNT, TARGET_DURATION_S, TIMEOUT_S = 2500, 2000, 15, 60


def find_violations():
    with Cluster(
        keys={"tenant-key": {"role": "read-write", "tenants": ["a"]}}, proxy_count=1
    ) as cluster:
        cluster.create_collection("c")
        body = {
            "filter": {
                "should": [
                    {"key": f"g{index}", "range": {"gte": 5}} for index in range(CONDITION_COUNT)
                ]
            }
        }

        def add_items(first_id, count):
            points = [
                {
                    "id": first_id + index,
                    "vector": [1, 2],
                    "payload": {f"f{key}": key for key in range(20)},
                }
                for index in range(count)
            ]
            cluster.call(0, "PUT", "/collections/c/points", {"points": points}, key="tenant-key")

        def send_delete(headers):
            start_time = time.monotonic()
            status, text, _ = cluster.send(
                PROXY,
                "POST",
                f"/collections/c/points/delete?timeout={TIMEOUT_S}",
                body,
                headers,
                key="tenant-key",
            )
            return status, text, time.monotonic() - start_time

        add_items(0, BATCH_ITEM_COUNT)
        sample_duration_s = min(send_delete({})[2] for _ in range(2))
        add_items(
            BATCH_ITEM_COUNT, int(BATCH_ITEM_COUNT * (TARGET_DURATION_S / sample_duration_s - 1))
        )
        status, text, duration_s = send_delete({} if IS_CONTROL else {"Idempotency-Key": "delete"})
        print(f"status={status} after {duration_s:.1f} s")
        assert status != 200 or duration_s > 10, f"the filter took only {duration_s:.1f} s"
        return [] if status == 200 else [f"status {status} after {duration_s:.1f} s: {text}"]


run_check(find_violations)
