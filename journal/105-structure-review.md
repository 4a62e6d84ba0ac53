# 105: An independent review of the structure, and the data directory fixture

The reviewer was a model that had written none of the reviewed code. Scripts covered every Rust
file: sizes, function lengths, unused functions, tests without assertions, repeated blocks, import
cycles and the words in identifiers. Roughly half of the product's source was then read, mostly the
largest files of each crate, and so were most changes made during the review. The reviewer's own
changes (103, 104) had no second reader.

## Findings that were fixed

| Kind | Finding |
|---|---|
| Wrong answer | The new per-shard limit on hits was checked once. If a repeated call had lost its hits to a delete, another shard's short list made the result incomplete. The check now repeats, and has a test. |
| Data loss | Only the command line guarded a generation's drop, and its rule had gaps (103). |
| Several jobs in a file | Split: the API's validation; the index's `query` and `table`; the store's `shard`, `read`, test support and model; the client's `retry`; the server's `shard_service`; replication's `applier`, `save` and `membership`; the cluster's `protocol`; the transfer's `pacer`; the harness's database; the rejoin model checks. No Rust file now has more than 400 lines; eight had. |
| Import cycle | The benchmark's testbed and deployment |
| Long functions | `run_node`, `check_history`, `check_answer`, `check_item`, `run_cluster_command`, `ShardedDatabase::create`, `measure_curves`, `bind_blocks`, the model's `apply_write` and two tests of over 100 lines |
| Logic written twice | `require_field` (3 copies), `get_tenant` (4), `check_complete`, the joint-majority test, the default staleness |
| Types that hid a meaning | `Result` and arrays in place of enums and structs, in the search and the read pool; two types named `CandidateSet`; unnamed tuning constants |
| Dead code | `Repository::create_file` and `Shard::read_batch` were removed. `Session::drop_payload_index` is public API, and got a test. |
| Vocabulary | ballast, obstruction, witness, claimant, provoke, paid, findable, unaided, allowance, settle, turn, review, quick |
| Tests without an assertion | Two now assert their result. The other seven assert in a helper, or check that nothing panics. |
| Docs | Links that broke in the package; `make` missing from the quick start; the log's "Corruption" warning after every kill was unexplained |

The scripts found no diary comment, no dependency against the order of the crates, and no documented
option that the code lacks. Of 49 variants of a JSON Lines file, `import` misread none, and rejected
10 with the line and the cause.

## Findings that remain

| Finding | Reason |
|---|---|
| 14 functions have 56 to 97 lines. Three are outside tests, examples and experiments. | Most are one `match` or one linear scenario. |
| `GenerationIndex::append` and `remove` wrap the batch methods. | Tests, examples and experiments use them. |
| `set_effort_factor` serves only an example. | The recall curve needs it. Its comment says so. |
| `FileId` repeats `FileRef`. | The index crate must not depend on the snapshot crate. |
| Three recovery scenarios repeat two one-line trait methods, and some tests repeat their setup. | Sharing them would save almost nothing. |
| The harness ignores `INVALID_ARGUMENT` when it creates payload indexes. | The `baseline` tag has none, and comparisons run it. |
| A few prefetch depths in the search are literals, `WaitQueue` calls its lock `turn`, and modules within a crate import each other. | Not changed. |

## The fixture

The archive has 817 kB. It holds a killed node's directory and every item that the node returned,
with versions and exact vector bits. Storing the answers, rather than regenerating them, keeps the
test independent of any random number generator. Every item operation occurs both before and after
the last snapshot.

A running node cannot show that an index was loaded, because it would rebuild one this small before
the first query. The test therefore also restores each snapshot without background threads. A flipped
bit in a vector index or a payload index fails the test.

It has one node, so it does not cover a cluster of mixed versions.
