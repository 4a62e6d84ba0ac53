# 1095: A payload edit aborted every replica, again at every start

**Found by** the independent test of the fixes of edits. It is the rest of [1005](1005-stored-reserved-payload-key.md).

**Symptom.** An edit whose `key` was `serde_json`'s reserved key raced with the upsert of its only match. All replicas
aborted, and again when they replayed the log. Without the race the edit got 504.

**Cause.** The editor expected that serialization cannot fail, but `to_raw_value` refuses an object that starts with that key.
The plan had no match, so the editor first ran in apply. The check of `key` did not run for HTTP requests.

**Fix.** The editor returns `INVALID_ARGUMENT`, so existing logs replay. No replica has applied such an entry, so this needs no
cluster version. The HTTP routes check `key`. That check alone would not suffice: an edit sorts the keys of a stored object.
No other `expect` or `unwrap` in the store or the API crate depends on a request's content.

**Limit.** A replica of 0.2.0 still aborts on such an entry, until it is upgraded.

**Tests.** `result_that_starts_an_object_with_the_reserved_key_is_refused`, `edit_at_the_reserved_key_is_refused_without_a_matching_item`.
