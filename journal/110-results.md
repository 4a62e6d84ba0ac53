# 110: Results after the recall and scale work

docs/benchmarks.md has the figures and describes machines A, B and C. The seed is 47, or 31 on machine A,
where Qdrant's built collections were reused.

| Runs | Commit |
|---|---|
| Against `baseline` on machine B; other inputs; tokens; `snapshot`; `ingest` with 188 tenants; the first 188-tenant recovery pairs | 104d161 |
| One-tenant recovery against Qdrant; `backlog`; one-tenant `ingest`; `churn` and the later 188-tenant pairs, or the next commit | f9945f5 |
| `search` against Qdrant; `operations` at 3 M rows | eefc972 |

Journal 109 describes the changes up to f9945f5. After it, only a tenant's description and the donor
throttle changed.

## Runs that the tables leave out

- At 104d161, the first one-tenant `restart` and two `backlog` runs were invalid (109). The other two
  restarts of that series took 0.31 and 0.54 s, against Qdrant's 7.1 s, and its three `empty-disk` runs
  2.5 to 3.3 s. Qdrant took 31 and 35 s in the first two pairs. Machine A was much busier during the
  reported series, which slowed Qdrant more than raftvec.
- Qdrant's connection closed during one `ingest` run. Two other pairs at 104d161 took 111 s against 862 s,
  and 106 s against 603 s, before the calibration was counted. `baseline` took 101 to 224 s.
- One-tenant pairs with `baseline` on machine C, at f9945f5: warm restart 0.33–0.56 s against 4.8–7.0,
  `empty-disk` 2.3–3.5 s against 7.5–11.7, and `search` 197–346 µs against 343–744.
- I started two sets of benchmarks at once on three machines by mistake. One recovery series there was
  partly invalid, and `operations` filled the disk. Unary search ran beside another client, at 355–420 µs.

## Fault tests

With four `faults` runs on each 8-core machine, half of them with `--edits`, nothing failed: 1,200 faults
at 104d161, 800 at f9945f5 and 1,200 at eefc972. Nor did 25,000, 20,000 and 24,000 simulation seeds.

**With eight runs on one machine, about half fail the liveness check.** The mistake above revealed this.
No answer was wrong, but a replica had not recovered after 90 s: it had received only 5 to 19 MB.
Probably the pacer takes scheduling delay for a queue, and stays near its least window. In a deliberate
repetition, 4 of 8 runs failed at eefc972 and 5 of 8 at 3661f71, so it is not new. The four seeds that
first failed pass with four runs on a machine. It is not fixed.

## Still missed

| Target | Result |
|---|---|
| `search`, 10 and 15 times Qdrant | 9 to 10, and 8 to 11. With one tenant it was 13 to 16 before journal 080. Journal 082 has the attempts since. |
| The index at twice SymphonyQG | Not compared again. As calibrated, it is now slower than SymphonyQG at recall 0.95. |
| `ingest`, 5 times; single upserts, 10 times | Three of six pairs; none |
| Memory, 1.7 times | Up to 1.74 |
| `empty-disk`, 15 times | One of three one-tenant pairs, but within 1.3 times the slower disk measurement |
| Full speed within 5 s | Missed by 13 to 43 s runs. Some last as long as one paced sweep, which is the suspect. |
| `failover` | Three of six runs at eefc972 are valid, against five of six before, and at a third of the query rate. I ran the second three after two of the first were invalid. The costlier search explains only part of the lower rate; the longer batching of 108 is a suspect. Writes resume after a kill in up to 146 ms. |
| `snapshot`, p99 ratios of 1.25 | Up to 2.6 |

The HTTP load generator also loses a few requests, when a connection outlives the runtime that opened it.
