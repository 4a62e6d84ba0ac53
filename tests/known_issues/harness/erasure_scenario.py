"""A cluster whose nodes each hold about 600 MiB of untrimmed log, by the default snapshot policy."""

import contextlib
import time

from harness.cluster import Cluster
from harness.recovery_support import (
    MIB,
    RowEncoder,
    Writer,
    list_replica_values,
    load_rows_in_parallel,
    log,
)

SHARD_COUNT, ROW_COUNT, DIMENSION, ROWS_PER_S = 24, 200_000, 768, 1000


@contextlib.contextmanager
def start_loaded_cluster(small_collections):
    """Yield the cluster and a running writer. Each small collection has one item, of tenant `acme`."""
    encoder = RowEncoder(DIMENSION)
    with Cluster() as cluster:
        vectors = {"size": DIMENSION, "distance": "Cosine"}
        cluster.create_collection("items", vectors=vectors, shard_number=SHARD_COUNT)
        for name in small_collections:
            cluster.create_collection(name, sharding_method="custom")
            body = {"shard_key": "acme", "points": [{"id": 1, "vector": [1, 1]}]}
            cluster.call(0, "PUT", f"/collections/{name}/points", body)
        load_rows_in_parallel(cluster, "items", encoder, ROW_COUNT)
        with Writer(0, "items", encoder, ROW_COUNT, ROWS_PER_S, batch_row_count=20) as writer:
            time.sleep(3)
            log_mib = [
                round(sum(list_replica_values(cluster, node, "log_bytes")) / MIB)
                for node in cluster.nodes
            ]
            log(f"loaded: {log_mib=}")
            yield cluster, writer
