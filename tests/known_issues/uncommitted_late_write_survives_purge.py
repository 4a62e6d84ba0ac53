"""A late write for a deleted tenant that its leader logs and never commits stays in that node's log
files, while the purge status is complete.

With --control, the followers keep running.
"""

import subprocess
import time

from harness.cluster import Cluster
from harness.recovery_support import find_leader
from harness.script import IS_CONTROL, SetupError, run_script, wait_until

SECRET, POINTS = "erased-item-secret", "/collections/c/points"


def list_files_after_purge(cluster):
    wait_until(lambda: (cluster.get_status(0) or {}).get("purge", {}).get("is_complete"))
    command = ["grep", "-rlaF", SECRET, *map(cluster.get_data_directory, cluster.nodes)]
    return subprocess.run(command, capture_output=True, text=True).stdout.split()


def find_violations():
    with Cluster(options=["--purge-interval-s=2"]) as cluster:
        cluster.create_collection("c", sharding_method="custom")
        point = {"id": 1, "vector": [1, 2]}
        body = {"shard_key": "acme", "points": [point | {"payload": {"text": SECRET}}]}
        cluster.call(0, "PUT", POINTS, body)
        cluster.call(0, "POST", "/collections/c/shards/delete", {"shard_key": "acme"})
        if paths := list_files_after_purge(cluster):
            raise SetupError(f"the first purge left the payload in {paths=}")
        leader = find_leader(cluster, "c")
        followers = [] if IS_CONTROL else [node for node in cluster.nodes if node != leader]
        for node in followers:
            cluster.kill_node(node)
        cluster.send(leader, "PUT", f"{POINTS}?timeout=1", body)
        cluster.kill_node(leader)
        for node in followers:
            cluster.start_node(node)
        other_body = {"shard_key": "globex", "points": [point]}
        wait_until(lambda: cluster.send((leader + 1) % 3, "PUT", POINTS, other_body)[0] == 200)
        cluster.start_node(leader)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(20)
        paths = list_files_after_purge(cluster)
        return [f"the purge is complete, but the payload is in {paths=}"] if paths else []


run_script(find_violations)
