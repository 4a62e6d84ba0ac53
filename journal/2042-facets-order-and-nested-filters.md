# Facets, order and nested filters

- **Facets and `order_by` are reads of their own,** evaluated on one view of each shard. Emulating them with scrolls would move every payload to the
  router and mix log positions. They parse each match's payload. The dictionaries of the payload indexes could answer both without that, but
  cover only indexed rows of keys in use, so the parser is needed anyway.
- **A facet is exact.** Each shard returns all its values, since a value can lead in total and on no shard. That bounds it at 100,000 values a shard.
- **`nested`** compiles its conditions with absolute keys, and tests a payload that holds one element. Relative keys would save that copy, but the type
  `uuid` and the indexes are declared on absolute keys. The `must` conditions are repeated outside, where indexes prune with them.
- **Words** are split by the standard library's Unicode tables, which differ between compilers. Replicas evaluate a write's filter on the rows after its
  plan, so they could diverge. Such a filter is refused in writes.
- **`recommend`** generalizes the query by id, which is one positive example. The other strategies, `discover` and `context` are no
  nearest-neighbor searches, so neither the cells' bounds nor the calibrated recall hold for them. They are exact scans with another score.

None of these stores anything. `tests/test_help_center_queries.py` compares each with qdrant-client's own engine, on one shard and on three.
