# Prefetch, fusion and formulas

## Problem

All parts of a query must read one log position on each shard, and ranks must be those of the merged lists. A rescoring stage seems to need
the merged result of the stage below it, and so a round trip for each level, on a view that is kept meanwhile.

## One round for any tree

A hit that survives the merge came from its shard's own list. So a shard rescores *all* its local candidates, which are a superset of those that
survive, and the router drops the rest. The shard returns a result in the shape of the query (`defers_ranking`). `Candidates` in `raftvec-api` merges such
results and ranks them. One function serves three callers:

| Caller | Sources |
|---|---|
| The shard of a tenant with one shard | Itself. It ranks first, and reads payloads only for the final hits. |
| The router | The tenant's shards. Each leaf asks for its likely share of k, and a shard that may hold more gets the whole tree again. |
| `raftvec-query` | Several tenants, each merged over its shards but not ranked |

A formula needs global scores and local payloads. The shard returns each candidate's variables as doubles, with NaN for an absent value and
infinity for an invalid one. The error is raised only if the item survives and the expression uses the value, so it does not depend on the layout.

The price: on several shards, every candidate's payload travels, not only the final hits'. Fetching those in a second round would need a kept view for every
query. With 600-byte payloads and prefetches of 40 on four shards, omitting payloads changed CPU time by +4% and -9% in two runs, which is noise.
Large payloads or vectors would change that.

A list of parts as a new read operation was the first plan. A recursive `Query` won because authorization, admission, tokens and the read gate then apply unchanged.

## Decisions

- **The router embeds texts,** inside the routing loop, where it has the field's tokenizer version. HTTP, gRPC and the Rust client share that. A routed request with a text
  is refused, since a shard would take it for an empty vector. An HTTP idempotency key hashes the body, so it covers texts and options.
- **Groups** cannot narrow the filter in later rounds, as plain queries do, because that changes ranks and so scores. Each round raises the prefetches' limits
  instead, and only the last round counts. For the same reason a fused page is not read again by its ids when it is too large.
- **DBSF negates Euclidean distances.** qdrant-client's engine does not, and ranks the farthest hit first.
- **Thresholds** exclude an equal score for a vector, and include it for a ranking, as in that engine.
- **HTTP sorts a sparse vector's indices,** as Qdrant does. gRPC refuses unsorted ones.
- **Two dense generations in one query are refused,** although Qdrant allows it: results never mix generations.

## Measurements

CPU time of one node's process for each HTTP query, in µs. One client sends one request at a time. There are 20,000 items with 128 random dimensions, 100 Zipf-distributed
words and 600 bytes of payload; queries have 6 words, and return 10 hits with payloads. The builds have no LTO, and the 32-core virtual machine was
busy. Both builds ran at once and got alternate blocks of 100 queries; the figures are medians of 12 blocks. The second build also has 15 minutes of other commits, which the
first two rows of each layout control for.

| Shards | Query | Hits found again by id | Locations kept | Median ratio |
|---|---|---|---|---|
| 1 | Dense | 671 | 689 | 1.02 |
| 1 | Sparse | 482 | 461 | 0.96 |
| 1 | RRF of 2 x 10 | 1,388 | 963 | 0.68 |
| 1 | RRF of 2 x 40 | 2,018 | 1,375 | 0.71 |
| 4 | Dense | 1,028 | 1,062 | 1.00 |
| 4 | Sparse | 982 | 908 | 0.96 |
| 4 | RRF of 2 x 10 | 3,220 | 1,668 | 0.57 |
| 4 | RRF of 2 x 40 | 3,799 | 2,423 | 0.68 |

The wrong guess was that finding 10 items by id costs 10 binary searches. A view has no id map, and the open segment has no key order, so it was a scan of thousands of rows.
Rescoring and a formula's conditions still find their candidates that way.

The bound for a fused query is its two searches plus one request. At 963 µs it is below the 1,150 of two separate requests.

### The plain dense query

The same method, with 500 items so that the search hides nothing, and 150 blocks:

| Builds | CPU time, as a ratio in each run |
|---|---|
| One build against itself | 1.003 |
| The extraction of `raftvec-query`, and the eight commits after it | 0.991, 0.973 |
| The commit that adds hybrid queries | 1.017, 1.042 |
| Both together | 1.043, 1.043, 1.042 |
| That commit, with shortcuts around the iterators over a query's parts (80 blocks) | 1.027 |

So hybrid queries cost the plain query 2 to 4% here, and the runs do not agree more closely than that. A profile showed no single cause: the kernel's share
grew as much as the changed crates'. The shortcuts gained nothing measurable, and were dropped. The remaining suspects are the larger `Query`, `Hit` and
futures. It has not been measured with LTO, or under load, where the code stays in the caches.

Five sequential runs of each build gave 316 to 400 µs and 338 to 501 µs, which showed only the machine's noise.

## Memory

`no_request_allocates_more_than_it_reserves` gained texts, sparse vectors and formulas on 16 shards. It showed two things:

- An upsert of long texts allocated 39 MB with 37 reserved, because only the body was charged. The embedded vectors now have a reservation.
- A query of 64 prefetches with 4,000 terms each overloaded two cores by itself, and was refused on every retry. A query now has at most 65,536 terms in all,
  and one of more than 8 parts is scheduled as a scan.

## Not built

A collection with only sparse vectors, a prefetch without a query, and text indexes. The fault workload has no fused queries. Nothing was compared with a
running Qdrant server, only with qdrant-client's engine, which cannot embed texts; scores of texts are checked against the formula.
