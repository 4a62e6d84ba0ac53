# 1025: Keys and stored payloads took many times their size

**Found by** the independent test of memory limits. One small edit aborted all three replicas under `RLIMIT_DATA`.

No request reserves this memory: it depends on stored payloads, or is allocated by followers. Each case now takes about the size of its
input instead, so no new limit or reservation is needed.

| Trigger | Cause | Peak before | Fix | Test's bound |
|---|---|---|---|---|
| Deleting 256 keys of 500 fields | A B-tree for each field | 92 MB | Binary search in the sorted keys | 1 MiB |
| An edit 120 levels deep in 1 MB | A copy of the rest at each level | 124 MB | Borrow the values | 8 MiB |
| 256 filter keys of 500 fields | A string for each field | 3.3 MB | One string for each key | 1 MiB |
| A selection from 95,000 fields | A list and a map of all members | 13 MB | Visit them in turn | 4 MiB |
| A `has_vector` name of 20 MiB | The error quoted it | not measured | Refuse names over 255 bytes | |

**Rejected.** Cutting deleted keys at the limit of nesting would still leave a heap block for each of 32,768 fields.

**Cost.** A filter splits its key at each object that it enters; not measured. Selected fields keep their stored order instead of being sorted.
Edits give the same bytes as before, so they need no cluster version.

**Remaining.** An edit still builds a map of the fields of each object on its path.

**Tests.** `tests/api/memory.rs` of `raftvec-api`, and `overlong_generation_name_in_a_filter_is_refused_without_quoting_it`. All five fail without the fix.
