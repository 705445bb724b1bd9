# A burst of bucket calls disabled the retry fence

Found by two independent tests, of the core and of the limits. Attempt 1 of a PutBucketPolicy waited in a paused node, attempt 2 succeeded, and the owner deleted the policy.
After 82,000 CreateBucket calls on another, existing bucket, which rclone sends before it uploads, attempt 1 ran again and published the bucket. It was 19 s old.
A late DeleteBucket deleted a recreated bucket in the same way, and 9 of 10 late PUTs brought deleted objects back in a bucket with another prefix depth.

## Cause

The control group tried to rotate its [call records](request-identity.md) every 16,384 attempts, with the rule of a shard: postpone three times, then drop.
A shard tries every 32 minutes, so only wrong clocks force its rotation. In the control group, 110 calls a second did.
The fence of a generation that young lies in the future, and such a fence is ignored, because it looks like clocks that were set back.
The routing of deleted buckets is stored among the same records, and no fence covers its loss.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Drop by count, and enforce the fence | It is ten minutes ahead, so at a steady high rate it refuses every call |
| Enforce it only for retries, and for first attempts up to the last dropped signing time | Every retry of a bucket call fails during the load. One client with a fast clock refuses all others, and deleted buckets are still forgotten |
| Answer `SlowDown` when a count is reached | The uploaders of one bucket could keep the owner of another from making it private, for up to an hour |
| **Drop by age only** | Chosen. Space is bounded by the commit rate, as in a shard |

## Fix

From cluster version 5, a generation is dropped only an hour after its end. The leader puts both ends of the voters' time into the entry. The generation ends by the later
one and ages by the earlier, so no minority's clock shortens the hour. An end that lies in the future is lowered to the present, so none keeps records permanently.
The fence is then at least 20 minutes old, and is never ignored.

## Other records that a count bounds

| Record | Result |
|---|---|
| The outcomes of the last 8,192 control requests, which last 2 s at the highest rate | A gateway repeats a request for 10 s, so a copy could run twice, and restore a revoked key. A request now carries a log index that precedes all its copies, and gets "unavailable" once an outcome from there on is dropped. That needs no clock. A node whose index is older than 100 ms first reads a new one |
| A shard's rotations, every 32 epochs | Write-offs could lead up to each 32nd epoch, so that eight minutes dropped a generation. Their epochs no longer count |
| The 16 records of one ID that a slow upload renews | A 17th was dropped while the upload stayed valid. The renewal now ends with that record |
| The last 4,096 revocations | Only the merge of a recovery reads them, and the manual states that limit. Unchanged |

A map version cannot replace the log index, because recorded calls do not change it: every request would be refused after 8,192 of them.

## Cost

Each control replica keeps one to two hours of calls: 33 bytes for a success and about 90 for the CreateBucket of an existing bucket, before compression. That is at most 65 MB at 100 calls a second, and 3 GB
if three nodes are saturated with them for two hours. Nothing of it is in memory.

40,000 such calls on three nodes, alternately, on eight shared cores: 2,943, 4,757 and 4,535 a second before, and 5,066, 5,208 and 4,508 after.
An operator's command, or a node's registration, costs one more round trip to the control leader.

## Tests

`control.TestBurstOfBucketCallsDropsNoRecord`, `control.TestDroppedBucketCallsAreFencedAndTimelyOnesAreNot`, `control.TestFastClockNeitherDropsNorKeepsBucketCalls`,
`control.TestRequestWhoseOutcomeIsDroppedIsRefused`, `shard.TestWriteOffsBringNoRotationOfCallsForward` and `shard.TestRenewalOutlastsNoRecordOfItsID`.
