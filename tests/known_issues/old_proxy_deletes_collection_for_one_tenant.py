"""Cluster version 5 cannot recognize the administrative requests of a proxy of 0.4.0, so a deletion
that names one tenant deletes all tenants.

RAFTVEC_RELEASE_DIRECTORY has that release. With --control, the proxy has this one.
"""

import os

from harness.operations_support import MixedCluster
from harness.script import BINARY, IS_CONTROL, run_script

PROXY, PATH = 5, "/collections/c"


def find_violations():
    old_binary = os.environ["RAFTVEC_RELEASE_DIRECTORY"] + "/raftvec-0.4.0"
    with MixedCluster() as cluster:
        cluster.start_proxy(PROXY, BINARY if IS_CONTROL else old_binary)
        cluster.create_collection("c", sharding_method="custom")
        response = cluster.send(PROXY, "DELETE", f"{PATH}?shard_key=acme")
        if cluster.call(0, "GET", f"{PATH}/exists")["exists"]:
            return []
        return [f"the collection is gone: {response}"]


run_script(find_violations)
