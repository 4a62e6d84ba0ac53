"""`points/batch` applies its first operation although a later one has a text that no collection accepts.

The control has a malformed sparse vector in place of the text.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, SetupError, run_script

POINT_IDS = {1, 2, 3}


def create_document(text="reset password", **options):
    return {"text": text, "model": "qdrant/bm25", "options": options}


MALFORMED_TEXTS = {
    "language=japanese": create_document(language="japanese"),
    "b=2": create_document(b=2),
    "avg_len=0": create_document(avg_len=0),
    "stopwords=polish": create_document(stopwords="polish"),
    "a text of 1.2 MB": create_document("word " * 240_000),
    "70,000 distinct terms": create_document(" ".join(f"e{number}" for number in range(70_000))),
}
MALFORMED_VECTORS = {
    "values=[1e20]": {"indices": [1], "values": [1e20]},
    "a repeated index": {"indices": [1, 1], "values": [1, 1]},
}


def find_violations():
    violations = []
    with Cluster() as cluster:
        vectors = {"dense": {"size": 2, "distance": "Dot"}}
        cluster.create_collection(
            "articles", vectors=vectors, sparse_vectors={"text": {"modifier": "idf"}}
        )
        for description, sparse_input in (
            MALFORMED_VECTORS if IS_CONTROL else MALFORMED_TEXTS
        ).items():
            for operation_name in ("upsert", "update_vectors"):
                points = [{"id": point_id, "vector": {"dense": [1, 0]}} for point_id in POINT_IDS]
                cluster.call(0, "PUT", "/collections/articles/points", {"points": points})
                malformed_point = {"id": 3, "vector": {"dense": [0, 1], "text": sparse_input}}
                operations = [
                    {"delete": {"points": [1, 2]}},
                    {operation_name: {"points": [malformed_point]}},
                ]
                status, _ = cluster.send(
                    0, "POST", "/collections/articles/points/batch", {"operations": operations}
                )
                if (remaining_ids := cluster.read_point_ids(0, "articles")) is None:
                    raise SetupError("the scroll failed")
                if status != 200 and remaining_ids != POINT_IDS:
                    violations.append(
                        f"{operation_name} with {description}: {status=}, {remaining_ids=}"
                    )
    return violations


run_script(find_violations)
