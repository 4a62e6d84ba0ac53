# 1850: A backfill may name the fields that it embedded

A backfill attached a vector only at the version that the job had read, and every payload edit changes the version. With five of 2,000 items
getting a `view_count` edit every 200 ms and a job that embeds for 0.5 s, those five were still missing after 30 rounds, so the generation could
never be activated. The default must stay: the server does not know which fields a model read.

## Options

| Option | Verdict |
|---|---|
| A second version per item that only "content" edits change | Needs a declaration of content fields per generation, a larger item record, and a rule for items written before the declaration. |
| A filter as the condition, as a vector update has | A filter cannot test equality: `match` accepts any element of an array, and takes no floats or objects. |
| Field names and a hash of their values | Every client language would have to reproduce one canonical JSON form. |
| **Field names with their values** | Chosen. It stores nothing, and a client copies what it read. The request grows by the embedded text, which is usually smaller than the vector. |

`BackfillVector.embedded_fields` is a JSON object. An entry applies if the version is equal, as before, **or** if all named fields have their
values. Keeping the version as the first test means that a client whose JSON library rewrites numbers is no worse off than before, and that
payloads are parsed only for items that did change.

- An entry that is accepted by its fields never replaces a vector. Otherwise a slow job could undo a newer upsert whose content is outside the payload.
- `{}` is refused, since it would match every payload.
- Values are equal if their texts are, or if they parse equal. Integers beyond 64 bits parse as rounded floats, so they need equal texts.
- The request's size does not bound the stored payloads: 100,000 entries could name one item of 1 MiB. An entry therefore compares at most 8 MiB and
  skips the rest. Skipping is the ordinary result of a backfill, and the next round starts with those items.
- Names are top-level keys. Paths would need rules for arrays, and a nested object can be sent whole.

## Events

The feature stores nothing. The field is read once, when its entry applies.

| Event | Behavior | Test |
|---|---|---|
| Payload edit, upsert, delete | Attaches exactly if the item is live with the named values. | `backfill_attaches_exactly_where_its_embedded_fields_are_unchanged`, `embedded_fields_do_not_replace_a_newer_vector` |
| Tenant's deletion; generation's drop | Skipped; refused. | `backfill_after_a_deletion_of_its_tenant_or_generation_attaches_nothing` |
| Keyed retry | The first result. | `retry_after_a_change_of_an_embedded_field_has_the_first_result` |
| Rolling upgrade | Refused below version 4 by the router and the leader. An entry of version 3 ignores the field, as release 0.3.0 does. A proxy of 0.3.0 drops it, which leaves the stricter check. | `entry_of_version_3_ignores_embedded_fields` |
| Move, split, API key, proxy | The field travels inside its entry. | `backfill_with_embedded_fields_ignores_edits_of_other_fields` (two shards), and a run on real processes |
| Backup, restore, empty or old disk, purge | No state. The embedded text is in the log until a purge trims that, like an upsert's. | The fault workload, in which every other id names its field |
| Full disk, memory limit | As any backfill: the reservation follows the request's size. | No test of its own |

The checker's model has the same rule, and catches the mutation `AcceptChangedEmbeddedFields`.

The job above now finishes in 2 rounds if it names `text`, and still starves if it does not.

Not done: `raftvec import --backfill` has no option for it.
