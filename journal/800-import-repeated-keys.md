# 800: Import stored repeated JSON keys

**Found by.** The independent test of the clients.

**Symptom.** A delete of `status=draft` removed an imported item that clients parse as `status=published`.

**Cause.** Only HTTP and unrouted gRPC writes checked the keys. The Rust client routes its writes.

**Fix.** `Client::write` checks them, and so does the import's first pass. `restore-items` copies stored payloads, and
the HTTP routes check on a blocking thread, so both turn the client's check off. A check on the shard would also refuse
those copies.

**Cost and limits.** The Rust client parses each payload once more. An export of such a stored payload must be corrected
before its import.

**Tests.** `payload_with_a_repeated_or_reserved_key_is_not_sent`, `test_bad_line_is_named_and_nothing_is_stored`.
