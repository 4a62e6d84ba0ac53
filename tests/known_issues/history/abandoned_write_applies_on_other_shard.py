"""A write below its client's lowest_outstanding_sequence applies, if the later write went to another shard.

Usage: python abandoned_write_applies_on_other_shard.py BINARY FIRST_PORT [--control]

A gRPC client sends write 1 to a paused node and abandons it. Write 2, with lowest_outstanding_sequence=2,
is acknowledged, and a linearizable read shows that write 1 has not applied. The node resumes. In the
control, write 2 has items on both shards.
"""

import struct
import time
from pathlib import Path

import grpc
from loopback_cluster import FIRST_PORT, IS_CONTROL, Cluster, run_main, wait_until
from protobuf_codec import encode_message

ROUND_COUNT, POINTS = 6, "/collections/c/points"


def start_upsert(channel, client_id, sequence, item_ids):
    vector = encode_message((2, struct.pack("<2f", 1, 0)))
    items = [
        (1, encode_message((1, encode_message((1, item_id))), (2, vector))) for item_id in item_ids
    ]
    write_id = encode_message((1, client_id), (2, sequence), (3, sequence))
    request = encode_message(
        (1, encode_message((1, b"c"))), (2, write_id), (3, encode_message(*items))
    )
    return channel.unary_unary("/raftvec.v1.Data/Write").future(request, timeout=20)


def is_stopped(pid):
    """SIGSTOP is asynchronous: a thread can still forward a request after kill() has returned."""
    return all(
        path.read_text().rpartition(") ")[2][0] == "T"
        for path in Path(f"/proc/{pid}/task").glob("*/stat")
    )


def main():
    with Cluster() as cluster:
        cluster.call(
            "PUT", "/collections/c", {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 2}
        )
        channels = [
            grpc.insecure_channel(f"127.0.0.1:{FIRST_PORT + 3 * node + 1}") for node in (0, 1)
        ]
        violations = []
        for round_index in range(ROUND_COUNT):
            client_id, item_id = bytes([round_index]) * 16, 100 * (round_index + 1)
            wait_until(
                lambda: (
                    start_upsert(channels[0], b"connection-check", round_index + 1, [1]).exception()
                    is None
                )
            )
            cluster.pause_node(0)
            wait_until(lambda: is_stopped(cluster.processes[0].pid))
            first_call = start_upsert(channels[0], client_id, 1, [item_id])
            time.sleep(1)
            start_upsert(
                channels[1], client_id, 2, range(item_id + 1, item_id + (20 if IS_CONTROL else 2))
            ).result()
            if cluster.call("POST", POINTS, {"ids": [item_id]}, node=1):
                raise RuntimeError(f"id {item_id} exists while node 0 is paused")
            cluster.resume_node(0)
            first_call.exception()
            if cluster.call("POST", POINTS, {"ids": [item_id]}, node=1):
                violations.append(
                    f"sequence 1 (id {item_id}) applied after lowest_outstanding_sequence=2 was acknowledged"
                )
            cluster.wait_until_ready()
        return violations


run_main(main)
