# 090: A call runs on one thread

## Problem

One task decoded and encoded all calls of a stream, and workers ran the searches (058, 059). The profile
at saturation was flat, with the index at about 40 to 50%. Each call's request, future, channel and
response were allocated on one core and read or freed on another.

## Options

| Option | Defect |
|---|---|
| One runtime and one connection per core | Divides each client's batches by the number of cores, and every write and ReadIndex crosses runtimes. |
| The stream's task runs the searches | One client could use one core. With many streams the backlog forms in tokio's queue, ahead of Raft, where nothing measures it. |
| A fair queue of undecoded calls | Needs the tenant, so each call is parsed twice. |
| **One queue of undecoded calls for all streams** | It is not fair, so it must stay short. |

Only the last was built. A worker decodes, checks the gate, searches and encodes. Only bytes pass between
cores. A call that has to wait gets a task. A query that is older than 10 ms, or whose class costs more
than 400 µs, goes to the fair lanes of 059 as before. That takes a worker little time, so the shared
queue stays near 10 ms and overload is refused per tenant. The fairness and overload tests pass
unchanged.

The stream no longer has a task of its own. Its calls are received by the poll for its replies, so a
client that does not read is not served further. On an idle node that poll also runs a lone call.

## Result

`raftvec-bench search --rows 100000 --tenants 188 --concurrency 768 --phase-s 3`, three four-core nodes
and the generator of 091 on 16 otherwise idle cores of an AMD EPYC virtual machine, without LTO; three
alternating runs. The second row includes the batching of 089, which was not separated.

| Server | CPU per query, µs | TCP segments per query |
|---|---|---|
| Before | 39.6, 41.5, 46.0 | 0.34–0.42 |
| After | 35.7, 37.9, 32.9 | 0.15 |

What remains, by a profile of two-core nodes: index 52%, allocator 10%, kernel 6%, protobuf and
validation 6%, store 6%, tokio 4%. Nothing else exceeds 3%.

## Missed: the lone query

We expected a lone query to wake no second thread. At 1,500 queries/s it cost 338 µs before and 356 µs
after, in one run each. `strace` shows one remaining futex wake before the reply is written. It probably
comes from the HTTP/2 library waking its own task, and tonic's server has no option for another
executor. The kernel takes 30%, and the rest is spread evenly, which suggests cold caches.
