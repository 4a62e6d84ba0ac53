# 3034: The revocation of an override made a lost demotion valid again

An independent test of the history fixes overrode the catalog and a shard from an earlier disk, after crashes had raised the shard's demotion epoch to 2. An empty disk then resumed the history that had been given
up, in 3 of 4 runs. Acknowledged writes vanished. Release 0.4.0 passed this sequence, and failed the one without the crashes.

**Cause.** The catalog continued with the earlier disk's epoch of 0. The new revocations of the two overridden replicas raised it to 2, which was the epoch of the demotion that the missing replica held.

**Fix.** An override of the catalog skips the demotion epochs, as it skips versions and ids: each epoch of an override has a range of its own.

**Cost.** It revokes the demotions of all shards, so their leaders demote the missing voters again.

**Test.** `override_skips_the_demotion_epochs_of_lost_versions`. No test of real processes has the whole sequence.
