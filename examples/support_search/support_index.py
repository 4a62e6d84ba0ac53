"""Support search for one tenant, on raftvec's HTTP API."""

import time
import uuid
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from http import HTTPStatus
from typing import Any

import httpx
from sentence_transformers import SentenceTransformer

SESSION_HEADER = "x-raftvec-session"
RETRIED_STATUSES = {
    HTTPStatus.TOO_MANY_REQUESTS,
    HTTPStatus.SERVICE_UNAVAILABLE,
    HTTPStatus.GATEWAY_TIMEOUT,
}
RETRY_DELAYS_S = [0, 0.1, 0.5, 2, 5]
KEYWORD_FIELD = "keywords"
PREFETCH_LIMIT = 40

# A generation's name stands for exactly one model.
MODELS = {
    "minilm": SentenceTransformer("sentence-transformers/all-MiniLM-L6-v2"),
    "mpnet": SentenceTransformer("sentence-transformers/all-mpnet-base-v2"),
}

Json = dict[str, Any]


def embed_texts(generation: str, texts: list[str]) -> list[list[float]]:
    """Returns the vector of each text in the model of `generation`."""
    return [vector.tolist() for vector in MODELS[generation].encode(texts)]


def build_document(text: str) -> Json:
    """Returns the input from which the server computes the BM25 vector of `text`."""
    return {"text": text, "model": "qdrant/bm25", "options": {"avg_len": 12}}


class Session:
    """Sends requests with a session token, so that each read sees the earlier writes."""

    def __init__(self, http: httpx.Client, tenant: str | None = None) -> None:
        """Starts a session for one thread."""
        self.http = http
        self.headers = {"x-raftvec-tenant": tenant} if tenant else {}

    def send_request(self, method: str, path: str, body: Json | None = None) -> Json:
        """Returns the response's body. The idempotency key makes a retried write apply once."""
        headers = {**self.headers, "Idempotency-Key": str(uuid.uuid4())}
        for delay_s in RETRY_DELAYS_S:
            time.sleep(delay_s)
            response = self.http.request(method, path, json=body, headers=headers)
            if response.status_code not in RETRIED_STATUSES:
                break
        if response.is_error:
            raise RuntimeError(method, path, response.text)
        if token := response.headers.get(SESSION_HEADER):
            self.headers[SESSION_HEADER] = token
        return dict(response.json())


@contextmanager
def create_temporary_collection(http: httpx.Client) -> Iterator[str]:
    """Yields the name of a new collection with the generation `minilm`, and then deletes it."""
    collection = f"support-{uuid.uuid4().hex[:8]}"
    spec = {
        "vectors": {"minilm": {"size": 384, "distance": "Cosine"}},
        "sparse_vectors": {KEYWORD_FIELD: {"modifier": "idf"}},
        "shard_number": 2,
        "sharding_method": "custom",
    }
    admin = Session(http)
    admin.send_request("PUT", f"/collections/{collection}", spec)
    try:
        yield collection
    finally:
        admin.send_request("DELETE", f"/collections/{collection}")


class SupportIndex:
    """The passages of the session's tenant."""

    def __init__(self, session: Session, collection: str) -> None:
        """Uses an existing collection."""
        self.session = session
        self.path = f"/collections/{collection}"

    def upsert_passage(self, passage_id: int, text: str, generations: Iterable[str]) -> None:
        """Inserts or replaces a passage, with its keywords and a vector for each generation."""
        vectors: Json = {name: embed_texts(name, [text])[0] for name in generations}
        vectors[KEYWORD_FIELD] = build_document(text)
        point = {"id": passage_id, "vector": vectors, "payload": {"text": text}}
        self.session.send_request("PUT", f"{self.path}/points", {"points": [point]})

    def delete_passage(self, passage_id: int) -> None:
        """Deletes a passage in all generations."""
        self.session.send_request("POST", f"{self.path}/points/delete", {"points": [passage_id]})

    def search_passages(self, question: str, generation: str, limit: int = 1) -> list[Json]:
        """Returns the nearest passages, each with its id, score and payload."""
        vector = embed_texts(generation, [question])[0]
        return self.query_points({"query": vector, "using": generation}, limit)

    def search_keywords(self, question: str, limit: int = 1) -> list[Json]:
        """Returns the passages with the highest BM25 scores."""
        return self.query_points({"query": build_document(question), "using": KEYWORD_FIELD}, limit)

    def search_hybrid(self, question: str, generation: str, limit: int = 1) -> list[Json]:
        """Returns the reciprocal rank fusion of the dense and BM25 hits, in one request."""
        vector = embed_texts(generation, [question])[0]
        prefetch = [
            {"query": vector, "using": generation, "limit": PREFETCH_LIMIT},
            {"query": build_document(question), "using": KEYWORD_FIELD, "limit": PREFETCH_LIMIT},
        ]
        return self.query_points({"query": {"fusion": "rrf"}, "prefetch": prefetch}, limit)

    def query_points(self, query: Json, limit: int) -> list[Json]:
        """Returns the first `limit` hits of `query`, with their payloads."""
        body = {**query, "limit": limit, "with_payload": True}
        response = self.session.send_request("POST", f"{self.path}/points/query", body)
        return list(response["result"]["points"])

    def backfill_page(self, generation: str, limit: int) -> int:
        """Embeds up to `limit` passages that lack `generation`, and returns their number.

        The database knows what is missing, so a backfill resumes without a checkpoint. It skips a
        vector whose passage has been edited or deleted since `version`.
        """
        path = f"/raftvec{self.path}/generations/{generation}/missing"
        points = self.session.send_request("POST", path, {"limit": limit})["result"]["points"]
        vectors = embed_texts(generation, [point["payload"]["text"] for point in points])
        updates = [
            {"id": point["id"], "version": point["version"], "vector": {generation: vector}}
            for point, vector in zip(points, vectors, strict=True)
        ]
        self.session.send_request("POST", f"/raftvec{self.path}/backfill", {"points": updates})
        return len(points)
