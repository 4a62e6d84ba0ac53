# 070: The dashboard

## Problem

`cluster status` prints a row for each replica. With 144 nodes that hides what an operator needs
during a rack loss: which shards are at risk, and how long the recovery will take.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Front end | a framework and a bundler; plain modules | Plain modules, so that `cargo install` needs no Node.js. |
| Latency and recall | the browser reads each node's `/metrics`; the cluster status carries them | The status. The browser would need to reach and trust 144 origins, and the request histogram has no shard label. |
| Percentiles | each node keeps a time window; nodes send cumulative bucket counts | Counts. Percentiles cannot be merged, and counts can, by shard, rack or cluster. The page subtracts an earlier poll. |
| The API key | a cookie; the URL; a header from session storage | The header. It stays out of logs and history, and other sites cannot make the browser send it. |
| Users' text | escaping; never parsing HTML | Only text nodes are created, and the content security policy requires Trusted Types, so a later `innerHTML` throws. |
| Coverage | in the status; its own request | Its own. It needs a majority of every shard, and the rest of the page matters most when that is missing. |

## With 144 nodes

144 processes in 9 racks with 48 shards ran on 8 shared cores, at a load average of 28 to 82. With
the allocator's huge pages off they used 2.4 GB. They were ready in 10 s and had the same catalog
leader in both screenshots. The status was 102 kB and took 108, 133 and 240 ms.

One rack was then wiped, and 12 of its 16 nodes restarted. The page showed all 12 transfers, the 4
nodes that were down and the 16 degraded shards. The summary and all racks fit on the first screen.

It also showed something new: the 48 leaders were in 3 of the 9 racks, 16 in each. Placement
balances leaders over nodes, not racks. That is unchanged.
