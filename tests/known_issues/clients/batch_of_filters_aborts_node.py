"""One query batch within every documented limit aborts the node that receives it.

Promise: docs/limits.md, a request that does not fit in memory gets OVERLOADED.
Trigger: 1,000 searches with 1,700 match conditions each (59 MB), under RLIMIT_DATA of 1 GiB, on a
node with 250 MB of payloads. The control has 10 conditions in each search.
Cause: estimate_json_element_bytes charges only the lists any, except and has_id. Conditions are
bounded for each search, and a batch parses all of its searches at once.
Harness: tests/known_issues/clients.
"""

import json
import resource
import time

from harness import IS_CONTROL, Cluster, run_check


def find_violations():
    with Cluster(node_count=1, resource_limits={resource.RLIMIT_DATA: 1 << 30}) as cluster:
        cluster.create_collection("c")
        for item_id in range(250):
            point = {"id": item_id, "vector": [1, 1], "payload": {"text": "x" * 1_000_000}}
            cluster.call(0, "PUT", "/collections/c/points", {"shard_key": "a", "points": [point]})
        condition_count = 10 if IS_CONTROL else 1700
        conditions = [{"key": "k", "match": {"value": value}} for value in range(condition_count)]
        search = {"shard_key": "b", "query": [1, 1], "filter": {"must_not": conditions}}
        body = json.dumps({"searches": [search] * 1000}, separators=(",", ":"))
        status, response, _ = cluster.send(0, "POST", "/collections/c/points/query/batch", body)
        print(f"body_bytes={len(body)} status={status} response={response[:100]}")
        time.sleep(2)
        return [
            f"node {node} exited: {cluster.read_log(node)[-150:]}"
            for node in cluster.list_exited_processes()
        ]


run_check(find_violations)
