# 785: A vector update without a version can attach an outdated text's vector

**Found by.** The independent test of routing.

**Symptom.** A job reads an item, an upsert changes its text, and the job's `PUT C/points/vectors` attaches the
`v2` vector of the old text.

**Cause.** The request has an id and floats, and nothing that identifies the text.

**Why there is no fix.** Take two histories: upsert of text 1, upsert of text 2, and an update with the vector of
text 1 in one and of text 2 in the other. The server receives the same requests except for the floats, which it
cannot relate to a text. The job may take its texts from another database, so no read need reach the server. The
second history is the documented use of qdrant-client's `update_vectors` and must succeed, so the first succeeds too.

**Rejected designs.**

- Refusing to attach without a version breaks that documented call.
- Refusing items that were upserted since the generation was added refuses the second history too.
- Comparing the item's version with the session token: qdrant-client sends no token, and any later request of the
  session advances it past the upsert.

A caller that can identify the text has two safe requests: a backfill with the version that it read, and an update
with an `update_filter` on a revision in the payload.

**Tests.** `tests/known_issues/routing/vector_update_attaches_outdated_vector.py` remains an expected failure.
