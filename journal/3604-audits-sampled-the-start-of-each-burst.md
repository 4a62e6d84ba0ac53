# 3604: Audits sampled only the start of each burst

**Found by** an independent test of the index, on 0.4.0. Periodic batches of 20 ordinary queries and then 20 hard ones kept a recall of 0.92. Shuffled, they had 1.0.

**Cause.** A search was audited whenever the token bucket was not negative, and each pause refilled it.

**Fix.** A search is audited with the probability exp(balance / 50 ms). A pause earns at most 10 ms or one scan, so the probability varies little within a cycle, and the debt settles where audits use their share.
Slow routine audits are random too, instead of every 200th query, which a periodic workload could match.

A probability from the mean rate over a time window lost: after a pause longer than the window, it again favors the first queries.

**Cost.** The long-run shares are unchanged. When load starts, audits may run up a debt of up to 0.5 s for each of the two buckets, instead of one scan. Long scans run in the background.

## Two tests that the change moved

- `recall_holds_for_a_class_that_needs_nearly_twice_its_margin` fell to 0.9497. My explanation is that a lucky series of audits both lowers the margin and makes audits rare.
  The margin's gain is now halved above a factor of 1.4, and eight seeds have 0.956 to 0.958 for that case, and at least 0.954 for six others.
- `rare_subjects_are_found_as_5_percent_of_the_queries` was an expected failure with 0.944, and now has 0.983. That is mostly the initial debt:
  ten times as many queries had about 0.96, with parts of 0.948. Minorities remain a known issue.

**Test.** `both_halves_of_periodic_bursts_are_audited_equally_and_within_the_budget`. I did not run it on the old bucket, which by its rule audits nothing in the second half of those bursts.
