# 1244: The upgrade test required one node to answer during an election

**Found by** a run of the test suite at a load average of about 300: `rolling_upgrade_can_skip_a_release` failed with "no majority confirmed a
read index", while its shards elected leaders repeatedly.

**Cause.** The test reads each node's own replicas through a session with a read node. Such a session returns a refusal instead of retrying it,
and a replica may refuse during an election. The error did not name its call: the other reads retry for longer than any election in the logs took.

**Fix.** The test repeats those checks after `UNAVAILABLE`, until its usual timeout. A wrong answer, a low recall or any other error still fails at once.
The independent review found the first version weaker, since it accepted any refusal. Now a refusal fails the test unless a node logs a change of leader meanwhile.
