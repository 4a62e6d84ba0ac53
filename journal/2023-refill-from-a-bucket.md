# 2023: An empty replica fetches from the bucket

## Problem

Only two replicas can refill an empty one, and they carry 1.5 times their queries meanwhile. A continuous backup has nearly all the same row files,
since segments are identical on all replicas.

## Options

| Design | Verdict |
|---|---|
| The bucket as one more donor of blocks | Not built. It would use all sources at once, but S3 needs requests of several MiB, and a donor is also a peer with an offer, a lease and a ping. |
| A step before the ordinary download | Chosen. Whatever that step leaves is fetched as before, so it cannot affect the result. |

The step takes a peer's manifest, and holds no lease: the download afterwards asks for new offers, and keeps the files that they share. The bucket answers
no ping, so the requests use the window of a donor, whose packets share the link into the node. `--max-transfer-mbit-s` therefore applies too.

The step ends at the first error, or after 5 s at under 20 MB/s, and a resumed download skips it. So an absent bucket costs 5 s. A damaged object costs only
its own bytes.

## What stands in the way

No speed was measured: SeaweedFS on the same loaded cores says nothing about S3. The test shows only that the peers send less than the rows' size.
The sources take turns, so a bucket that is slower than the peers but above 20 MB/s lengthens the recovery, and a node's four transfers bound it at
about 360 MB/s on S3. The step also precedes the node's queue of downloads, so it ignores their order. Making the bucket a donor would remove all three limits.
