# 408: A session read a collection that it had deleted

**Found by.** The independent tests of histories and of routing.

**Symptom.** A resumed follower returned the deleted items, for the token of the deletion and for the tokens of both
collections.

**Cause.** A deletion is no entry of a shard's log, so its response echoed the old token. A read ignored the tokens
of other collections.

**Fix.** A token of another collection makes a read linearizable, and `DELETE C` returns such a token. UUIDs have no
order, so the router cannot tell a successor's token from any other. A session drops its other tokens after the next
response from a shard. An unreachable position, as first proposed, would have needed the deleted UUID and delayed
each 404.

**Cost.** One ReadIndex for each read that carries a token of another collection.

**Tests.** `token_of_a_collection_deletion_has_no_position`. Two tests required that a foreign token is ignored,
which was the bug. They now require a linearizable read: `token_of_another_collection_makes_a_read_linearizable`,
and `read_advances_the_token_and_a_foreign_token_does_not_displace_it`.
