"""Old and new clients of unmodified frameworks overlap, as in docs/guides/re-embedding.md."""

import functools
import re
import runpy
from collections.abc import Callable
from pathlib import Path
from typing import Any

import httpx
import pytest
from langchain_core.embeddings import Embeddings
from langchain_qdrant import QdrantVectorStore as LangChainStore
from llama_index.core.schema import MetadataMode, TextNode
from llama_index.core.vector_stores import VectorStoreQuery
from llama_index.core.vector_stores.utils import metadata_dict_to_node
from llama_index.vector_stores.qdrant import QdrantVectorStore as LlamaIndexStore
from local_cluster import TIMEOUT_S
from qdrant_client import QdrantClient, models
from qdrant_client.http.exceptions import UnexpectedResponse
from word_embedding import TEXTS, VOCABULARY, embed_text

Model = Callable[[str], list[float]]
PARAMETERS = {"size": len(VOCABULARY), "distance": "Cosine"}


def embed_with_new_model(text: str) -> list[float]:
    """Has the old model's dimension, so that only the results can reveal a mixed pair."""
    return [-value for value in embed_text(text)]


class ModelEmbeddings(Embeddings):
    def __init__(self, model: Model) -> None:
        self.model = model

    def embed_documents(self, texts: list[str]) -> list[list[float]]:
        return [self.model(text) for text in texts]

    def embed_query(self, text: str) -> list[float]:
        return self.model(text)


class LangChainApplication:
    def __init__(self, client: QdrantClient, collection: str, model: Model, name: str) -> None:
        self.store = LangChainStore(client, collection, ModelEmbeddings(model), vector_name=name)

    @staticmethod
    def get_text(payload: dict[str, Any]) -> str:
        return payload["page_content"]

    def add_text(self, text: str) -> None:
        self.store.add_texts([text])

    def find_nearest_text(self, text: str) -> str:
        return self.store.similarity_search(text, k=1)[0].page_content


class LlamaIndexApplication:
    def __init__(self, client: QdrantClient, collection: str, model: Model, name: str) -> None:
        self.store = LlamaIndexStore(collection, client, dense_vector_name=name or None)
        self.model = model

    @staticmethod
    def get_text(payload: dict[str, Any]) -> str:
        return metadata_dict_to_node(payload).get_content(MetadataMode.EMBED)

    def add_text(self, text: str) -> None:
        self.store.add([TextNode(text=text, embedding=self.model(text))])

    def find_nearest_text(self, text: str) -> str:
        return self.store.query(VectorStoreQuery(self.model(text), 1)).nodes[0].text


@pytest.fixture
def connect_dual_client(cluster: Any, tmp_path: Path) -> Callable[..., QdrantClient]:
    """The constructor of the manual's `DualWriteClient`."""
    manual = (Path(__file__).parents[1] / "docs/guides/re-embedding.md").read_text()
    blocks = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    [source] = (block for block in blocks if "class DualWriteClient" in block)
    (tmp_path / "client.py").write_text(source)
    client_class = runpy.run_path(str(tmp_path / "client.py"))["DualWriteClient"]
    return functools.partial(client_class, cluster.nodes[2].url, timeout=TIMEOUT_S)


@pytest.mark.filterwarnings("ignore:Batch upload failed")
@pytest.mark.parametrize("application", [LangChainApplication, LlamaIndexApplication])
def test_first_migration_has_no_outage(
    application: Any,
    connect_dual_client: Any,
    qdrant: QdrantClient,
    http: httpx.Client,
    collection: str,
) -> None:
    path, texts = f"/raftvec/collections/{collection}", iter(TEXTS + VOCABULARY)
    added_texts: list[str] = []

    def send(method: str, route: str, body: dict[str, Any] | None = None) -> Any:
        response = http.request(method, f"{path}/{route}", json=body or {})
        return response.raise_for_status().json()["result"]

    def check_applications(*applications: Any) -> None:
        """Each one writes, and finds what all have written."""
        for writer in applications:
            added_texts.append(next(texts))
            writer.add_text(added_texts[-1])
        for reader in applications:
            assert [reader.find_nearest_text(text) for text in added_texts] == added_texts

    qdrant.create_collection(collection, models.VectorParams(**PARAMETERS), shard_number=2)
    old = application(qdrant, collection, embed_text, "")
    check_applications(old)

    send("POST", "rename-generation", {"name": "v1"})
    restarted = application(qdrant, collection, embed_text, "")
    named = application(qdrant, collection, embed_text, "v1")
    check_applications(old, restarted, named)

    send("PUT", "generations/v2", PARAMETERS)
    dual_client = connect_dual_client(
        embedders={"v1": embed_text, "v2": embed_with_new_model},
        get_text=application.get_text,
    )
    dual = application(dual_client, collection, embed_text, "v1")
    check_applications(old, dual)

    points = send("POST", "generations/v2/missing")["points"]
    assert len(points) == len(added_texts) - 1
    for point in points:
        point["vector"] = {"v2": embed_with_new_model(application.get_text(point.pop("payload")))}
    send("POST", "backfill", {"points": points})
    send("POST", "generations/v2/activate")
    new = application(dual_client, collection, embed_with_new_model, "v2")
    check_applications(dual, new)
    assert old.find_nearest_text(added_texts[-1]) == added_texts[-1]
    with pytest.raises(UnexpectedResponse, match="v2"):
        old.add_text("invoice")

    send("POST", "generations/v1/deactivate")
    final = application(qdrant, collection, embed_with_new_model, "v2")
    check_applications(new, final)
    send("DELETE", "generations/v1")
    check_applications(final)
    assert qdrant.get_collection(collection).config.params.vectors.keys() == {"v2"}
    for call in [old.find_nearest_text, old.add_text]:
        with pytest.raises(UnexpectedResponse, match="no unnamed generation"):
            call("invoice")


def test_unnamed_query_returns_only_the_renamed_vector(
    qdrant: QdrantClient, http: httpx.Client, collection: str
) -> None:
    path, parameters = f"/raftvec/collections/{collection}", {"size": 2, "distance": "Dot"}
    qdrant.create_collection(collection, models.VectorParams(**parameters), shard_number=2)
    http.post(f"{path}/rename-generation", json={"name": "v1"}).raise_for_status()
    http.put(f"{path}/generations/v2", json=parameters).raise_for_status()
    vectors = [{"v1": [3, 0], "v2": [0, 3]}, [2, 0], {"": [1, 0], "v2": [0, 1]}]
    points = [{"id": index, "vector": vector} for index, vector in enumerate(vectors)]
    qdrant.upsert(collection, [models.PointStruct(**point) for point in points])
    mmr = models.NearestQuery(nearest=[1, 0], mmr={"diversity": 0})
    for query, expected in [([1, 0], [3, 2, 1]), (mmr, [3, 2, 1]), (0, [2, 1])]:
        hits = qdrant.query_points(collection, query, with_vectors=True).points
        assert [hit.vector for hit in hits] == [[value, 0] for value in expected]
    assert qdrant.count(collection, models.Filter(must=[{"has_vector": ""}])).count == 3
    with pytest.raises(UnexpectedResponse, match="alias"):
        qdrant.upsert(collection, [models.PointStruct(id=0, vector={"": [1, 0], "v1": [0, 1]})])
