# 520: Payload indexes exceeded the memory limit

**Found by** the independent tests of storage and of the clients. An index on an array, or only a filtered read,
aborted all replicas, and again at each start.

**Cause.** The write was charged 12 bytes for each item, whatever its values. No build, save or load of a block
checked the budget.

**Fix.** A build reserves its estimated peak while it parses, and stops at 90% of the growth limit, so that a read
cannot block writes. A refused block is retried only with more memory or fewer rows. A save omits an index whose copy
does not fit, and a load omits packs that do not fit.

**Cost.** Near the limit, filters scan. The estimate is several times the finished index, so an index that would just
fit stays unbuilt.

**Test.** `payload_index_that_exceeds_the_memory_stays_unbuilt_and_filters_scan`.
