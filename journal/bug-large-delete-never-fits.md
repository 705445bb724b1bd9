# A large DeleteObjects never fits on a small full volume

**Found by** an independent test of [the limit on deletes](bug-bulk-deletes-exhaust-full-volumes.md). Before that limit, the same requests ended two nodes.

**Symptom.** Keys of 900 bytes filled three volumes of 64 MiB in a cluster with one shard. A DeleteObjects of 1,000 keys got 503 at each of 559 attempts on the idle cluster.
Requests of 100 keys succeeded.

**Cause.** A leader admits a delete if twelve times its key bytes fit above the space for a restart. That is 10.8 MB here, and the whole ballast has at most 8 MiB.

**Fix.** From cluster version 4, the leader truncates such a command to the items that fit, and the result says how many it omitted. The gateway continues with the rest, and waits up to 10 s
for the space of each part. The first part has the call's key, and each later one adds the index of its first item. A record tells every attempt where its part ends, so all attempts follow
the same chain of records, and each key takes effect once (I10). A command that fits is unchanged. An SDK with shared invocation IDs gets 503 for a retry that is cut elsewhere.

| Option | Why not |
|---|---|
| Split by a fixed size or a hash of the key | Not tried. It costs every large request several commits, also with space, and no fixed size fits every ballast. |
| Lower the factor with fewer than three shards | Not tried. Thinner margins have ended nodes, which then could not restart. A smaller ballast would still refuse the request. |
| Give the first part the whole budget | Each retry spent the budget on a part that had a record already. See the table below. |

**A second bug.** Even unsplit, a retry paid again for the shards that had committed, and succeeded only if all shards admitted it at once. So clients still got 503 when a listing showed none of their objects.
Now the first part of an oversized command has one item, which finds the record. A request without a unique invocation ID cannot do that, and starts only at a budget of 64 KiB, so those that have begun go first.

Real processes on tmpfs volumes of 256, 64 and 64 MiB, with four shards and about 24 concurrent requests of 1,000 keys of 900 bytes. Each row is one run on a busy machine.

| Build | Requests that succeeded, with invocation IDs | 503 answers | Space that the large volume lost |
|---|---|---|---|
| No split | 17 of 25 in 138 s | 1,644 | 55 MiB |
| The first part takes the budget | 7 of 24 in 158 s | 2,235 | 76 MiB |
| The first part has one item | 24 of 24 in 20 s | 195 | 6 MiB |

**A third bug, found by reading.** The new fields had the tag `since:"4"`. A leader whose map was still at version 3 would truncate the command of a gateway at version 4, and then omit the count
from its answer. The client would get 400 although some keys were deleted. The fields are zero until a shard has version 4, so they now have no tag.
`shardrpc.TestNodeWithAnOlderMapSendsTheBoundsOfADeletePart` fails with it.

**An empty listing.** One script saw no keys in a bucket of 23,103 objects, and did not record the status. A listing fails if any shard does, so that was probably an error document.
`TestListingOnFullVolumesIsCompleteOrFailsWhileShardsAreUnavailable` gets only complete pages and 503.

**Requests without an ID.** Without invocation IDs, 13 of 25 requests succeeded in 131 s, and 10 of 23 in 136 s before the split. In the simulation, six to eight of eight failed for two minutes, and none with IDs.
Only later parts waited for space. So one shard's refusal of its first part ended a request that the others had begun, and its retry paid for those again. Now every part waits
while any shard has advanced the request in the last 10 s, and counts as a continuation. A refusal of a request for several shards therefore takes 0.5 s longer.
`TestConcurrentDeletesWithoutInvocationIDsSucceedOnFullVolumes` has that case. One run on real processes did not show the old fault: 26 requests ended in 13 s with the fix, and 30 in 20 s without it.

**Tests.** `TestDeleteThatExceedsTheBudgetSucceedsAndItsRetryChangesNothing`, `TestConcurrentAttemptsOfASplitDeleteAddOneMarkerPerKey` and `process.TestDeleteOfManyLongKeysSucceedsOnSmallFullVolumes`.
