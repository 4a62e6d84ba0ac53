#!/usr/bin/env python3
"""Prints qdrant_vectors.jsonl: what Qdrant's own BM25 model gives for some texts and options.

Run it with `pip install qdrant-edge-py==0.10.0`.
"""

import json
import sys
from typing import Any

import qdrant_edge  # type: ignore[import-not-found]

ENGLISH_TEXT = (
    "\ufeffThe replicas were RUNNING,\r\nbut they've failed: ERR_DISK_FULL (0x1F), "
    "it's failing and failing again. İstanbul ΟΔΟΣ naïve 数据库 ½"
)
TEXTS_BY_LANGUAGE = {
    "arabic": "الكتب في المكتبات",
    "danish": "hundene og kattene",
    "dutch": "de lichamelijke oefeningen",
    "finnish": "taloissa ja kaupungeissa",
    "french": "les chevaux continuaient",
    "de": "die Häuser und Straßen",
    "greek": "και άνθρωποι",
    "hungarian": "az emberek házakban",
    "italian": "gli alberi abbandonati",
    "norwegian": "bilene og husene",
    "portuguese": "as informações chegaram",
    "romanian": "copiii din orașele",
    "russian": "и красивые книги",
    "spanish": "los niños corriendo",
    "swedish": "flickorna och pojkarna",
    "turkish": "kitaplar ve evlerden",
}


def record_case(text: str, **options: object) -> None:
    """Prints one line with the input and Qdrant's vectors."""
    arguments: dict[str, Any] = dict(options)
    if "tokenizer" in options:
        arguments["tokenizer"] = getattr(qdrant_edge.TokenizerType, arguments["tokenizer"])
    if "stopwords" in options:
        arguments["stopwords"] = qdrant_edge.StopwordsSet(custom=set(arguments["stopwords"]))
    model = qdrant_edge.Bm25(qdrant_edge.Bm25Config(**arguments))
    document = model.embed_document(text)
    case = {
        "text": text,
        "options": options,
        "indices": document.indices,
        "values": document.values,
        "query_indices": model.embed_query(text).indices,
    }
    sys.stdout.write(json.dumps(case, ensure_ascii=False) + "\n")


def main() -> None:
    """Prints all cases."""
    for text in ["", "the and of", "é" * 1030 + " " + "é" * 1024, ENGLISH_TEXT]:
        record_case(text)
    record_case(ENGLISH_TEXT, k=0.9, b=0.4, avg_len=17.5)
    record_case(ENGLISH_TEXT, k=0.0, b=1.0)
    record_case(ENGLISH_TEXT, tokenizer="Whitespace")
    record_case(ENGLISH_TEXT, lowercase=False)
    record_case(ENGLISH_TEXT, min_token_len=4, max_token_len=5)
    record_case(ENGLISH_TEXT, stopwords=["Replicas", "failing"])
    for language, text in TEXTS_BY_LANGUAGE.items():
        record_case(text, language=language)


if __name__ == "__main__":
    main()
