# 612: A repeated JSON key widened a delete

Found by the independent test of the connectors.

## Symptom

Of two `must` clauses only the last applied. A payload with a repeated key matched a value that no read returned.

## Cause

serde_json keeps the last value, and the payload scanner visits each.

## Fix

HTTP and unrouted gRPC writes refuse such filters and payloads. The common validation does not, because moves and restores must copy the items that are already stored. The Rust client sends routed writes, and is not checked. The first version missed conditional upserts in gRPC, which the independent test of the fix found. Cost: each new payload is parsed once more.

## Tests

`repeated_json_key_is_refused_and_changes_nothing`
