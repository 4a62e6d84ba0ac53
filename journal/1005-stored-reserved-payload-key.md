# 1005: A stored payload with serde_json's reserved key failed HTTP reads

**Found by** the independent test of the clients. It is the rest of [810](810-reserved-payload-key.md).

**Symptom.** Each HTTP read of the item got 504. Exports and the selection of keys parsed payloads in the same way.

**Cause.** They parsed the stored text as a `RawValue`, which refuses the key.

**Fix.** `StoredPayload` serializes the text without parsing it, by the struct name that `RawValue` uses. That name is private to
`serde_json`, so a test covers it. `RawValue::from_string_unchecked` was rejected: it panics on the key in debug builds. The selection
of keys splits the text with the filters' scanner.

**Limits.** Such a payload can be overwritten, but other edits get 400, and an import refuses it.

**Tests.** `stored_payload_with_the_reserved_key_is_returned_and_selected`, `payload_with_the_reserved_key_keeps_its_text`.
