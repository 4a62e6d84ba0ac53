# 1176: A full node refuses pipelined small reads

**Found by** the independent test of the memory fixes; a regression from journal 1171.

**Symptom.** A full node with 512 MiB refused 70 to 80% of one client's 3,000 concurrent gets, although the client read every response.
Before that fix it answered all of them, and reached 489 MiB.

**Cause.** Each call is charged 12 KiB from its arrival, against a share of the limit that holds about 680 calls.

**Fixed later,** in journal 1810. At the time: No fix was tried. The charge stays, because the refusal is retryable and the bug that it prevents aborts the node.
