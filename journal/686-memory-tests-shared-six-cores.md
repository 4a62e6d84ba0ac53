# 686: All memory tests shared six cores

**Found by** CI on a loaded machine. `edit_that_exceeds_the_memory_or_its_limit_is_refused_before_it_uses_any` got an
unknown outcome instead of a refusal, during a change of leader. Twelve copies at once failed eleven times.

**Cause.** Each test with a memory limit pins its nodes to two cores, and all of them took the first six, at the same time.

**Fix.** The tests take the machine's cores in turn. Their limits, workloads and assertions are unchanged. That was not
enough; journal 687 has the cause in the client.

In the same run, the upsert of 30 MB that prepares the tests of failing reads exceeded the default timeout of 10 s. It now
has two minutes. The reads that those tests check keep their timeouts.
