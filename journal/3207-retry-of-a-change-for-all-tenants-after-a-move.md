# 3207: After any tenant's move, the keyed retry of a change for all tenants applied twice

**Found by** an independent test of moves.

**Symptom.** A keyed deactivation missed shard 1. A tenant of shard 0 was later activated, and another moved. The retry got 200, and deactivated the first tenant again.

**Cause.** Shard 1's new response depended on a later position of shard 0 than shard 0's recorded one had. The router took that for a missed move, and repeated the change everywhere under a new id.

**Fix.** A shard marks a recorded response as a duplicate. After one, the router only asks for the results of a repetition that the first attempt made. If there are none, it returns 504, and names the remedy: a new key.

**Rejected.** Repeating the change for the moved tenants only. Tokens show neither the direction nor a chain of moves, so a shard cannot tell whether such a tenant already had the change.

**Cost.** That 504 is final for its key. A first attempt can get it too, if a move overlaps it and one of its calls is repeated.

**Remaining.** The retry is still the first attempt on the shard that it had missed. A tenant that has moved there from a shard with the change gets it a second time, with a 504.

**Test.** `retry_of_a_change_for_all_tenants_after_a_move_undoes_no_later_change`. It was not run without the fix. The finder's script fails on 0.4.0, and passes now.
