"""Without a catalog leader, LangChain's MMR and by-vector searches time out through the proxy.

Five nodes in three racks have three catalog voters. The script kills two of them, and searches a tenant whose shard
has all its replicas on the other nodes. --control kills only one.
"""

import warnings

from harness import IS_CONTROL, PROXY, Cluster, run_check, wait_until
from langchain_core.embeddings import DeterministicFakeEmbedding
from langchain_qdrant import QdrantVectorStore
from qdrant_client import QdrantClient
from qdrant_client.http.exceptions import ApiException

DIMENSION = 8
COUNT_PATH = "/collections/passages/points/count"


def has_local_replica(cluster: Cluster, node: int, tenant: str) -> bool:
    return (
        cluster.send(
            node, "POST", COUNT_PATH, {"shard_key": tenant}, {"x-raftvec-routing": "local"}
        )[0]
        == 200
    )


def find_violations() -> list[str]:
    warnings.simplefilter("ignore")
    with Cluster(node_count=5, proxy_count=1) as cluster:
        cluster.create_collection("passages", DIMENSION, shard_count=6, distance="Cosine")
        names = (f"tenant{index}" for index in range(100))
        tenant = next(
            name
            for name in names
            if all(has_local_replica(cluster, node, name) for node in (2, 3, 4))
        )
        client = QdrantClient(
            f"http://127.0.0.1:{cluster.ports[PROXY]}", headers={"x-raftvec-tenant": tenant}
        )
        embedding = DeterministicFakeEmbedding(size=DIMENSION)
        store = QdrantVectorStore(client, "passages", embedding)
        store.add_texts([f"passage {index}" for index in range(10)])
        for node in [0] if IS_CONTROL else [0, 1]:
            cluster.kill_process(node)
        wait_until(lambda: cluster.send(PROXY, "POST", COUNT_PATH, {"shard_key": tenant})[0] == 200)
        assert store.similarity_search("billing"), "the tenant's shard must serve"
        calls = {
            "max_marginal_relevance_search": lambda: store.max_marginal_relevance_search("billing"),
            "similarity_search_by_vector": lambda: store.similarity_search_by_vector(
                [1.0] * DIMENSION
            ),
            "QdrantVectorStore()": lambda: QdrantVectorStore(client, "passages", embedding),
        }
        violations = []
        for name, call in calls.items():
            try:
                call()
            except ApiException as error:
                violations.append(f"{name} failed on a shard with three running replicas: {error}")
        return violations


run_check(find_violations)
