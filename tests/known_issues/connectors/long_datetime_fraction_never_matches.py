"""An RFC 3339 value with more than nine fractional digits is in no datetime range.

The reference is qdrant-client's in-memory engine. --control uses nine digits.
"""

from local_cluster import IS_CONTROL, run_script
from qdrant_client import QdrantClient, models

UPDATE_TIME = "2024-06-15T12:00:00." + "123456789012"[: 9 if IS_CONTROL else 12] + "Z"


def count_matches(client):
    client.create_collection("tickets", models.VectorParams(size=2, distance="Dot"))
    client.upsert(
        "tickets", [models.PointStruct(id=1, vector=[1.0, 0.0], payload={"updated": UPDATE_TIME})]
    )
    condition = models.FieldCondition(
        key="updated", range=models.DatetimeRange(gte="2024-01-01T00:00:00Z")
    )
    return client.count("tickets", models.Filter(must=[condition])).count


def find_failures(cluster):
    actual, expected = (
        count_matches(QdrantClient(cluster.get_url(), timeout=30)),
        count_matches(QdrantClient(":memory:")),
    )
    if actual != expected:
        yield f"updated >= 2024-01-01 has {actual} matches for the value {UPDATE_TIME}; expected {expected}"


run_script(find_failures)
