# 3211: During an alias's switch, a session missed its own writes

**Found by** an independent test of the clients.

**Symptom.** A session wrote to the new collection through one router, and read the former one through another. It saw an item that it had deleted.

**Cause.** A token of another collection only made the read linearizable, in whichever collection the router had cached. The fences of [3205](3205-shards-refuse-an-outdated-alias.md) follow the
catalog's change, so they leave this interval open.

**Fix.** A read through an alias, with a token of another collection, first fetches the aliases from the catalog.

**Rejected.** Using the new collection only after the former one is fenced: no alias could leave a broken collection. A topology version in the token changes its format for all sessions.

**Cost.** A session that alternates between collections pays a round trip to the catalog for each first read through an alias.

**Test.** `session_that_has_used_the_new_collection_does_not_read_the_former_one`. It was not run without the fix. The finder's script fails on 0.4.0, and passes now.
