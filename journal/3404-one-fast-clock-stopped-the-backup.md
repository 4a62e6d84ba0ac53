# 3404: One fast clock stopped a continuous backup, and hid that

**Found by** an independent test of backups, and by a code review.

**How it showed.** The catalog leader's clock was 10 minutes ahead for 3 s. No point followed in the 75 s observed, and `raftvec_backup_age_seconds` was 0. By
reading, such a clock also expired points early, and made the status report data as purged that a point still held.

**Cause.** The leader's wall clock alone named points, expired them and computed their age. An id must follow the newest one, so one from the future blocks all others.

| Option | Verdict |
|---|---|
| Refuse a point whose time is ahead of the bucket's clock | A store with a wrong clock would then stop backups that work today. |
| Use the bucket's clock | It has whole seconds, and is one clock too. |
| Use the leader's clock while it is within 2 s of the median of several, and otherwise the median | Chosen. No single clock misdates or blocks a point. |

The clocks are the leader's, those of the catalog's other voters (asked every 10 s), and the bucket's, from the `Date` of its responses. With fewer than three, the
leader's clock at its start plus its uptime is another. The expiry also never runs ahead of the bucket's clock, since a late removal loses nothing.

The monotonic clock extrapolates the samples, but it stops while a machine is suspended, and the samples would then outvote a correct wall clock. So a
sample is void once the two local clocks have diverged, and is taken again. A response that took over 1 s gives no sample.

The age is now at least the monotonic time since the job's last point. A point from the future, as 0.4.0 could leave, still blocks later ones, but the
alert fires, and the refusal precedes the capture instead of following the upload.

**What remains.** A single node that starts with a wrong clock misdates its points. `raftvec backup` uses the clock of its own machine.

**Tests.** `fast_clock_of_the_catalog_leader_neither_misdates_nor_expires_a_point`, `one_wrong_clock_does_not_change_the_time`, `samples_from_before_a_suspension_do_not_outvote_the_local_clock` and
`age_grows_while_a_point_from_the_future_blocks_the_backup`. The tests with real nodes fail on the binary of 0.4.0.
