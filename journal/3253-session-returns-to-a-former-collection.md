# 3253: A session can return to an alias's former collection (open)

**Found by** an independent test of the fix in [3211](3211-session-read-the-former-collection.md). 0.4.0 fails too.

**Symptom.** During a switch, a session writes through the alias, reads the former collection by its own name, and then reads the alias through a router that has not seen the switch.
It misses its own write. The interval ends with the former collection's fence, after about 0.5 s.

**Cause.** The second request makes the former collection's token the current one, and the router fetches the aliases only for a current token of another collection.

**Not fixed.** The options were compared by reasoning, and none was built.

| Option | Cost |
|---|---|
| Fetch the aliases for a retained token too | A token is retained for good. Every later read of an alias by a session that has used two collections would need a round trip to the catalog, and fail without it. |
| Mark a token that a collection's own name has made current, until a read through an alias has fetched the aliases | A new field in the token. This is the fix to try. |

**Test.** The expected failure `tests/known_issues/session_returns_to_former_collection.py`.
