"""The dense-vector flows of unmodified LlamaIndex."""

import asyncio

import pytest
from llama_index.core import Document, StorageContext, VectorStoreIndex
from llama_index.core.embeddings import BaseEmbedding
from llama_index.core.node_parser import TokenTextSplitter
from llama_index.core.schema import TextNode
from llama_index.core.vector_stores import MetadataFilter, MetadataFilters, VectorStoreQuery
from llama_index.vector_stores.qdrant import QdrantVectorStore
from local_cluster import TIMEOUT_S
from qdrant_client import AsyncQdrantClient, models
from word_embedding import METADATA, TEXTS, embed_text


class WordEmbedding(BaseEmbedding):
    def _get_text_embedding(self, text):
        return embed_text(text)

    def _get_query_embedding(self, query):
        return embed_text(query)

    async def _aget_query_embedding(self, query):
        return embed_text(query)


def build_filters(key, operator, value):
    return MetadataFilters(filters=[MetadataFilter(key=key, operator=operator, value=value)])


def build_nodes(texts):
    return [TextNode(text=text, embedding=embed_text(text)) for text in texts]


def list_texts(nodes):
    return [node.text for node in nodes]


@pytest.fixture
def index(qdrant, collection):
    """Indexes the corpus, and opens the collection again."""
    payload_indexes = [{"field_name": "topic", "field_schema": models.PayloadSchemaType.KEYWORD}]
    store = QdrantVectorStore(collection, qdrant, payload_indexes=payload_indexes)
    VectorStoreIndex.from_documents(
        [
            Document(id_=text, text=text, metadata=metadata)
            for text, metadata in zip(TEXTS, METADATA, strict=True)
        ],
        StorageContext.from_defaults(vector_store=store),
        embed_model=WordEmbedding(),
        transformations=[TokenTextSplitter(tokenizer=str.split)],
    )
    return VectorStoreIndex.from_vector_store(
        QdrantVectorStore(collection, qdrant), WordEmbedding()
    )


def test_retrieval_with_filters(index):
    assert (
        list_texts(index.as_retriever(similarity_top_k=3).retrieve("reset password")) == TEXTS[:3]
    )
    for condition, expected_texts in [
        (("topic", "==", "billing"), TEXTS[3:]),
        (("topic", "!=", "billing"), TEXTS[:3]),
        (("rank", ">=", 2), TEXTS[2:]),
        (("rank", "in", [0, 1]), TEXTS[:2]),
        (("topic", "nin", ["login"]), TEXTS[3:]),
        (("topic", "text_match", "Billing"), TEXTS[3:]),
        (("absent", "is_empty", None), TEXTS),
    ]:
        retriever = index.as_retriever(similarity_top_k=9, filters=build_filters(*condition))
        assert set(list_texts(retriever.retrieve("email"))) == set(expected_texts)


def test_documents_are_replaced_and_deleted(index, qdrant, collection):
    store = index.vector_store
    index.update_ref_doc(Document(id_=TEXTS[0], text="export policy"))
    index.delete_ref_doc(TEXTS[1])
    store.delete_nodes(filters=build_filters("topic", "==", "billing"))
    nodes = {node.text: node for node in store.get_nodes()}
    assert nodes.keys() == {"export policy", TEXTS[2]}
    store.delete_nodes([nodes[TEXTS[2]].node_id])
    assert list_texts(store.query(VectorStoreQuery(similarity_top_k=9)).nodes) == ["export policy"]
    store.clear()
    assert not qdrant.collection_exists(collection)


def test_shard_identifier_selects_the_tenant(qdrant, collection):
    store = QdrantVectorStore(
        collection,
        qdrant,
        sharding_method=models.ShardingMethod.CUSTOM,
        shard_keys=["a", "b"],
        shard_key_selector_fn=lambda tenant: tenant,
    )
    store.add(build_nodes(TEXTS[:3]), shard_identifier="a")
    store.add(build_nodes(TEXTS[3:]), shard_identifier="b")
    query = VectorStoreQuery(embed_text("export"), similarity_top_k=9)
    assert list_texts(store.query(query, shard_identifier="b").nodes) == TEXTS[3:]


def test_asynchronous_client(cluster, collection):
    async def add_and_query():
        client = AsyncQdrantClient(cluster.nodes[2].url, timeout=TIMEOUT_S)
        store = QdrantVectorStore(collection, aclient=client)
        await store.async_add(build_nodes(TEXTS))
        result = await store.aquery(VectorStoreQuery(embed_text("export")))
        await client.close()
        return result.nodes

    assert list_texts(asyncio.run(add_and_query())) == ["export invoice"]
