# 2350: Following the manual word for word

## Method

A tester who wrote none of the product ran a release build of 6ccdb377 outside the checkout, on loopback, with only the ports changed: the README's
"Try it" without the build, the quick start, the re-embedding guide, and three procedures of the runbook.

- A delete by filter of 1,499 items, and a tenant's deletion, were undone from a continuous backup in SeaweedFS.
- `force-rejoin` followed the loss of two disks of three, twice: with the remaining disk from the middle of a move and a backfill, and from before both ended.
- `cluster recover` followed a simulated power loss (all processes killed, runtime directories deleted) with one node missing.

Each ran once, without concurrent clients. **No product bug appeared.** The installation with systemd, TLS and Kubernetes was not followed.

## What failed

| Step | As written | Correction |
|---|---|---|
| `force-rejoin`, step 9 | With missing items, it said to backfill, activate, deactivate and drop. During an unfinished migration, that would drop the generation that the application still queries. | Repeat only the commands that had been run before. |
| Its steps 5 and 11 | The list showed the origin `unfinished move`, which the runbook lacked. A move that was lost whole is not shown as failed, and no command was given. | Both are described. |
| Undoing a mistake | It did not say that it needs the bucket's credentials and room for a second copy. "Since that time" could be `--to-time`, which was 5 s after the point. A return to step 3 fails, because the list exists. | Prerequisites, the point's own time, and deleting the list |
| Starting a continuous backup | `NoSuchBucket`: nothing said to create the bucket. | Numbered setup steps |
| Re-embedding, step 1 | `NOT_FOUND` on the quick start's collection, whose vector has a name. Steps 3 and 6 had no example, and `R` was undefined. | The guide continues the quick start, and was run again from its text. |
| Repeating a backfill with files | The second export refuses the existing file. The HTTP listing needs a `shard_key`. | Both are stated. |

The README's commands and the quick start ran unchanged.

## Sizing

Its memory figures were from before cells. Five imports into one node replaced them: 1,000 clusters with 24-dimensional noise, integer ids and 200-byte payloads,
one run each. The sum of the index's bytes per row, the vector, the payload and 30 bytes, plus 80 MB, predicted all five to within 4%. The 80 MB are fitted to those runs, and were not
separated into a node's and a replica's share. Memory under sustained replacements was not measured, so the factors of 1.5 for memory and 2 for disk are judgment.

Figures of earlier releases were removed without a new measurement: the proxy's latency, the interference between tenants, the `rack` and `spread` benchmarks, and restarts at 768 dimensions.
