# 2341: An independent run of qdrant-client's suite

`tests/congruence_tests` of qdrant-client 1.21.0 ran against a release build of 6ccdb377, with one node for each of six workers, and no change but the server's address.
It passed 197 and 200 of 435 cases, against 199 and 202 in [2040](2040-qdrant-grpc.md).

In both runs, the same 20 cases failed without a refusal of their own:

| Difference | Cases | Did the manual list it? |
|---|---|---|
| An edit that lists a missing id gets 404 and changes nothing. Qdrant edits the other points. | 10 | Yes |
| `1` matches `1.0` | 2 | Yes |
| A write of no points succeeds | 2 | Yes |
| `GET C` has fixed index settings | 2 | Yes |
| The title of `GET /`; the names of vectors; a page of MMR | 3 | Yes |
| An item with `[3, null]` is in group 3. Qdrant puts it in none. | 1 | **No**. It does now. |

The manual also said that an item is in the group of each element. One with `[2, true]` is in none, as in Qdrant.

A case stops at its first refusal, which could hide a wrong answer after it. A third run therefore drew no geo, `slice` or array-index condition, and gave the sparse fixtures a dense vector.
It passed 246 cases and showed no other kind of difference. That is not the suite's count.
