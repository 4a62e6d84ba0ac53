# 3407: About 50 continuous backups aborted each small catalog leader

**Found by** an independent test of memory limits.

**How it showed.** Nodes of 512 MiB, and 64 empty collections. The catalog leader aborted after 48 to 54 `continuous-backup start` commands, and so did each next leader.

**Cause.** Each policy had two threads with their own runtimes, two HTTP clients with their own root certificates, and a cluster client: about 3.2 MiB of
usage and 4 MiB of stacks, without a reservation.

**Fix.** All policies share two threads and one cluster client, and all buckets of a thread share one HTTP client. Each point and each removal reserves 256 KiB. The
expiry's tables of files reserve their memory before they grow, and a refusal becomes the policy's `expiry_error`.

A fixed limit on the points in progress was rejected: a few first uploads, which take hours, would leave all other collections without points.

**Cost.** One policy's decoding of a record can delay another's round trips, and so its pause of writes, which a node still ends after 1 s.

**What remains.** The expiry's index still has an entry for each retained file.

**Test.** `largest_number_of_policies_shares_two_threads_on_a_small_node`. It fails on the binary of 0.4.0.
