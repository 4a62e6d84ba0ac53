# 725: An export succeeded across a drop on some shards

**Found by** trying a lead of journal 453.

**Symptom.** If a drop had reached only some shards when the export ended, their items were written without vectors,
and the export succeeded.

**Cause.** A merged description lists a generation while any shard has it.

**Fix.** The router also lists the generations that some shards lack. An export fails if one of its generations has joined
that list. One that was partial from the start can still be exported. The last description is now linearizable.

**Cost.** Such an export must be repeated.

**Test.** `export_fails_if_its_generation_is_dropped_on_some_shards`.
