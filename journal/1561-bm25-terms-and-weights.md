# Terms and weights of `qdrant/bm25`

Clients mix vectors that Qdrant's libraries computed with texts that the server embeds, so every term id
and weight must equal Qdrant's. I read `lib/bm25` and `full_text_index/{bm25_embedder.rs,tokenizers,stop_words}`
of Qdrant 1.21.0.

## Parts

| Step | Choice | Reason |
|---|---|---|
| Splitting, lowercase | The standard library | Qdrant uses the same calls. |
| Stemmers | `qdrant-rust-stemmers`, pinned | Qdrant's own build of Snowball. Another release of Snowball may give other stems. |
| Stop words | `stop-words` with only the NLTK lists, pinned | Its default ISO lists are not Qdrant's. |
| Hash | `murmur3_32` | As in Qdrant. |

I compared the lists of the 17 languages that have both a stemmer and stop words. Sixteen are equal. NLTK's
English list has 19 contractions that Qdrant's lacks, which matter only to the whitespace tokenizer. They are filtered out.

## Check

`qdrant-edge-py` 0.10.0, Qdrant's embedded build, computed the vectors of 8,114 cases: the paragraphs of this
manual and journal, a fifth of them also with the whitespace tokenizer, and each language's whole stop list with both
tokenizers. All document and query vectors were equal, bit for bit. Another 26 recorded cases are a regular test,
which also guards tokenizer version 1.

## Differences from Qdrant

- Of two tokens with the same id, Qdrant keeps whichever its hash map yields last. We keep the more frequent one.
- Qdrant accepts unsorted indices, and its validation refuses only repeated ones. `SparseVector::new` refuses
  unsorted ones, for stored and peer data. Qdrant's routes must use `from_unsorted`.
- Limits: 65,536 terms, 1 MiB of text, values up to 1e15 so that no score overflows, and `k` up to 1e6.
  A `min_token_len` above `max_token_len` is refused, where Qdrant drops every token.
- Not built, so the API must refuse them by name: `ascii_folding`, the `prefix`, `multilingual` and `code`
  tokenizers, and the languages that have only a stemmer or only stop words.

## The tokenizer version

`TokenizerOptions::version` is to be stored with a field, and an unknown one is refused. It cannot cover the Unicode
tables of the standard library: a later compiler may treat a newly assigned character as a letter. Replicas must
therefore never tokenize. The router does, and the log holds vectors ([journal 1562](1562-sparse-integration-design.md)).
