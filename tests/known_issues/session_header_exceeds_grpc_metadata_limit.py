"""Qdrant's gRPC client fails successful calls whose session header has the positions of 1,024 shards.

The control has 48 shards.
"""

import collections

from qdrant_client import QdrantClient, models

from harness.cluster import Cluster, get_port
from harness.script import IS_CONTROL, SetupError, run_script

SHARD_COUNT = 48 if IS_CONTROL else 1024
CALL_COUNT = 60
DELETED_FILTER = models.Filter(
    must=[models.FieldCondition(key="deleted", match=models.MatchValue(value=True))]
)


def find_violations():
    with Cluster() as cluster:
        body = {
            "vectors": {"size": 2, "distance": "Dot"},
            "shard_number": SHARD_COUNT,
            "replication_factor": 1,
        }
        cluster.call(0, "PUT", "/collections/articles?timeout=120", body)
        cluster.wait_until_ready(cluster.nodes)
        cluster.upsert_points("articles", range(100))
        client = QdrantClient(
            host="127.0.0.1",
            port=get_port(0),
            grpc_port=get_port(0, "grpc"),
            prefer_grpc=True,
            timeout=60,
        )
        calls = {
            "query_points": lambda: client.query_points("articles", query=[1, 0]),
            "count": lambda: client.count("articles"),
            "delete": lambda: client.delete("articles", DELETED_FILTER),
        }
        failure_counts, details = collections.Counter(), None
        for name, call in calls.items():
            for _ in range(CALL_COUNT):
                try:
                    call()
                except Exception as error:
                    if "metadata size" not in str(error):
                        raise SetupError(f"{name} failed for another cause: {error}") from error
                    failure_counts[name] += 1
                    details = f"{error.code().name}: {error.details()[:160]}"  # type: ignore[attr-defined]
        return [
            f"{failure_count} of {CALL_COUNT} calls of {name} failed with {SHARD_COUNT=}; the last error is {details}"
            for name, failure_count in failure_counts.items()
        ]


run_script(find_violations)
