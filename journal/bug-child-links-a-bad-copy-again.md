# A child linked the bad copies of its ancestors again and again

**Found by** a failure of `TestSchedules` in CI, whose log had lost the seed. The package's 247 s ruled out the timeout of 240 s, because two other tests precede that one.
`strace` ruled out the machine's full disk: a schedule touches no real file. Repeating CI's 384 seeds found seed 130 in the second pass, and that seed alone then failed 14 of 30 runs.
It corrupts one node's segments three times between seven splits. There were three causes.

| Cause | Effect | Fix |
|---|---|---|
| The check accepted a child's damaged link only while the parent still had its own row, which it deletes after the split. | Most of the 14 failures. The product was right. | The check follows the lineage of replicas, and compares locations. 2 of 30 runs still failed. |
| A failed verification quarantined the row of one space. Other spaces kept their links to the same bytes, and counted them as copies. A space has one quarantined row for each chunk, so with two bad copies in two ancestors, each link displaced the record of the other. | A busy loop of 4,000 links, reads and syncs at one simulated instant, during which the child fetched no good copy. | A bad copy is quarantined in every space that links it. Each failure now removes one copy from the node's index, so the loop ends. |
| The verifier of adopted bodies saw that a body was not indexed, and then deleted its row of the unverified set. A link in between lost the row that it had just written. | A bad copy counts without being hashed, and the cluster reports itself healed (P5, I7). This was found by reading, as the way in which the loop can end with a bad copy indexed. | The check and the deletion are one transaction of the index. |

With all three fixes, the seed passed 100 of 100 runs. No read returned wrong bytes, since each read verifies its blocks.

Refusing every link while the child has a quarantined copy would also end the loop. It was not chosen: an ancestor's other copy may be the last good one, and the siblings would still count the bad one.

## Tests

`TestBadCopyIsQuarantinedInEverySpaceThatLinksIt`, `TestBadCopiesOfTwoAncestorsAreEachLinkedOnce` and `TestUpdateIfAbsentExcludesALink`.

**Lesson.** A seed does not fix a run, so one pass over CI's seeds proves little: this one had passed before the submission, and failed about every second run.
