"""A move keeps every copied id in its coordinator's memory, without a reservation, and cannot finish.

Three nodes hold a tenant with long string ids, below their growth limit. It is moved to a shard on three
added nodes with twice the memory. The coordinator reaches its memory limit, so the attempt times out, and
the writes of another collection are refused meanwhile. With --control, the ids are short, and the same bytes
are in the payloads.
"""

import collections
import time

from harness.bulk import (
    encode_vectors,
    get_error_code,
    get_memory_mib,
    log,
    send_bytes,
    upsert_rows,
)
from harness.cluster import Cluster
from harness.script import IS_CONTROL, SetupError, poll_until, run_script

MEMORY_LIMIT_MIB, GROWTH_LIMIT_MIB = 500, 336
DIMENSION, ID_BYTES, BATCH_ROW_COUNT, ROW_COUNT = 8, 900, 1000, 230_000
MOVE_TIMEOUT_S = 150
RAFTVEC_PATH = "/raftvec/collections/passages"


def upsert_batch(first_id):
    text = b"x" * ID_BYTES
    prefix, value = (b"", text) if IS_CONTROL else (text, b"")
    points = b",".join(
        b'{"id":"%s/%d","vector":[%s],"payload":{"url":"%s"}}'
        % (prefix, first_id + index, vector, value)
        for index, vector in enumerate(encode_vectors(BATCH_ROW_COUNT, DIMENSION, first_id))
    )
    return send_bytes(0, "PUT", "/collections/passages/points", b'{"points":[%s]}' % points)[0]


def find_violations():
    with Cluster(options=[f"--memory-limit-mib={MEMORY_LIMIT_MIB}"]) as cluster:
        config = {"size": DIMENSION, "distance": "Cosine"}
        for name in "passages", "other":
            cluster.create_collection(name, vectors=config)
        cluster.check_command(0, "cluster", "pause")
        for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            if not poll_until(lambda: upsert_batch(first_id) == 200, 30):
                raise SetupError(f"the upsert of {first_id=} is refused")
        cluster.options = [f"--memory-limit-mib={2 * MEMORY_LIMIT_MIB}"]
        for node in 3, 4, 5:
            cluster.nodes.append(node)
            cluster.start_node(node)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(5)
        cluster.call(3, "POST", f"{RAFTVEC_PATH}/add-shards?timeout=30", {"shard_count": 2})
        peak_mib = [get_memory_mib(cluster, node) for node in cluster.nodes]
        log(f"before the move: used_mib={peak_mib}, {GROWTH_LIMIT_MIB=}")
        cluster.call(3, "POST", f"{RAFTVEC_PATH}/move-tenant", {"shard_indexes": [1]})
        moves, write_codes = [None], collections.Counter()

        def has_attempt_ended():
            time.sleep(0.5)
            peak_mib[:] = [
                max(peak_mib[node], get_memory_mib(cluster, node)) for node in cluster.nodes
            ]
            status, content = upsert_rows(3, "other", [1], DIMENSION)
            write_codes["ok" if status == 200 else get_error_code(content)] += 1
            status, content = cluster.send(3, "GET", f"{RAFTVEC_PATH}/layouts?timeout=1")
            if status == 200:
                moves.append(content["result"]["tenants"][0]["move"])
            return moves[-1] and (
                moves[-1]["state"] == "finished" or moves[-1]["failed_attempt_count"]
            )

        has_ended = poll_until(has_attempt_ended, MOVE_TIMEOUT_S)
        summary = (
            f"{peak_mib=}, writes of the other collection: {dict(write_codes)}, move: {moves[-1]}"
        )
        log(summary)
        if moves[-1]["state"] != "finished" and max(peak_mib[:3]) > 1.2 * GROWTH_LIMIT_MIB:
            return [summary]
        if not has_ended:
            raise SetupError(f"the move has not ended after {MOVE_TIMEOUT_S=}")
        return []


run_script(find_violations)
