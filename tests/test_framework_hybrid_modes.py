"""The hybrid modes of unmodified LangChain, LlamaIndex and Haystack.

Only a sparse vector can find `CODE_TEXT`, and only a dense one the texts about invoices.
"""

import os
import zlib

# Haystack reads this when it is imported.
os.environ["HAYSTACK_TELEMETRY_ENABLED"] = "False"

import haystack
import pytest
from haystack.dataclasses import SparseEmbedding
from haystack_integrations.components.retrievers.qdrant import QdrantHybridRetriever
from haystack_integrations.document_stores.qdrant import QdrantDocumentStore
from langchain_qdrant import QdrantVectorStore, RetrievalMode, SparseEmbeddings, SparseVector
from llama_index.core import VectorStoreIndex
from llama_index.core.schema import TextNode
from llama_index.vector_stores import qdrant as llama_index_qdrant
from local_cluster import TIMEOUT_S, Cluster
from qdrant_client import QdrantClient, models
from test_langchain import WordEmbeddings
from test_llama_index import WordEmbedding, build_filters
from word_embedding import TEXTS, VOCABULARY, embed_text

CODE_TEXT = "password policy E4711"
CORPUS = [*TEXTS, CODE_TEXT]
QUESTION = "export E4711"
EXPECTED_TEXTS = {"export invoice", CODE_TEXT}


def embed_codes(text: str) -> tuple[list[int], list[float]]:
    """Returns a term for each word that the dense embedding lacks, which may be none."""
    indices = [zlib.crc32(word.encode()) for word in text.split() if word not in VOCABULARY]
    return indices, [1.0] * len(indices)


class CodeEmbeddings(SparseEmbeddings):
    def embed_documents(self, texts: list[str]) -> list[SparseVector]:
        return [self.embed_query(text) for text in texts]

    def embed_query(self, text: str) -> SparseVector:
        indices, values = embed_codes(text)
        return SparseVector(indices=indices, values=values)


@pytest.mark.usefixtures("qdrant")
def test_langchain(cluster: Cluster, collection: str) -> None:
    options = {
        "embedding": WordEmbeddings(),
        "sparse_embedding": CodeEmbeddings(),
        "retrieval_mode": RetrievalMode.HYBRID,
        "url": cluster.nodes[0].url,
        "collection_name": collection,
        "timeout": TIMEOUT_S,
    }
    metadata = [{"rank": rank} for rank in range(len(CORPUS))]
    QdrantVectorStore.from_texts(
        CORPUS, metadatas=metadata, collection_create_options={"shard_number": 2}, **options
    )
    store = QdrantVectorStore.from_existing_collection(**options)
    for fusion in [None, models.FusionQuery(fusion=models.Fusion.DBSF)]:
        documents = store.similarity_search(QUESTION, k=2, hybrid_fusion=fusion)
        assert {document.page_content for document in documents} == EXPECTED_TEXTS
    is_last = models.Filter(must=[{"key": "metadata.rank", "range": {"gte": len(TEXTS)}}])
    [document] = store.similarity_search(QUESTION, filter=is_last)
    assert document.page_content == CODE_TEXT
    store.retrieval_mode = RetrievalMode.SPARSE
    assert store.similarity_search(QUESTION) == [document]


def test_llama_index(qdrant: QdrantClient, collection: str) -> None:
    def embed_texts(texts: list[str]) -> tuple[list[list[int]], list[list[float]]]:
        vectors = [embed_codes(text) for text in texts]
        return [indices for indices, _ in vectors], [values for _, values in vectors]

    def open_store() -> llama_index_qdrant.QdrantVectorStore:
        return llama_index_qdrant.QdrantVectorStore(
            collection,
            qdrant,
            enable_hybrid=True,
            sparse_doc_fn=embed_texts,
            sparse_query_fn=embed_texts,
        )

    open_store().add([TextNode(text=text, embedding=embed_text(text)) for text in CORPUS])
    index = VectorStoreIndex.from_vector_store(open_store(), WordEmbedding())
    for mode, filters, expected_texts in [
        ("hybrid", None, EXPECTED_TEXTS),
        ("hybrid", build_filters("absent", "==", 1), set()),
        ("sparse", None, {CODE_TEXT}),
    ]:
        retriever = index.as_retriever(
            vector_store_query_mode=mode, filters=filters, similarity_top_k=1, hybrid_top_k=2
        )
        assert {node.text for node in retriever.retrieve(QUESTION)} == expected_texts


@pytest.mark.usefixtures("qdrant")
def test_haystack(cluster: Cluster, collection: str) -> None:
    def open_store() -> QdrantDocumentStore:
        return QdrantDocumentStore(
            url=cluster.nodes[0].url,
            index=collection,
            embedding_dim=len(VOCABULARY),
            use_sparse_embeddings=True,
            sparse_idf=True,
            shard_number=2,
            timeout=TIMEOUT_S,
        )

    documents = [
        haystack.Document(
            content=text,
            meta={"word": text.split()[0]},
            embedding=embed_text(text),
            sparse_embedding=SparseEmbedding(*embed_codes(text)),
        )
        for text in CORPUS
    ]
    open_store().write_documents(documents)
    retriever = QdrantHybridRetriever(open_store(), top_k=2, return_embedding=True)
    vectors = embed_text(QUESTION), SparseEmbedding(*embed_codes(QUESTION))
    for grouping in [{}, {"group_by": "meta.word", "group_size": 1}]:
        hits = retriever.run(*vectors, **grouping)["documents"]
        assert {hit.content for hit in hits} == EXPECTED_TEXTS
    has_code = {"field": "meta.word", "operator": "==", "value": "password"}
    hits = retriever.run(*vectors, filters=has_code)["documents"]
    assert [hit.content for hit in hits] == [CODE_TEXT, "password policy"]
    assert hits[0].sparse_embedding == documents[-1].sparse_embedding
