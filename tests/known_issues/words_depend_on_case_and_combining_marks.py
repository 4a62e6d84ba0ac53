"""Text matches and BM25 miss a word in another case or normalization form, and match fragments of words with combining marks.

The control has Latin, Cyrillic and Greek words whose lowercase form is a one-to-one mapping.
"""

import unicodedata

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

# Each has a language, a stored text, a query, and whether the text has the query's word.
TRIGGER_CASES = [
    ("turkish", "İade nasıl yapılır", "iade", True),
    ("turkish", "iade süresi", "İADE", True),
    ("turkish", "IŞIK ayarı", "ışık", True),
    ("german", "Straße gesperrt", "STRASSE", True),
    ("french", unicodedata.normalize("NFD", "échec du paiement"), "échec", True),
    ("german", unicodedata.normalize("NFD", "Rückgabe"), "Ru", False),
    ("none", "नमस्ते", "ते", False),
    ("none", "ไม่ได้", "ไม้", False),
]
CONTROL_CASES = [
    ("turkish", "Ödeme nasıl yapılır", "ödeme", True),
    ("russian", "ПАРОЛЬ неверный", "пароль", True),
    ("greek", "ΛΟΓΟΣ", "λογος", True),
    ("french", "Échec du paiement", "échec", True),
    ("german", "Rückgabe", "Ru", False),
]


def find_violations():
    violations = []
    with Cluster() as cluster:
        vectors = {"dense": {"size": 2, "distance": "Dot"}}
        cluster.create_collection(
            "articles", vectors=vectors, sparse_vectors={"text": {"modifier": "idf"}}
        )
        for language, text, query, is_match_expected in (
            CONTROL_CASES if IS_CONTROL else TRIGGER_CASES
        ):
            model = {"model": "qdrant/bm25", "options": {"language": language}}
            point = {
                "id": 1,
                "vector": {"dense": [1, 0], "text": {"text": text} | model},
                "payload": {"text": text},
            }
            cluster.call(0, "PUT", "/collections/articles/points", {"points": [point]})
            bodies = {
                "match.text": {"filter": {"must": {"key": "text", "match": {"text": query}}}},
                f"BM25 with {language=}": {"using": "text", "query": {"text": query} | model},
            }
            for method, body in bodies.items():
                is_match = bool(
                    cluster.call(0, "POST", "/collections/articles/points/query", body)["points"]
                )
                if is_match != is_match_expected:
                    violations.append(f"{method}: {query=} and {text=} have {is_match=}")
    return violations


run_script(find_violations)
