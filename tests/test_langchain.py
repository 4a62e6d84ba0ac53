"""The dense-vector flows of unmodified langchain-qdrant."""

import uuid

import pytest
from langchain_core.embeddings import Embeddings
from langchain_qdrant import QdrantVectorStore
from local_cluster import TIMEOUT_S
from qdrant_client import models
from word_embedding import METADATA, TEXTS, embed_text


class WordEmbeddings(Embeddings):
    def embed_documents(self, texts):
        return [embed_text(text) for text in texts]

    def embed_query(self, text):
        return embed_text(text)


@pytest.fixture
def options(cluster, collection):
    return {
        "embedding": WordEmbeddings(),
        "url": cluster.nodes[0].url,
        "collection_name": collection,
        "timeout": TIMEOUT_S,
    }


def list_texts(documents):
    return [document.page_content for document in documents]


@pytest.mark.parametrize("vector_name", ["", "v1"])
def test_searches(cluster, options, vector_name):
    QdrantVectorStore.from_texts(TEXTS, metadatas=METADATA, vector_name=vector_name, **options)
    options["url"] = cluster.nodes[1].url
    store = QdrantVectorStore.from_existing_collection(vector_name=vector_name, **options)

    assert list_texts(store.similarity_search("reset password", k=3)) == TEXTS[:3]
    [(document, score)] = store.similarity_search_with_score("export invoice", score_threshold=0.9)
    assert (document.metadata["rank"], score) == (3, pytest.approx(1))
    is_login = models.Filter(must=[{"key": "metadata.topic", "match": {"value": "login"}}])
    documents = store.similarity_search_by_vector(embed_text("email"), k=1, filter=is_login)
    assert list_texts(documents) == ["reset password email"]
    retriever = store.as_retriever(search_type="mmr", search_kwargs={"k": 2, "fetch_k": 5})
    documents = retriever.invoke("reset password email export")
    assert list_texts(documents) == ["reset password email", "export invoice"]


def test_documents_are_replaced_and_deleted(options):
    store = QdrantVectorStore.from_texts([], **options)
    ids = store.add_texts(TEXTS, METADATA)
    store.add_texts(["export policy"], ids=ids[:1])
    [document] = store.get_by_ids(ids[:1])
    assert document.page_content == "export policy"
    assert document.metadata["_id"] == str(uuid.UUID(ids[0]))
    assert store.delete(ids[1:])
    assert list_texts(store.similarity_search("invoice")) == ["export policy"]
    store = QdrantVectorStore.from_texts(TEXTS[:1], force_recreate=True, **options)
    assert list_texts(store.similarity_search("invoice")) == TEXTS[:1]


def test_header_selects_the_tenant(options):
    stores = [
        QdrantVectorStore.from_texts(
            [text],
            ids=[1],
            headers={"x-raftvec-tenant": tenant},
            collection_create_options={"sharding_method": "custom"},
            **options,
        )
        for tenant, text in zip("ab", TEXTS, strict=False)
    ]
    stores[0].delete([1])
    assert [list_texts(store.get_by_ids([1])) for store in stores] == [[], TEXTS[1:2]]
