# Retried bulk deletes fill a leader whose followers are full

**Found by** an independent test of [the limit on deletes](bug-bulk-deletes-exhaust-full-volumes.md). Before that limit, a similar case ended both followers.

**Symptom.** Keys of 900 bytes filled two metadata volumes of 64 MiB, and the third had 256 MiB. 48 clients sent DeleteObjects of 1,000 keys and retried each 503. The large volume
lost 150 MiB for 21 MB of keys, and after 220 s more than half of the objects had no acknowledged delete. No node exited. Three clients finished in 162 s.

**Cause.** `admitDelete` checks only the leader's space, and the node with space leads. The followers refuse the entry, the request times out, and each retry appends the keys again.

**Attempts.** A leader with space refused a delete of several keys while its log had unapplied entries and a majority was short of space. Neither variant was kept.

| Majority at level | Result, in one run each on a loaded machine |
|---|---|
| critical | In a simulation, 60 attempts left 6 unapplied entries instead of 157. The real leader's volume still fell from 154 MiB to 1 MiB in 120 s. |
| low or critical | It fell to 23 MiB in 130 s. |

The followers' free space swings by several MiB within seconds, so the leader probably admits most retries between two refusals. A fix needs the followers to report their space for deletes.

**A second bug, seen only in the simulation.** With 1 MiB of ballast left on both followers, one delete with 1 MB of keys ended both with `no ballast`. Their filter
counts the recent entries but not the one that it admits, and the leader's limit does not apply to them. No fix was tried.

**Fix.** From cluster version 4, a node that is short of space reports its budget for deletes with its level, twice a second. A leader admits a delete only within its own budget and that of a quorum,
and subtracts what it admits until the next report. A follower counts the entry that it is about to accept, at four times its keys where a leader counts twelve, so it accepts what was admitted for it.
On real volumes, retries still cost too much until [commands were split](bug-large-delete-never-fits.md).

**Tests.** `TestRetriedDeletesDoNotAccumulateOnTheLeader`, `TestLargeDeleteExhaustsNoFullFollower` and `TestLargeDeleteExhaustsNoFollowerOutsideItsQuorum`.
