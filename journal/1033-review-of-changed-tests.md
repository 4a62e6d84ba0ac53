# 1033: Review of the tests that changed since 0.2.0

A reviewer who wrote none of them read the changed and removed lines of the tests from b991dfa to e88afcc, except for the
deleted expected failures.

| Change | Verdict |
|---|---|
| `compatibility/writer.rs` deletes a tenant with several shards only before the snapshots | **Weaker.** No test replayed such an entry of 0.2.0. The archive must not change, so `replay.rs` now does, for both releases. |
| ac0d93b: the hedge's test slows the followers after the first write | Right: it fails with the former wait of 1 s. It would have passed without any hedge, and now requires one. |
| 9dc6678: two minutes for the upsert that prepares `failing_reads.rs` | As strict. The checked reads use the original session. |
| 9c942bd: the MMR comparison sends `candidates_limit` | As strict. It keeps the former page and adds two. The default differs on purpose (journal 862), and has its own test. |
| `compatibility/upgrade.rs`, `snapshots.rs`, `main.rs` | Stricter: two releases, and digests. |
| `backup/consistency.rs`, `mod.rs`, `items.rs` | Moved code, and more assertions. A restore no longer renames a damaged file, which is asserted. |
| `node/vector_files.rs` | Stricter: each damage must be noticed. |
| The store's model of vector updates, and the reference for `is_empty` | They follow cluster version 3. `replay.rs` checks the earlier effects. |
| The store's `moves.rs` and `adoption.rs` | As strict. The former keeps its cases of version 2, and the latter sets `keeps_write_ids` as a restore does. |
| The rejoin model exempts a damaged majority from electability | As strict. Only the new scenarios have one. |
| `cluster/repair.rs`: nodes have 1 MiB instead of 0 | As strict. The replica still has 3 MiB. |
| `routing/reads.rs`: one linearizable read follows a foreign token | Changed behavior. The next read must still use the token. |
| `http/headers.rs`: a key for each collection | As strict. Keys now outlive a collection. |
| `test_openapi.py`: a GET below `points/` need not be 405 | As strict. It must reach `get_point`. |
| All others | Visibility, shared set-up, new fields or more cases. |
