# 620: The cost of the fixes

b991dfa against 2a11dbc, alternately, three runs each, on an otherwise idle 32-core virtual machine. Its cores waited
0.3 to 20 s for the host in each run. docs/benchmarks.md has the figures of `raftvec-bench`. Query CPU, load rate and
upsert latency were worse in all three pairs, although their ranges overlap. The lower indexing rate is outside the
ranges. Its cause was not isolated; the likely one is the screening of new rows (journal 555).

`recall_suite --data shard --row-count 300000 --phases fresh,settled --kinds ordinary --deployment-mix --query-count 500
--query-thread-count 1 --seed 1000`:

| | b991dfa | 2a11dbc |
|---|---|---|
| The deployment's mix, fresh, µs of CPU | 138–195 | 114–139 |
| The same, settled | 200–323 | 200–234 |
| Import, µs of CPU per row | 253–269 | 286–292 |
| Churn, µs of CPU per row | 284–316 | 222–231 |
| Churn, bytes per row | 297 | 305–306 |
| Lowest recall | 0.974–0.977 | 0.979–0.981 |
