# 3414: Commands reported an alias as a missing collection

**Found by** an independent test of a user's workflows.

**How it showed.** `import`, `restore-items`, `backup`, `continuous-backup start` and `quarantine list` said that the collection does not exist, and `reshard status` that it was deleted.

**Cause.** Three lookups searched only the collections' own names.

**Fix.** They share `Topology::resolve_collection`. A command resolves the alias once, so a switch cannot split its work between two collections, and a continuous backup
stays with the collection that it started with. `restore-items` compares the resolved names before it refuses equal ones.

**Test.** `commands_accept_an_alias`. It fails on the binary of 0.4.0.
