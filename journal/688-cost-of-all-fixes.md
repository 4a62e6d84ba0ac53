# 688: The cost of the later fixes

Journal 620's benchmark was repeated with 226a22a against b991dfa, alternately. All runs are valid.

| | b991dfa | 226a22a |
|---|---|---|
| CPU per query, µs | 143, 144, 123 | 186, 169, 127 |
| Bulk load of `ingest`, rows/s | 28,365, 27,437, 35,546 | 22,491, 26,179, 29,947 |
| Median latency of an upsert, ms | 7.2, 7.5, 5.8 | 11.0, 9.0, 7.2 |
| Acknowledged upserts/s | 25,405, 24,251, 31,552 | 16,701, 20,117, 25,527 |
| Indexed upserts/s | 10,338, 10,028, 15,316 | 16,210, 5,667, 7,498 |
| Time to serve, warm, ms | 111, 94, 89 | 97, 121, 95 |
| Time to serve, cold, ms | 168, 164, 154 | 203, 134, 157 |
| Wait for the host's CPUs, s | 2.7, 1.4, 0.2 | 37.7, 0.7, 0.2 |

The cost was not attributed to single fixes, and the first run's high indexed rate is unexplained.
