# 810: A payload with serde_json's reserved key failed HTTP reads

**Found by.** The independent test of the clients.

**Symptom.** Each read that included the item got 504.

**Cause.** `serde_json` refuses a `RawValue` with an object whose first key is `$serde_json::private::RawValue`. The
validation of payloads does not use `RawValue`.

**Fix.** New payloads may not have the key at any position, since an edit sorts keys.

**Failed attempt.** Escaping the `$` of a stored payload before parsing it: `serde_json` decodes escapes in that
comparison. A payload from an earlier release, or from a hand-routed gRPC write, therefore still fails HTTP reads until
it is replaced. Returning it needs a writer that does not use `RawValue`.

**Tests.** `payload_with_a_repeated_or_reserved_key_is_not_sent`.
