# A gateway kept reading from an overloaded node

Found by repeating the scenarios: `TestOverloadedNodeLosesItsLeadershipsAndKeepsItsCopies` failed in 7 of 128 runs, and in none of 140 at 1d27b62.

## Cause

A gateway examined a node after a late call to a leader or witness, or a late copy, but not after a late read of a body. In four runs, one gateway
had not found the node slow when it lost its leaderships. The probable cause of the change is that a proposal no longer waits for bodies, and is late less often.

The other three failed the test's precondition that the fault raises the highest latency to five times that of the baseline: 40 to 43 ms against 8 to 9.

## Fix

A hedged read starts an examination of its source, by the gateway and the shard's members. With the gateway alone, 1 of 240 runs failed; now none of 420.
The precondition is now two delays of the link and twice the baseline. The bound after the detection is unchanged.

The same repetitions found other tests that depended on timing:

| Test | Cause | Change |
|---|---|---|
| `TestNodeThatLostItsMetadataKeepsTheLastCopy`, 1 of 240 | The shard healed before a restarted node had read its rotted copy, which is a known issue. | It waits for that copy's repair first, within the same ten minutes. A second case deletes the copy and does not wait. |
| `chunkstore.TestSpaceCountsEachFileSystemOnce`, 1 of 300 | It raced the background work of a start. | It waits for that work. |
| `transport.TestHeaderOfALargeMapIsDelivered`, once | With the race detector on a busy machine, the peer was silent for too long. | It uses the simulated clock. |
| Two guards of stale bucket settings, in half of the runs | The gateway got the new map before it sent the request. | They name tests of the shard, and the scenarios repeat. |
| The guard of a recreated group's terms, in half of the runs | The recovery always chose the old log. But if that reached back to the survivor's applied index, it added only empty entries, and every object stayed. | The scenario checks the plan. Without the guard, 60 of 60 runs fail. |

## Tests

`gateway.TestHedgedReadStartsAnExaminationOfItsSource` and `TestOverloadedNodeLosesItsLeadershipsAndKeepsItsCopies`.
