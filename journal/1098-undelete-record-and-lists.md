# 1098: `restore-items` could not use its own record or list

**Found by** the independent test of the fixes of edits.

**The record**, a regression of [1002](1002-undelete-after-a-later-deletion.md). After a run into another collection, `FILE.undeleted` made the
command skip every item. Another tenant's line, or a truncated one, made it fail. Each line now has a collection UUID, a tenant
and one page's ids. A truncated line is skipped, since no insertion followed it. Each append starts a new line.
Test: `undelete_record_covers_only_complete_lines_of_its_collection_and_tenant`.

**The list**, the rest of [1005](1005-stored-reserved-payload-key.md). A line whose payload had `serde_json`'s reserved key could
not be parsed, also by `import --backfill`. After a failure, the parser now reads the payload separately. An ordinary import
still refuses the key. Test: `payload_with_the_reserved_key_round_trips`.
