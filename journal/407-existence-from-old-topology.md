# 407: A cut-off node said whether collections exist

**Found by.** The independent test of histories.

**Symptom.** It denied a live collection, and listed a deleted one.

**Cause.** The routes fell back to the node's copy of the topology, and trusted it for both answers.

**Fix.** Absence, listings and the 409 of a creation need the catalog. Without it, `exists` and `GET C` succeed only
if the shards answer.

**Cost.** Those requests get 503 while the catalog is unreachable.

**Tests.** `node_without_the_catalog_does_not_say_whether_a_collection_exists`.
