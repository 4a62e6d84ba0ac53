# 1380: Strict payload keys on Qdrant's routes

**Problem.** `owner.name` and `owner[].name` were one key. A delete by either removed the items with an
object and those with an array of objects, where Qdrant removes one kind, and an ACL filter matched more.

**Qdrant's rules**, from `json_path/mod.rs`, `condition_checker.rs` and `PayloadSelector::process` of 1.21.0:

- A name selects only in an object, and `[]` only in an array.
- A condition flattens one array at the end of the path. An array within it matches only `except`.
- `include` keeps a value whose path is a prefix of a pattern or the reverse. So `a.b` on an array leaves
  `"a": []`, and on a scalar leaves the scalar. `exclude` removes the values below a pattern.
- The keys of payload edits followed these rules already.

Property tests compare conditions and selections with these rules, restated on parsed JSON.

**How a filter says so.**

| Option | Result |
|---|---|
| New conditions, or a wrapper condition | 0.3.0 refuses them, so each router must know the cluster version, and a stale one changes a filter's meaning. A wrapper costs a level of the nesting limit. |
| Refuse keyed filters until version 4 | An outage for most applications during each upgrade |
| **A flag that a shard honors once its log has format version 4** | 0.3.0 ignores the flag, and so does 0.4.0 until no 0.3.0 replica remains. Replicas at one log position agree, and old entries replay as before. |

During an upgrade, a new router also applies a strict selector to what the shard returns. The response then
has only the fields that both meanings select.

**Indexes.** A strict path is another `PayloadPath`, so it has another index, and an index cannot change
matches. The first draft left declarations alone: an HTTP client's declared index would then have been built and
never used. Storing the form in the declaration would make shards' schemas differ across the version change, and a
restore drops an index on which shards differ. The form is therefore only a hint in the declaring entry, kept
in memory and corrected by reads. Both forms of a declared key are exempt from the limit on automatic
indexes, and the unused one is dropped after an hour. One index for both forms would need each row's shape, which
is a new file format.

**Groups.** A later round's condition can now match a hit that joins no group: before version 4, or with
another spelling of a UUID. Such a hit is excluded by id, or else the rounds would repeat until the timeout.

No stored state is added, so moves, backups, purges and lost disks are unaffected. Saved indexes of strict
paths have the suffix `[strict]`, and exist only from format version 4.
