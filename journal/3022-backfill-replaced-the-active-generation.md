# 3022: A backfill without a generation's name overwrote the active generation

An end-to-end trial followed the re-embedding guide on a collection with an unnamed vector, and omitted `--generation v2` from `import --backfill`. The command reported
2,000 attached vectors. Each `v1` vector was then the new model's.

**Cause.** The empty name is the alias of `v1`. Each item had only `v1`, so the request covered all its vectors, which a backfill took as a replacement. Naming `v1`
by mistake did the same, over HTTP and gRPC too.

**Fix.** From cluster version 5, apply refuses a backfill that would replace a vector, unless the entry has `replaces_vectors` (`replace`, `--replace`).

| Option | Verdict |
|---|---|
| Refuse an unnamed vector in the command while there are several generations | Written first, and removed: it misses a wrong name and the other interfaces, and the shard's check covers its case. |
| Skip the item, as for a partial replacement | A program that replaces by backfill would silently stop doing so. |
| **Refuse** | The mistake and the outdated program both get an error that names the option. |

**Cost.** A program that replaces vectors by backfill must set the option. The store's model and the fault workload do, so their draws are unchanged.

**Tests.** `backfill_replaces_a_vector_only_on_request`, `test_backfill_without_a_generation_replaces_no_vector`.
