# 761: Item ids in recorded refusals

Found by the independent test of storage.

## Symptom

The status was `Purge: complete` while a state file held an item id of the deleted tenant.

## Cause

The deduplication table records the message of a refusal, which may name an item. The record expires later than the purge ends.

## Fix

From cluster version 3, the entry that starts a sweep replaces those messages, and keeps all other fields. Dropping the records would let a delayed attempt apply. Never recording the id would take it from every retry, although few follow a purge.

Cost: one pass over the table for each sweep. A record does not store its tenant, so other tenants' retries lose the message too.

## Tests

`purge_removes_the_id_from_a_recorded_refusal_and_keeps_its_code`
