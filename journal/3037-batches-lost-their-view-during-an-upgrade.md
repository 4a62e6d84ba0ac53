# 3037: Query batches got 429 during a rolling upgrade

An independent test of the read fixes sent batches of 1,000 searches to a cluster with nodes of both releases. 2 of 48 failed with "lost its view".

**Cause.** A new node pinned the view, and a later read's hedge went to a node of 0.4.0, which ignores the pin and answers without a position. The router took that for a lost view, and started the batch again, up to five times.

**Fix.** Below cluster version 5, such an answer counts. One state for all reads is promised only once every node is upgraded.

**Test.** `later_answer_without_a_view_counts_only_during_an_upgrade`.
