# The second of a kill on busy machines

**Problem.** On 90 shared machines, PUTs on a wiped node's shards had a [p99 of 0.5 to 1.7 s](where-the-time-goes.md) in the second of the kill or the next. The goal was 300 ms.
**Result: two faults that cause such a second are fixed, and a third cause remains.** No trace of the original runs exists, so which of the three they met is unknown.

**Method.** A temporary build logged each change of role, retry and slow call on one clock. It ran on the 90 machines, and as 12 processes with 48 shards in one network namespace.
That kernel has no `netem`, so a TUN device delayed each packet by 0.8 to 1.4 ms. SIGSTOP took a tenth of each process's time in pauses of 8 ms on average, and 38% of two processes' in pauses of 18 ms.
At 600 PUT/s that gave a p50 of 11 ms and a p99 of 89, against 16 and 105 on the machines. A second's p99 is its second or third slowest request.

## Timeline on 90 machines

Three wipes with the first fix below, two at 6,000 PUT/s and one at 15,000. The process had 360 to 600 MB resident.

| From the kill, ms | 6,000 | 6,000 | 15,000 |
|---|---|---|---|
| Peers see the disconnect | 23 to 76 | 20 to 85 | 62 to 96 |
| The node's shards have new leaders | 56 to 73 | 34 to 60 | 83 to 132 |
| The new process has started | 225 | 128 | 503 |
| Targets are planned | 350 | 222 | 684 |
| **PUT p99 of the first second** | **96** | **387** | **148** |

Three wipes without that fix had 88, 245 and 463 ms, so its gain is not visible there. Eleven wipes on 30 machines, whose clients did not use the wiped node's gateway, had 45 to 117 ms.

## Causes

**1. A split vote.** Of two campaigns with equal logs, that of the lower ID had priority for 100 ms. If the other follower was paused for longer and then saw the disconnect first, each granted the other's pre-vote.
Both became candidates, and the next campaign came after 200 ms plus a backoff of up to 0.8 s. One trace had that, and a p99 of 512 ms. A late follower with the shorter log also left the other to its backoff.

A candidate that grants a tie now counts no more pre-votes, and one with the longer log repeats its request when a rival's arrives. Both need two replicas without a leader, so neither starts an election.
An unlimited priority was rejected: among five voters, a low ID that reaches only one other could block that one for ever.
`TestElectionFollowsALateDisconnectWithoutATimer` failed 9 of its 32 cases before. With processes the fault is rare: four wipes beside four paused nodes had 193 to 285 ms before, and 207 to 266 after.

**2. The wiped node's gateway held requests until it had joined.** It opens its S3 port before it has a map, and each request waited up to 10 s for another node's clock. Its 503 then blamed the clocks.
The load generator returns to a failed endpoint after one second, and one gateway in 90 is enough to set p99. That fits "the next second", and earlier runs with `--least-busy`, most of which had no such second.

A request now waits 200 ms for the map, and its 503 names the cause. With the join delayed by 2 s, the second after the kill had a p99 of **1,168, 1,079 and 1,100 ms before, and 222, 245 and 229 after**, in alternating runs.
The test is `TestNodeWithoutAMapHoldsACallerOnlyBriefly`. The cost is a retry where a longer wait would have succeeded.
Opening the port only after the join was rejected, because a node that waits for `cluster init` could then not say so, and a port in use would be found late.

**3. A starved survivor. This remains.** In the run with 387 ms, one machine had round trips of 70 to 150 ms and log syncs of 30 to 60 ms from before the kill. Its peers had begun to find it slow.
It was the destination of 567 calls over 120 ms in 1.5 s, and the next node of 22. All eight PUTs over 200 ms on the wiped node's shards were on the one that this machine shared. They took 254 to 420 ms, and ended once its new voter was added, at 1.1 s.
With one of three voters lost, every write needs both others, and so does the membership change that ends this. No election helps.

## Wrong guesses

- **The exit of a large process.** The kernel frees its memory before it closes its sockets, at about 50 ms per GiB. The listener closed after 35 to 107 ms on the machines.
- **Dials of the wiped address.** They hang while the new process has bound its peer port and does not accept yet. With that phase extended by 600 ms, late calls found the new leader, and PUT p99 was 58 ms.
- **The joint configuration, the snapshots and the transfer to the preferred leader.** A transfer took 4 to 50 ms on the machines.

## Limits

- A node that stayed dead had 113 ms, and a silent one 236 ms, in one run each. Where recent probes took over 75 ms, no [stall check](stalled-nodes.md#the-stall-check) starts, and silence must last 350 to 1,250 ms.
  A shorter timeout would be within those machines' ordinary pauses, so 300 ms is out of reach for a silent leader there.
- A new process has no connections. At 15,000 PUT/s, five of its gateway's first PUTs took 214 to 308 ms.
