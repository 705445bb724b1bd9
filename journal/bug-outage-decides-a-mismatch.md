# An outage of the intact voter decided a mismatch for the wrong state

Found by an independent test of the operator's tools, in the [fix for wrong snapshots](bug-snapshot-spreads-a-wrong-state.md).

## Symptom

A leader silently lacked a row, a rebuilt voter had copied it, and the shard waited for the operator. The third voter was then down for `replace-after`.
Its replica was destroyed, an acknowledged object got 404, and `verify` exited with 0.

## Cause

A further copy of the leader replaced the lost voter. All voters were then equal, which confirms a state.
The regression test found a second way: the voter returned behind the truncated log, and a snapshot overwrote its state.

## Fix

- A leader with a mismatch replaces only a voter that is wiped, removed or quarantined, and adds no learner while there is none.
- A replica with a mismatch does not truncate its log.

## Cost

Such a group keeps two reachable voters until the third returns or is removed. Its log grows meanwhile, but a shard whose leader has a mismatch takes no object request.

## Limit

Both rules need a recorded mismatch. If the only intact voter is absent from before the copy until its replacement, nothing has seen a difference.
The same held if it returned behind the truncated log.

A prototype made a leader that has sent a snapshot keep its log for every lagging member, so that the intact voter could catch up and be compared.
That test's shard then stopped instead of losing the object in 10 of 12 runs. It was not kept:

- With a fourth node and an absence beyond `replace-after`, the object still got 404 after `wait-healed`. Closing that means not replacing the voter.
- Until the absent voter returns, the nodes cannot tell this case from two ordinary outages in turn. So those would grow the log without a bound, and leave two copies.

A leader could check itself with a digest that each entry updates. That [was built later](state-digest.md), and leaves this limit only for errors that precede the hash.

## Test

`TestOutageOfTheIntactVoterDoesNotDecideAMismatch` fails without the fix, and with its first rule alone.
