# 705: A former voter's outage blocked the keyed writes of a recreated collection

**Found by** the independent test of the routing fixes. It was a regression of journal 570.

**Symptom.** A collection with one replica was recreated with three. With one node stopped, every keyed
write got 503.

**Cause.** Only the former voters had the deleted collection's write ids, and a leader fetched them at its
first keyed write. A tenant key's writes without an id counted as keyed through a proxy or the Rust
client, because scoping hid the prefix of the router's id.

**Fix.** Each node of the successor saves a copy as soon as the catalog lists the creation. A leader that
gets no ids from the former voters asks the other nodes. The exemption checks the unscoped id.

**No fix** exists while all former voters of a shard have been unreachable since the creation: no other
node can tell a retry from a new write. Waiting for them in the creation would block all other requests too.

**Cost.** Each node of the successor stores the ids on disk until they expire.

**Test.** `keyed_writes_do_not_need_the_voters_of_a_deleted_collection`.
