"""A vector update attaches the vector of a text that has been replaced.

With --control, the job sends the vector as a backfill with the version that it read.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

COLLECTION, RAFTVEC = "/collections/c", "/raftvec/collections/c"
GENERATION = {"size": 2, "distance": "Dot"}


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("c", vectors={"v1": GENERATION})
        cluster.call(0, "PUT", f"{RAFTVEC}/generations/v2", GENERATION)
        # The first component of each vector is the revision of the text that was embedded.
        cluster.call(
            0, "PUT", f"{COLLECTION}/points", {"points": [{"id": 1, "vector": {"v1": [1, 0]}}]}
        )
        version = cluster.call(0, "POST", f"{RAFTVEC}/generations/v2/missing", {})["points"][0][
            "version"
        ]
        cluster.call(
            0, "PUT", f"{COLLECTION}/points", {"points": [{"id": 1, "vector": {"v1": [2, 0]}}]}
        )
        entry = {"id": 1, "vector": {"v2": [1, 0]}}
        if IS_CONTROL:
            cluster.call(
                0, "POST", f"{RAFTVEC}/backfill", {"points": [entry | {"version": version}]}
            )
        else:
            cluster.call(0, "PUT", f"{COLLECTION}/points/vectors", {"points": [entry]})
        vectors = cluster.call(0, "GET", f"{COLLECTION}/points/1")["vector"]
        status, _ = cluster.send(0, "POST", f"{RAFTVEC}/generations/v2/activate", {})
        return (
            [f"the item has {vectors}, and the activation of v2 gets {status}"]
            if "v2" in vectors
            else []
        )


run_script(find_violations)
