"""Checks the metrics that tell which share of the searches used a graph."""

import re

from local_cluster import wait_until


def test_each_search_counts_as_a_scan_or_a_graph_search(http, collection):
    path = f"/collections/{collection}"

    def run_query(**options):
        """Returns the replica's counts of scans and graph searches after the query."""
        body, headers = {"query": [20.3, 30.4], **options}, {"x-raftvec-routing": "local"}

        def send_query():
            """Returns `None` if the local replica refuses the query, as it does while it lags."""
            response = http.post(f"{path}/points/query", json=body, headers=headers)
            return None if response.status_code == 503 else response.raise_for_status()

        wait_until(send_query)
        metrics = http.get("/metrics").text
        labels = f'{{collection="{collection}",shard="0"}}'
        return [
            float(re.search(re.escape(f"raftvec_replica_{name}{labels}") + r" (\S+)", metrics)[1])
            for name in ("scans", "graph_searches")
        ]

    def upsert_points(count):
        points = [{"id": index, "vector": divmod(index, 200)} for index in range(count)]
        http.put(f"{path}/points?timeout=100", json={"points": points}).raise_for_status()

    spec = {"vectors": {"size": 2, "distance": "Euclid"}, "shard_number": 1}
    http.put(path, json=spec).raise_for_status()
    upsert_points(100)
    wait_until(lambda: run_query()[0] > 0)
    scan_count, _ = run_query()
    assert run_query() == [scan_count + 1, 0]
    assert run_query(params={"exact": True}) == [scan_count + 1, 0]

    upsert_points(40_000)
    wait_until(lambda: run_query()[1] > 0)
    search_count = sum(run_query())
    assert sum(run_query()) == search_count + 1
    http.delete(path).raise_for_status()
