"""Steps of the scripts that lose disks and run `cluster force-rejoin`."""

import shutil
import time

from harness.script import wait_until

POINTS = "/collections/c/points"
LOCAL_ROUTING = {"x-raftvec-routing": "local"}


def start_nodes(cluster, nodes):
    for node in nodes:
        cluster.start_node(node)


def get_replica(cluster, node, collection="c"):
    """Return the status of the replica on `node`, or {} if it has none or does not answer."""
    statuses = (cluster.get_status(node) or {}).get("nodes", [])
    replicas = [
        replica
        for status in statuses
        if status["node"]["name"] == f"n{node}"
        for replica in status["replicas"]
    ]
    return next((replica for replica in replicas if replica["collection"] == collection), {})


def read_local_ids(cluster, node, collection="c", headers=None, query=""):
    """Return the ids that the replica on `node` answers with, or None if it refuses."""
    path = f"/collections/{collection}/points/scroll?timeout=1{query}"
    status, content = cluster.send(
        node, "POST", path, {"limit": 1000}, LOCAL_ROUTING | (headers or {})
    )
    return [point["id"] for point in content["result"]["points"]] if status == 200 else None


def upsert_each_point(cluster, node, point_ids, collection="c"):
    """Use one log entry for each id."""
    for point_id in point_ids:
        body = {"points": [{"id": point_id, "vector": [point_id, 1]}]}
        cluster.call(node, "PUT", f"/collections/{collection}/points", body)


def force_rejoin(cluster, nodes):
    """Override the catalog and the collection c until their replicas on `nodes` serve."""

    def send_overrides():
        time.sleep(2)
        for body in {}, {"collection": "c"}:
            cluster.send(
                nodes[0], "POST", "/raftvec/cluster/force-rejoin", body | {"accept_data_loss": True}
            )
        time.sleep(1)
        has_catalog = cluster.send(nodes[0], "GET", "/collections")[0] == 200
        return has_catalog and all(read_local_ids(cluster, node) is not None for node in nodes)

    wait_until(send_overrides, description=f"serving after force-rejoin on {nodes=}")


def save_disk(cluster, node, name):
    """Copy the data directory of `node` to `name` during a reboot of all nodes."""
    cluster.cut_power(cluster.nodes)
    shutil.copytree(cluster.get_data_directory(node), cluster.root / name)
    start_nodes(cluster, cluster.nodes)
    cluster.wait_until_ready(cluster.nodes)


def lose_majority_and_override(cluster, saved_disk=None):
    """Empty the disks of n1 and n2, give n0 the disk `saved_disk` if it is set, and force the rejoin."""
    cluster.cut_power(cluster.nodes)
    for node in (1, 2) if saved_disk is None else (0, 1, 2):
        shutil.rmtree(cluster.get_data_directory(node))
    if saved_disk is not None:
        shutil.copytree(cluster.root / saved_disk, cluster.get_data_directory(0))
    start_nodes(cluster, cluster.nodes)
    force_rejoin(cluster, cluster.nodes)


def write_revisions(cluster, label, revision_count=12):
    """Upsert id 1 revision_count times, and return the text of each version."""
    texts = {}
    for revision in range(revision_count):
        text = f"{label} {revision}"
        cluster.call(
            0, "PUT", POINTS, {"points": [{"id": 1, "vector": [1, 1], "payload": {"text": text}}]}
        )
        texts[cluster.call(0, "GET", f"{POINTS}/1")["version"]] = text
    print(f"{label}: versions {min(texts)} to {max(texts)}")
    return texts


def describe_repeated_versions(lost_texts, new_texts):
    versions = sorted(lost_texts.keys() & new_texts.keys())[:3]
    return [
        f"id 1 had {version=} with {lost_texts[version]!r} and {new_texts[version]!r}"
        for version in versions
    ]
