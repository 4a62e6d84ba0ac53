"""With one replica, one flipped bit in a log entry stays unnoticed, and then costs all later writes.

`--control` flips no bit.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, poll_until, run_script

CANARY = "payload-of-the-damaged-entry"


def find_violations():
    with Cluster(node_count=1) as cluster:
        cluster.create_collection("items", replication_factor=1)
        cluster.upsert_points("items", range(10))
        # A backup saves a snapshot.
        cluster.check_command(0, "backup", "items", cluster.root / "backups")
        cluster.call(
            0,
            "PUT",
            "/collections/items/points",
            {"points": [{"id": 10, "vector": [1, 1], "payload": {"text": CANARY}}]},
        )
        for point_id in range(11, 30):
            cluster.upsert_points("items", [point_id])
        cluster.call(0, "POST", "/collections/items/points/delete", {"points": [0]})
        cluster.kill_node(0)
        if not IS_CONTROL:
            path = max(cluster.get_data_directory(0).glob("log/engine/*.raftlog"))
            content = bytearray(path.read_bytes())
            content[content.index(CANARY.encode())] ^= 1
            path.write_bytes(content)
        cluster.start_node(0)
        if (point_ids := poll_until(lambda: cluster.read_point_ids(0, "items"), 8)) is None:
            print(cluster.format_status(0))
            print(
                cluster.check_command(
                    0, "cluster", "force-rejoin", "--collection=items", "--accept-data-loss"
                )
            )
            point_ids = poll_until(lambda: cluster.read_point_ids(0, "items"), 8)
        return (
            []
            if point_ids == set(range(1, 30))
            else [f"the collection has {point_ids}; expected 1 to 29"]
        )


run_script(find_violations)
