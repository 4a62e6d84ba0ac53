# 412: Additions that differed in `on_disk` gave false coverage

**Found by.** The independent test of resharding.

**Symptom.** The activation reported missing vectors that no item lacked.

**Cause.** Shard 0 accepts the second addition as a repetition, and each other shard kept the one that it got first.
The merge compared whole specs.

**Fix.** The other shards get the value that shard 0 has stored. The merge uses `is_equivalent`, which corrects the
coverage of existing collections.

**Cost.** One read for each addition.

**Tests.** `addition_gives_the_other_shards_the_spec_of_shard_zero`,
`generation_whose_shards_differ_in_on_disk_can_be_activated`.
