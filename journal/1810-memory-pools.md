# Memory pools, pipelined calls and waiting writes

## Pipelined calls

A full node with 512 MiB refused 10,503 of the 15,000 gets that one client sent in five bursts ([1176](1176-pipelined-reads-on-a-full-node.md)).
The node read calls faster than it answered them, and each counted 12 KiB from its arrival.

| Option | Why not, or why |
|---|---|
| A lower `SETTINGS_MAX_CONCURRENT_STREAMS`, from the memory limit | The client would queue the calls. But open `DataStream`s count too: beyond the limit, a new one would wait forever instead of getting `OVERLOADED`. It also bounds only one connection. |
| Calls wait for the backlog | A waiting call holds an uncharged stream and future. Thousands of those on many connections aborted nodes before ([1470](1470-unsent-errors-and-cgroups.md)). |
| Stop reading whenever the backlog is exhausted | Unread responses need the client's window updates, so both sides could wait for each other. |
| **Stop reading while over ten calls run and little backlog memory is spare** | A call whose body has arrived ends without further input, and frees its memory. |

Only the last was built. One poll also reads at most a 1,024th of the spare memory, and at least 1 KiB, so that it cannot overshoot.
The same script then had **no refusal**, in one run of each build on a loaded 32-core virtual machine. The two parts were not tried separately.

A pause also delays pings and cancellations, so it ends after 1 s without spare memory, and calls are then refused as before. A ping still
waits behind a long pipeline of slow calls. HTTP/2 on the HTTP port is unchanged: it has at most 200 streams for each connection.

## Waiting writes and delayed refusals

A write can wait 16 s for its [pacer](1640-write-admission.md). Such writes could take all 8,192 request slots of a port, also in a proxy, and the whole
share of small requests. A request now has a class. Writes have their own slots, and are admitted only while half of that share is free.
The cost: reads that hold over half of the share now refuse small writes.

| Rejected | Why |
|---|---|
| A bound in the pacer | It does not reach a proxy or a forwarding node. |
| Small writes overflow into the memory of large requests | A burst could then push the usage past the growth limit. |

The [delay of a 429](1643-floods-and-retries.md) needed no change. It follows admission, so it holds no slot and no request body. On HTTP/2 the response keeps its
12 KiB of the connection's backlog, and an HTTP/1 connection has one response. A unit test now checks the former. The table of recent refusals is
bounded only by the rate of refusals, at about 40 bytes each for up to 5 s.

## Pools

The budget is now three pools, for requests, data and connections, on one lock-free counter type. The total of 1 GiB for large bodies limits
waiting and not memory, so it moved to the port. That merged two counters, and removed their lock, `reserve_elements` and `extend_request`. The port's
semaphore, whose release took a lock, is a counter too.

**The plan was one counter for each pool, and one permit for all of a request's memory. That was not reached:** seven of eight counters remain, and the code is no shorter.

| Counters | Why they stay separate |
|---|---|
| Small requests, small responses | With thresholds on one counter, unread responses must leave room for deletes, and waiting writes for responses. No order satisfies both. |
| Growth, restores | A peer's report of its available memory already excludes its restores. |
| Streams, backlogs | Idle streams would leave every connection only its guaranteed backlog. |

The permit covers a request's slot and body. Its elements, copies and response are reserved where their sizes become known, in five crates.

## Headers before bodies

The test of pipelined reads then failed 8 of 18 runs with an optimized node. I suspected a timeout of the pause, or a shrinking capacity. A trace showed no running call
while the backlog grew to 10 MB: the client had sent about 900 HEADERS frames before any DATA frame, and each was charged for its response. No pause can help then,
since the bodies are behind further headers. A call is now charged once its body has arrived. Until then the port's request slots and the eviction of journal 1860 bound it.
