# A slow replica was never complete under load

**Found by** the run on 1,000 nodes (`wait-healed`) and an independent test at scale (drains).

**Symptom.** With 50 PUT/s and a round trip of 250 ms to one node, `wait-healed` timed out. A rebuild or drain of a shard with such a
voter never settled, and the unsettled rebuild kept every planned move from starting. `ok-to-stop` had the same fault.

**Cause.** Each poll asked for every body up to a fresh ReadIndex. Uploads skip a slow node, and it cannot fetch a body within the
600 ms that a report waits. With 24,000 replicas, some replica was in that state in every round.

**Fix.** A report names the index at which it was judged, and a caller that waits repeats it.

| Caller | Takes a new index |
|---|---|
| All | after the replica was silent or not current, and while its backfill is stalled |
| A group's leader | also after each membership change. Later references need receipts from the new voters, so none depends on a retiring member. |
| `ok-to-stop` | also for each poll, which waits up to 15 s if only bodies are missing |

`wait-healed` carries the indexes between its calls in a token. Two other paths would have counted new bodies again: a backlog above 64
bodies meant incomplete whatever their age, and the periodic scan reset each missing row's index to zero.

Counting a group as healed once it had been seen healed was rejected: a fault during the wait would go unnoticed.

**Cost.** A refusal of `ok-to-stop` for missing bodies takes 15 s. A node of an earlier release still answers for a fresh index.
The run on 1,000 nodes was not repeated.

**Tests.** `TestWaitHealedEndsUnderLoadWithASlowVoter`, `TestStopIsSafeUnderLoadWithASlowVoter`, `TestDrainEndsUnderLoadWithASlowVoter`,
`TestWaitHealedRequiresLaterWritesOfAVoterThatCannotStoreThem`, `replica.TestRequiredIndexEndsWithItsMembershipOrAnOutage`.
