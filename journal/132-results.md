# 132: Results after the work on rare topics, scans and busy shards

docs/benchmarks.md has the figures and describes the machines. The seed is 59, or 31 against Qdrant on
machine A.

| Runs | Commit |
|---|---|
| Against Qdrant on machine A; `snapshot`; six one-tenant `failover` runs | c05cb43 |
| All others on machines B and C, `rack`, and three `failover` runs | 8d020b0, before the last two calibration changes of journal 131 |
| `failover` with 188 tenants | Journal 122 |

## Against 1fdc312, on machine B

Three alternating pairs. Each `search` cell has two measurements for each run.

| | 1fdc312 | 8d020b0 |
|---|---|---|
| `search`, µs | 197, 198; 217, 220; 232, 230 | 196, 194; 224, 228; 260, 259 |
| With 188 tenants | 84, 86; 97, 91; 89, 83 | **119, 102; 132, 114; 105, 136** |
| Warm `restart`, s | 0.37, 0.35, 0.38 | 0.32, 0.32, **6.5** |
| Cold | 0.89, 0.93, 0.86 | 0.88, 0.84, **6.8** |
| `empty-disk`, s | 1.5, 1.5, 1.8 | 1.8, 1.6, 2.6 |
| Load, s | 159, 155, 155 | 141, 151, 143 |
| Memory ratio; with 188 tenants | 1.69; 1.72 | 1.66; 1.70 |

- **The cheaper graph loop of journal 119 shows no gain here.** I had expected about a fifth.
- **With 188 tenants the new build is a third slower on machine B, and a tenth faster on A:** 70, 66 and
  71 µs at c05cb43 against 81, 76 and 75, without alternation. Unexplained. B has five times as many
  clients, so the rarer batching of journal 122 is the first suspect.
- **The 6.5 s restart is unexplained.** The host delayed that run's cores by 101 s in all, and those of
  the others by 1 to 14 s. But warm and cold were equally slow, which also fits a state of the replica
  that delays serving.

## `failover` with one tenant

| Commit, cluster | Queries/s | Token p99: killed, paused, slow, ms |
|---|---|---|
| 8d020b0 | 19,927 | 9, 47, 27 |
| | 16,514 | 13, 133, 33 |
| | 15,176 | 11, 96, refused |
| c05cb43, seed 60, beside another benchmark | 23,983 | 24, 78, 28 |
| | 27,225 | All refused |
| | 20,149 | Refused, 143, refused |
| c05cb43, other cores idle | 26,573 | 9, 111, 17 |
| | 21,757 | 8, 83, 6 |
| | 21,602 | All refused |

I had hoped that an idle machine would make these valid. It did not. There seem to be two faults.

- A paused leader costs 78 to 133 ms in runs that hide the other faults easily. Journal 122 points to the
  second after the election.
- In four runs the survivors are overloaded, and never in a cluster's first run. Recall rises from run to
  run, so the margins grow. In a trace, a query cost 136 to 233 µs while the capacity was measured, and 182 to
  344 during the faults. Index threads stayed near half a core.

## Other misses

| Target | Result |
|---|---|
| The index at twice SymphonyQG | 1.0, 1.6 and 1.3 times at recall 0.95, where it was over 2 before journal 080. Even at 0.3 times the margins a query takes 70 µs, so fixed work such as mirror searches probably dominates. |
| `churn`, query CPU within 1.3 times | 2.24, from 206 to 461 µs, in the one run that finished. It was 0.87 to 1.21. Not traced. The paced calibration of journal 126 is a suspect. |
| `search` with 188 tenants, 15 times | 10 to 11 |
| `ingest`, 5 times; single upserts, 10 times | Two of six pairs; three of six |
| Cold `restart` at 768-d | Three of six runs invalid, on two machines. On the second, one of three was invalid both now and at eefc972. The three nodes share a disk. |
| Full speed within 5 s or 3 times | Met in the default workload, but for one 5.2 s. Cold restarts with MiniLM embeddings took 9 to 13 s. |

Two more `churn` runs were stopped for lack of time. So was a first `search` series beside the audit,
after one pair of 180 µs against 2,104. Six `operations` runs at 300,000 rows and one at 3 M were valid.

## Fault tests

Eight `faults --faults 80` runs shared each 8-core machine. At 8d020b0, 7 of 8 passed; journal 129 has the
other. The next 8 passed, while the binary was replaced by c05cb43. At c05cb43, 8 of 8 passed, including
the failed seed, and so did 20,000 simulation seeds.
