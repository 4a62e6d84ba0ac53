"""A keyed retry through a proxy of 0.2.0 applies twice if only one attempt has `x-raftvec-tenant`.

Promise: docs/http-api.md: requests with the same key, method, path, tenant and body apply once.
Cause: that proxy hashes the header into the only id that it sends (journal 1006).
--control sends the header with both attempts.
"""

import os

from harness import IS_CONTROL, PROXY, Cluster, run_check, wait_until

POINTS = "/collections/c/points"


def find_violations() -> list[str]:
    with Cluster(node_count=1) as cluster:
        cluster.create_collection("c")
        command = [
            os.environ["RAFTVEC_VERSION_2_BINARY"],
            "proxy",
            f"--seeds=127.0.0.1:{cluster.ports[0] + 1}",
            f"--http-addr=127.0.0.1:{cluster.ports[PROXY]}",
        ]
        cluster.start_process(PROXY, command, {})
        scope = {"shard_key": "acme"}
        wait_until(lambda: cluster.send(PROXY, "POST", f"{POINTS}/count", scope)[0] == 200)
        upsert = scope | {"points": [{"id": 1, "vector": [1, 0]}]}
        key_header = {"Idempotency-Key": "key"}
        both_headers = key_header | {"x-raftvec-tenant": "acme"}
        cluster.call(PROXY, "PUT", POINTS, upsert, both_headers)
        cluster.call(PROXY, "POST", f"{POINTS}/delete", scope | {"points": [1]})
        cluster.call(PROXY, "PUT", POINTS, upsert, both_headers if IS_CONTROL else key_header)
        item_count = cluster.call(PROXY, "POST", f"{POINTS}/count", scope)["count"]
        return ["the retry revived the deleted item"] if item_count else []


run_check(find_violations)
