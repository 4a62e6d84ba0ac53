"""A write without a timeout parameter, on which its leader works for longer than the default."""

import contextlib
import os
from pathlib import Path

import httpx
from local_cluster import TIMEOUT_S, run_cluster, run_proxy

KEYS = 'admin-key {"role": "admin"}\nacme-key {"role": "read-write", "tenants": ["acme"]}\n'
PATH = "/collections/passages"
ITEM_COUNT = 95_000
BATCH_SIZE = 5_000


def confine_to_one_core(nodes):
    core = min(os.sched_getaffinity(0))
    for node in nodes:
        for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), {core})


def test_large_payload_edit_finishes(binary, tmp_path):
    key_path = tmp_path / "keys"
    key_path.write_text(KEYS)
    arguments = [f"--api-key-file={key_path}"]
    with (
        run_cluster(binary, tmp_path, arguments=arguments, admin_key="admin-key") as cluster,
        run_proxy(binary, tmp_path, cluster.nodes) as proxy,
        cluster.nodes[0].connect("admin-key") as client,
    ):
        spec = {"vectors": {"size": 1, "distance": "Dot"}, "sharding_method": "custom"}
        client.put(PATH, json=spec).raise_for_status()
        client.headers["x-raftvec-tenant"] = "acme"
        payload = {f"field_{index}": "text " * 4 for index in range(20)}
        for start in range(0, ITEM_COUNT, BATCH_SIZE):
            ids = range(start, start + BATCH_SIZE)
            points = [{"id": id_, "vector": [id_], "payload": payload} for id_ in ids]
            client.put(f"{PATH}/points", json={"points": points}).raise_for_status()
        confine_to_one_core(cluster.nodes)
        for owner, server, headers in [
            ("node", cluster.nodes[0], {"api-key": "admin-key"}),
            ("proxy", proxy, {"api-key": "admin-key"}),
            ("keyed", proxy, {"api-key": "acme-key", "idempotency-key": "1"}),
        ]:
            edit = {"payload": {"owner": owner}, "filter": {}, "shard_key": "acme"}
            url = f"{server.url}{PATH}/points/payload"
            response = httpx.post(url, json=edit, headers=headers, timeout=TIMEOUT_S)
            assert response.status_code == 200, (owner, response.text)
            query = {"filter": {"must": [{"key": "owner", "match": {"value": owner}}]}}
            response = client.post(f"{PATH}/points/count", json=query)
            assert response.json()["result"]["count"] == ITEM_COUNT
