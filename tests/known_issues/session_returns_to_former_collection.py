"""During a switch, a session reads the alias's former collection after it has used the new one.

Promise: docs/reference/http-api.md: "A session that has used the new collection does not read the former one."
Cause: the router inspects only the current token, and that of the new collection is among the retained ones.
`--control` omits the read of the former collection by its own name.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.routing_support import send_with_token, start_proxy
from harness.script import IS_CONTROL, run_script, wait_until

PROXY, NAMES, POINTS_PATH = 3, ["blue", "green"], "/collections/live/points"


def find_violations():
    violations = []
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        start_proxy(cluster, PROXY)
        for name in NAMES:
            cluster.create_collection(name)

        def set_alias(name):
            action = {"create_alias": {"alias_name": "live", "collection_name": name}}
            cluster.call(0, "POST", "/collections/aliases", {"actions": [action]})

        set_alias(NAMES[0])
        for switch in range(1, 5):
            current, former = NAMES[switch % 2], NAMES[1 - switch % 2]
            cluster.call(PROXY, "POST", f"{POINTS_PATH}/count", {})
            change = executor.submit(set_alias, current)
            wait_until(lambda: current in str(cluster.call(0, "GET", "/aliases")))
            body = {"points": [{"id": switch, "vector": [1, 1]}]}
            token = send_with_token(0, "PUT", POINTS_PATH, body)[2]
            if not IS_CONTROL:
                token = send_with_token(
                    0, "POST", f"/collections/{former}/points/count", {}, token
                )[2]
            if not send_with_token(PROXY, "POST", POINTS_PATH, {"ids": [switch]}, token)[1][
                "result"
            ]:
                violations.append(f"{switch=}: the session misses its own upsert")
            change.result()
    return violations


run_script(find_violations)
