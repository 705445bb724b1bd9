# A quota was exceeded during a split

A split emptied the usage table of both sides, and their leaders counted it again. The manual said that the usage of a prefix is too low meanwhile.

## What was wrong

The first guess was that `kavrel bucket usage` prints the low number. It does not: an emptied table gives `IsPartial`, as in a first count, and the command waits.
`TestUsageIsExactThroughoutASplit` asks every 10 ms, and passed on the unchanged code.

The gateway ignored `IsPartial`. It took the low number for the usage and dropped its record of its own uploads.
In `TestFullQuotaRefusesUploadsThroughoutASplit`, a full quota admitted an upload in 10 of 10 runs. Five of them had a bucket quota, which the manual had called unaffected.

## Options

| Option | Verdict |
|---|---|
| An upload waits for the count | Rejected. At 30 CPU-µs per version, 2 million versions take a minute or more, so uploads would time out. |
| Keep the counts from before the cut | Rejected. Their sum includes the shared keys twice, so uploads that fit would get a final 403. |
| Treat a partial reading as a failed one | Insufficient alone. A node without an earlier reading admits the whole quota, and most prefixes have none. |
| A counting shard sums the rows for the query | Chosen, up to 8,192 rows. The answer is exact, and no stored format changes. |
| Count both halves before the cut | Built second, because a shard above the row limit still exceeded its quota. |

Above the row limit, the reading is a lower bound. It can raise the gateway's estimate, and never lowers it. Only the lower bound justifies a 403; the rest of the estimate gives `SlowDown`.
Such a reading lasts a second, because each upload would otherwise cause a scan.

## Counting the halves

The key of each usage row now begins with the range that it counts. Before the copy, the parent counts both halves beside its whole range, and each write updates the ranges that contain its key.
The cut, its reversal and the child's activation only select a range that is already counted. The other ranges are deleted when the cut is confirmed, or after an abandoned split.

| Alternative | Why not |
|---|---|
| Keep the rows, and subtract the other side's keys in a pass | One set of rows, and an upper bound meanwhile. But when every shard splits, that bound is twice the usage, so a quota that is half full would answer 503 for a minute. |
| The parent keeps the sum, and the child starts at zero | The sum is exact only if both are asked, and a prefix may have no position in the parent. |
| One pass for both halves | After an undone cut their cursors can differ. Two passes reuse the first count unchanged. |

A shard without a counted bucket takes no further entry. `TestUsageNeedsNoScanDuringASplit` asks without the scan, as for a large shard, and gets a partial answer without this step.

## What remains

The scan still serves a first count, and the count that follows a recovery. A bucket that gets its first rows or its first quota during the copy is also counted after the cut.
The time of the two passes in a large shard is not measured.
