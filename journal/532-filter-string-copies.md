# 532: Copies of a filter with long strings aborted a node

**Found by** the independent test of search, with one count of 30,000 strings of 1,000 bytes on 32 shards.

**Cause.** The router charged its copies of a filter by the number of values, and not by their length. A query of
several tenants charged nothing for its copies.

**Fix.** Both reserve through one function, which adds three times the encoded size for each destination.

**Cost.** One more pass over the filter of a write or a fan-out; not measured. Large filters get 429 sooner.

**Test.** `copies_of_long_filter_strings_stay_within_the_limit`.
