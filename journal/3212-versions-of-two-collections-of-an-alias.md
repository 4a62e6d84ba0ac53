# 3212: A backfill through an alias attached the former collection's embeddings

**Found by** an independent test of the clients.

**Symptom.** A job listed missing vectors through an alias, the alias was switched, and the backfill attached the old texts' vectors to the new texts.

**Cause.** Versions are log indexes from 0, so two collections that one loader has filled often agree. Only a cluster that had deleted a collection gave new ones an offset.

**Fix.** Every collection but the cluster's first gets the Unix time in microseconds as its offset.

**Rejected.** Refusing writes with versions through an alias breaks jobs that work today.

**Cost.** The write responses of those collections have `item_versions`.

**Remaining.** Two collections that both precede this release keep their overlapping versions.

**Test.** `version_from_the_former_collection_does_not_match_an_item_of_the_new_one`. It was not run without the fix. A second tester's script of the same bug fails on 0.4.0, and passes now.
