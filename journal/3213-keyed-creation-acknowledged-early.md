# 3213: A keyed creation was acknowledged before its collection was active

**Found by** the audit of concurrent writers, once.

**Symptom.** A keyed `PUT` of a collection got 200, and two upserts then got 404.

**Cause,** from the catalog's log and by reading. An earlier attempt committed after the retry had read the state. The retry's command was a duplicate, but the leader
waited for the UUID that it had drawn for it. The record named another, which the leader took for a collection that had been deleted since, and so it answered at once.

**Fix.** After the commit, the leader waits for the UUID in the request's record.

**Test.** None. The race was not reproduced: it needs an entry that commits between the leader's linearizable read and its next proposal.
