# A scenario restored a majority of the control group by chance

**Found by** CI: `TestCopyOfAWitnessedStopStartsOnlyOnce/restored_witnesses` did not heal in ten minutes. Repeated, it failed in 27 of 120 runs, and `status` reported `rolled_back` for the control group in each failure that was read.

**Cause.** The scenario restores four of six nodes to make the witnesses forget a ticket. The control group's three voters are placed at random, so two of them are often among the four.
If the group had also logged an entry since the images, it stopped and kept its data. That is the specified answer to a rolled-back majority, so the test was wrong and the product was not.
The shard, which the test is about, refused and healed as expected in those runs.

| Option | Verdict |
|---|---|
| Restore only witnesses that are no control voters | Then fewer than a majority of the tickets are affected, and the case checks nothing. |
| Require only the shard to heal | Weaker: `verify` and the cluster's health would go unchecked. |
| Run `cluster recover` as `status` advises, only if a control majority was restored, and require that it changes no shard | Chosen. Every earlier assertion stays. 120 of 120 runs pass. |

**Why it had passed.** Go caches the result of a package that passed, and one run in four or five fails. A seed does not fix node IDs, so a new scenario needs tens of runs.
