"""In Qdrant's gRPC API, a whole number of a `float` key has the variant `int` in `order_value`.

A typed client reads `order_value.float`, gets 0, and requests the first page again. The control has no whole number.
"""

import grpc
from qdrant_client import grpc as messages

from harness.cluster import Cluster, get_address
from harness.script import IS_CONTROL, run_script

PRICES = [number + (0.25 if IS_CONTROL else 0.0) for number in range(1, 10)]
MAX_PAGE_COUNT = 10


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("plans")
        cluster.call(
            0, "PUT", "/collections/plans/index", {"field_name": "price", "field_schema": "float"}
        )
        points = [
            {"id": index, "vector": [1, 0], "payload": {"price": price}}
            for index, price in enumerate(PRICES)
        ]
        cluster.call(0, "PUT", "/collections/plans/points", {"points": points})
        stub = messages.PointsStub(grpc.insecure_channel(get_address(0, "grpc")))
        request = messages.ScrollPoints(
            collection_name="plans", limit=3, order_by=messages.OrderBy(key="price")
        )
        listed_ids, variants = [], set()
        for _ in range(MAX_PAGE_COUNT):
            if not (page := stub.Scroll(request, timeout=30).result):
                break
            listed_ids += [point.id.num for point in page]
            variants |= {point.order_value.WhichOneof("variant") for point in page}
            request.order_by.start_from.float = page[-1].order_value.float
            del request.filter.must_not[:]
            request.filter.must_not.add().has_id.has_id.append(page[-1].id)
        if listed_ids == list(range(len(PRICES))) and variants == {"float"}:
            return []
        return [f"paging by a float key returned {variants=} and {listed_ids=}"]


run_script(find_violations)
