# 063: Conditional writes and payload edits

## Problem

Qdrant's clients edit payloads, upsert under a condition and attach vectors under a filter. A read
followed by a write in the HTTP layer could overwrite a concurrent change or bring a deleted item
back, so each of them has to be one log entry that evaluates its own condition.

## Decisions

- **New operations, not new fields.** A replica that ignored an unknown `condition` field would apply
  the write unconditionally. One that meets an unknown operation refuses it. The plain upsert's replay
  path also stays as it was.
- **Conditions see the state before the write.** Otherwise a batch that repeats an id would depend on
  its own order. Skipped items are validated too, so all shards of a batch reach the same verdict.
- **A payload edit gives a new version; a vector update does not.** A backfill embeds the payload, so
  it must skip an item whose payload changed after it was listed. A new vector of another generation
  does not invalidate it.
- **Edits parse only the objects on their paths.** A round trip through `serde_json::Value` would turn
  an untouched 24-digit integer into a float. The fields of an edited object come out sorted.
- **An edit by filter is limited** to 100,000 items and 512 MiB on each shard. Its entry is a few bytes,
  so nothing else bounds what it appends. All new payloads are computed and checked before the first
  change. Splitting a large edit over several entries would end its atomicity.

## An edit copies the vectors

A vector row names its item row and never changes. An edit therefore appends the item and its vectors
again, and they are linked again. An indirection from vectors to items would avoid that, but the
payload indexes of journal 064 rely on a slot's payload never changing. It was not built. An edit of
1,000 items takes about 10 ms (journal 066), and waits for the link backlog as an upsert does. The
first version forgot that throttle.

## Tests

The store's model test draws all new operations, with payloads of mixed types. Its only mismatch was
in the model, which kept a field that a `null` removes. With the new random log, the crash test's
check for a compaction (more items and fewer bytes in one entry) no longer held. It now detects one
exactly: fewer bytes without a dropped generation.
