# 1901: Beams are truncated, and audits verify that

**Problem.** On 144 machines, a request to a table of 3.1 M rows cost 2.5 ms against a budget of 0.6, and 22% of the searches scanned. The index had never been
measured at that size.

Times are µs of thread CPU from the recall suite's `shard` with seed 1, on four cores of a 32-core virtual machine at a load of 45 to 70. Equal runs differ by up to
a factor of two, so trust the widths and shares. Queries are unfiltered, for one of 16 shards with k = 10, and repeated until most classes were verified.

## Where the time went

I logged 3,000 queries at 3 M rows. The median took 430 and the mean 2,350.

| Distance ratio | Queries | Calibrated margin | Mean width | Gave up and scanned | Part of the mean | Misses |
|---|---|---|---|---|---|---|
| Under 1.35 | 45% | 0.5 | 110 | 0% | 310 | 1% |
| 1.35 to 1.65 | 40% | 0.55 to 0.6 | 320 | 2% | 750 | 2.8% |
| 1.65 to 1.85 | 10% | 0.9 to 1.5 | 2,100 | 12% | 490 | 0.8% |
| Over 1.85 | 5% | 2.0 to 3.4 | 14,900 | 93% | 810 | 0 |

The margins of distant queries must give the hardest kind of probe 0.96, and then get a reserve of up to 70%. In a large table with small topics, a tenth
of the ordinary queries are that distant. They built a beam that cost about a scan, abandoned it, and scanned.

## Options

| Option | Result |
|---|---|
| Lower all margins | At 1 M rows, a factor of 0.6 cuts the mean width from 137 to 54, and the recall from 0.989 to 0.969. Rare topics would fall under 0.95. |
| Predict the beams that will give up, and scan at once | Not built. It saves only the beam, a third of those queries' cost. |
| Let audits lower a class's margin | Not built. At the integrator's rate it takes hundreds of audits per class after every start. |
| **Truncate the beam, in a class of its own that scans until 13 audits have passed** | The first queries cost what all did before. No query depends on an unverified beam. |

| Step | Mean | Median | Scans | Recall |
|---|---|---|---|---|
| Before | 2,350 | 430 | 7% | 0.984 |
| Truncated at about 900 | 1,346 | 513 | 4% | 0.983 |
| The margin rises before a class scans, and a scanning class audits every query | 883 | 480 | 0% | 0.988 |

Truncated beams missed 0.7 to 2.6%. The scans that remained in the second line were a tuning error of journal 1900: the margin's exponent started so low that a
class was distrusted before its margin had moved. The last line also has packed sketches, which make its audits cheaper. With filters of 5, 10 and 50%, scans fell from
16, 12 and 3% to 3, 1 and 0%.

After ordinary queries had verified the classes, 600 each of the kinds `rare`, `foreign`, `between`, `noisy` and `isotropic` had 0.983, 0.985, 0.990, 0.988 and 0.965.
Each had run twice before.

A calibration's beams now also end at the cost of scanning the cells, not the records.

## The gates are not met

The whole mix at 1 M rows, with 500 queries per request on two threads, in one run at a load of 60 to 110. The graph alone searches as release 0.3.0 does.
*Aged* is right after replacing 20% with up to 3% unlinked, and *settled* is when all are linked. Medians are those of the unfiltered queries.

| Mean; median | Fresh | Aged | Settled | Lowest unfiltered recall |
|---|---|---|---|---|
| The graph alone | 384; 216 | 551; 266 | 557; 285 | 0.976 |
| Cells, a graph and audits | 1,127; 393 | 1,155; 713 | 1,153; 715 | 0.993 |

That is 2.1 times release 0.3.0's cost when aged, against a gate of 1.1. So few queries leave most classes new, and urgent audits are a large part of each mean:
the fresh one is inflated most, and their ratio says nothing about the gate of 1.3. The medians' ratio is 1.8. It persists without a backlog, and I have not
profiled it. The unscreened and deferred rows that are scanned, and margins that a screening has raised, are the suspects.

Scanning all unscreened rows had cost 3,300 after that burst, because screenings were far behind. A query now scans the newest 4,096.

## The roofline, and what stands in the way

An expansion reads a list and about 20 records: 22 cache lines, or 0.22 µs with 12 misses in flight at 120 ns each. A mean width of 330 thus needs 73 µs, and
12,000 routing codes of 64 bytes need 77 at 10 GB/s. That is 150, and the median query here takes three times as long.

| Share of a profile with filters of 2, 10 and 50% and none, in the first 11,000 queries of each | |
|---|---|
| Scans of cells, nearly all audits of classes that are still new | 32% |
| The beam | 28% |
| Scans of a filter's matches | 16% |
| The supplement's routing codes | 13% |

- **Audits after a start.** About 30 classes need 20 to 100 audits each, of 10 ms. They take a third of a core for most of a minute, unless queries are late.
  Saving the deficits would avoid that, at the price of a new part of the root.
- **The supplement's routing** is linear in the rows. It cannot be skipped by class (journal 1900).
- **The recall is 0.985, not 0.95.** Misses concentrate in the distant classes, and each class must reach 0.96 by itself.
