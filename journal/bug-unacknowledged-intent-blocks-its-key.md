# An unacknowledged write of release 0.2.0 blocked its key after the upgrade

**Problem.** Five nodes of 1d27b62 were killed under 240 writers, and started with this build. No disk was lost. In one run of four,
a key that had been readable got 503, so did its bucket's listing, and `status` reported two `write_lost`. Each needed an
`object write-off`, and `status` names one per shard at a time. The other 149 open intents took effect.

**Cause.** The leader had [stopped aborting intents](obsolete-versions.md#intents), so that no acknowledged write could revert after all body
disks returned to old images. That also kept every intent whose entry was committed before any node had synced its body. The first
case is outside the fault model, and the second is a plain crash. The test of the abort had been deleted with the rule.

| Rule for an intent whose body no node has | Plain crash | A majority of disks replaced | A majority rolled back, or a file lost, or the copies rotted |
|---|---|---|---|
| ff7e82e: abort if a quorum kept its disk IDs | served | reported | reverts |
| Never abort | 503 until a write-off | reported | reported |
| Serve the previous version, and keep the intent open | served, but never healed | stale read | stale read |
| Chosen: abort if a quorum kept its disk IDs and has no sign of a loss | served | reported | reported, if the metadata shows it |

The signs cost no new state. Since 1d27b62 a node stores a token whenever it drops index rows or a disk leaves service, and it keeps a
corrupt copy in quarantine. A node that has the token from any earlier time counts as one that may have lost the body, which errs towards `write_lost`.
A node that is still checking its segments gives no answer yet. It reports a sign by omitting its disk set ID, so no peer field is new.

**What remains.** If a majority of the body disks returns to images, and their nodes had synced no index row of any write after those
images, the state equals that of a body that was never written. The key then reverts. The regression test of the rollback had exactly
that state, and now syncs the metadata first, as any later write on those nodes does.

**Result.** In 15 such crashes, 2,905 intents took effect and 399 were aborted, the latter in 13 of the runs. Every cluster healed
without an operator, and each of its 400 overwritten keys had its last acknowledged body or a later one.
