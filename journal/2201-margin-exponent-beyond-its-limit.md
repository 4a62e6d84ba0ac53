# 2201: An audit remembers misses at the limit of its margin

**Problem.** In the audits' simulation, a class that misses with a probability of 0.3 / factor⁴ had a recall of 0.947 (journal 2340), although twice its margin gives 0.98.

The margin's exponent is an integrator: a missed query adds 0.39, and any other audit subtracts 0.01. It was clamped at 1, the exponent of the greatest margin. Near that limit most of
each increase was lost, so the mean miss share exceeded the target of 2.5%.

| Option | Result |
|---|---|
| Halve the decrease of a positive exponent | At least 0.951 in a copy of the simulation. It also keeps the margins of ordinary classes raised for longer. |
| **Let the exponent reach 1.6, while the factor stays at most 2** | It changes only classes that reach the limit, and mirrors the range below 0. |

| Miss probability at the calibrated margin | 0.15 | 0.2 | 0.3 | 0.36 | 0.5 | 0.7 |
|---|---|---|---|---|---|---|
| Recall before | | | 0.947 | 0.944 | | |
| Recall after | 0.967 | 0.967 | 0.970 | 0.965 | 0.960 | 0.952 |
| Share of scans after | 0.3% | 0.3% | 0.4% | 0.4% | 0.7% | 8% |

A class that stops failing keeps its doubled margin for up to 60 more audits. That was not measured on real searches.
