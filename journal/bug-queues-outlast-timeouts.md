# Queues outlasted Raft's timeouts, and elections did not end

**Symptom.** Three nodes with 8,000 shards shared one core. After 82 s, 12,000 of their 22,700 replicas had no leader, and the count was rising. They had sent 487,000 pre-votes
and 382,000 heartbeats for 14,000 elections. [Earlier attempts](many-shards.md#the-election-storm) had ended the storm in one run of five.

**Wrong guesses.**

- Silent connections were blamed, but that run had none.
- The groups' work queue was blamed. Ticks and campaigns that slowed down with its delay changed little: 21,000 elections in 100 s, and no end. That delay was only 50 to 500 ms.

**Cause.** Counters for each reason to campaign showed hundreds to thousands of leader timeouts in each 8 s, and the ticker itself ran up to 1 s late. Thousands of goroutines are runnable at times, and a
heartbeat waits behind them in the ticker, the connection's writer and the peer's reader. Each false timeout adds an election, and each probe that times out is sent again, so the queues stay long.

**Fix.** Twice a second, a node measures how long a task waits for a worker and then for `runtime.Gosched`. The estimate follows peaks, halves in 5 s, and ignores the first 20 ms.
Heartbeats and their answers carry it. Three times the sum of two nodes' estimates is added to the timeouts between them: of a leader, its quorum, a connection, a start-up probe and a tie between candidates.
Ticks, repeated campaigns and surveys slow down with it, and leaders are not balanced above 250 ms.

| Option | Why not |
|---|---|
| Longer fixed timeouts | They slow every failover, and a smaller share of a core exceeds them again. |
| Double the timeout after each false suspicion | A node that is paused repeatedly would be replaced later each time. |
| The lateness of the ticker as the measure | A pause of the process looks the same. |

A node that stops reports no delay, so a kill or a pause of a healthy node is detected as before.

**Result.** In three runs on a busy machine, every shard had a leader after 57, 77 and 86 s, and the elections ended at 21,000 to 27,000. No connection timed out.
Creating the 24,000 replicas takes 55 to 75 s of that.

**Tests.** `multiraft.TestLeaderOutlastsLongQueuesOfItsFollowers` and `multiraft.TestElectionEndsDespiteLongQueues` fail without the allowance.
