# 016: Model, crash and fuzz tests of the store

## Problem

Transfers, repair and the divergence check all assume that replicas hold byte-identical rows,
whatever their batching and restarts. Example-based tests cover few of those interleavings.

## Tests

They are in `crates/raftvec-store/tests/store`. Most use segments of 256 bytes to 32 KiB, so that
sealing and compaction happen every few entries.

| Test | What it does | Default size |
|---|---|---|
| `model` | Checks random writes, retries, generation changes and every read against maps and brute force. A second replica applies the log in other batches, writes snapshots after later entries, restores at random points, and must end with identical files. | 40 seeds of 400 entries (`RAFTVEC_MODEL_SEEDS`) |
| `crashes` | Halts at each file system operation of five snapshots with compaction between them, in three crash modes, and again during the recovery. Also fails each sync, and fills the disk. | 402 operations, so 1,206 cases |
| `fuzz` | Alters log entries, and segment, state and index files. The files get valid checksums, so they reach the parsers. | 3,000 files and 12,060 entries (`RAFTVEC_FUZZ_CASES`) |
| `concurrency` | Three readers and a snapshot thread must see each replaced item once, at the version that their token implies. | 900 rounds of four kinds of read |
| `search`, `compaction`, `tenants` | Recall after deletes, churn, duplicates and outliers; size after 20 overwrites; 9,000 tenants against one. | Up to 198,000 8-d items |

After the fixes below, 2,000 model seeds, 100,000 altered files and 402,000 altered entries passed.

| Deliberate bug | Caught by |
|---|---|
| `SkipDeduplication` | The model: a retry returns another result |
| `AcceptStaleBackfill` | The model: too many vectors are attached |
| `LoadOtherGenerationIndex` | Recall after a restore |
| `WrongIndexPosition` | Recall after restoring a snapshot that has unlinked rows |

## Bugs found

1. **Queries missed acknowledged items** (model, seed 284: 9 hits instead of 37). Deleting a tenant
   gives it a new id and removes the old id from the indexes once older views are gone. If the tenant
   was already empty, the write affected no item, so its record was not stored and kept the old id.
   Upserts later in the same batch used that id, and the deferred removal took them out of the index.
   Rows and digests were right, and a replica that applied one entry at a time was unaffected. Deleting
   an empty tenant now does nothing. The default 40 seeds had passed, so the workload now empties one
   tenant often, and the sequence has its own test.
2. **A failed snapshot kept the disk full** (full-disk test). Each segment cached the handle of its
   file so that it is written only once, and a handle pins its file. The files of a snapshot that ran
   out of space were therefore never collected. Segments now cache only the file's name.
3. **A malformed length in the state file caused a panic** (fuzzing, case 8,622). The deserializer
   of `imbl` allocates for the stored length before reading an element. Its maps and sets are now
   deserialized through the standard collections.

One failure was the model's own: it kept the vectors of a dropped generation.

## Not covered

The model's tenants are too small for a graph, and it declares no tenant and expires no client;
example-based tests cover those. No test corrupts a row in memory. The unsafe append-only column has
not been run under Miri or a thread sanitizer.
