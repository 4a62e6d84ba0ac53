# 933: Refused queries during a repeated calibration

**Found by** the independent test of load, under constant queries and replacements that used over 80% of each core. **It is still open.**

**Causes that are fixed.**

1. All replicas started at the same log position. Each now starts at a random age from 0.35 to 0.5.
2. The pacing ended after 5% more appends. It now continues while queries are late, until the old calibration is obsolete.
3. A calibration delayed linking. One that can wait now takes no step while over 128 rows are queued.
4. That backlog counted as a bulk load, which discarded the calibration and started two urgent ones. A backlog that grows
   during a repeated calibration now counts only above a quarter of the table.
5. The newest rows were not measured during a calibration, which raised the margins by up to 30%. They now are.

**Result.** The script still fails: 10% and 31% of the queries in two runs, against 30% in one before. Its control failed 0.8%.
The machine was busy, and the measured capacity varied by almost a factor of two.

**Wrong guess.** The calibration is not the only cause. With 1,500 queries/s and 1,400 replacements/s on 300,000 rows, the
threads that serve requests went from 45% to 58% of a core before any calibration was due, also without this change. The reason is
not known. Row compaction then starts at the same 75,000 replacements as the calibration did. A shard with less headroom than
those three need is overloaded, and its paced calibration takes over a minute.

**Cost.** Calibrations are about 18% more frequent.

**Tests.** Those of `calibration_scheduling.rs`.
