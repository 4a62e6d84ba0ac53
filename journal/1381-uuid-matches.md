# 1381: Matches on a key with a `uuid` index

**Problem.** Qdrant's `uuid` index stores `Uuid::parse_str` of each value (`map_index/payload_index_impl/uuid.rs`).
raftvec compared strings, so an erasure by a lower-case UUID left the rows with an upper-case one.

| Option | Result |
|---|---|
| Normalize payloads when they are written | Changes users' data, and misses rows from before the declaration |
| Compare all UUID-like strings by value | Any 32 hexadecimal digits parse, so a delete on a `keyword` key would remove more than in Qdrant |
| **Compile a match on a declared key to a path with a UUID conversion** | The declaration is replicated state, so all replicas agree at each log position. The scan and the index use the same conversion, so the result does not depend on what is built. |

It applies from format version 4, to existing declarations and to gRPC too: the type has no other purpose.

Qdrant falls back to string comparison for a whole list if one element is no UUID. For `any`, that would leave
rows after an erasure, so raftvec splits the list. For `except` it follows Qdrant.
