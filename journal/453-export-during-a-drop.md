# 453: An export succeeded across a drop or a recreation

**Found by** reading the code, and then shown by the tests below.

**Symptom.** `export --generation` wrote items without vectors after a drop, and an export continued in a new
collection of the same name. Both reported success.

**Cause.** Each page resolves the names again.

**Fix.** The export describes the collection again after its last page, and fails unless the UUID and the exported
generations remain.

**Cost.** One more read. Such an export must be repeated.

**Test.** `export_fails_if_its_generation_is_dropped`, `export_fails_if_its_collection_is_recreated`.
