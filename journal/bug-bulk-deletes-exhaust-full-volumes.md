# Bulk deletes on full metadata volumes ended every node

**Found by** an independent test of the operator's procedures. It is partly fixed.

**Symptom.** Objects with keys of 900 bytes filled three volumes of 128 MiB until uploads got 507. After 13 of 49 DeleteObjects requests every node exited with
`no ballast`, and again at each start.

**Cause.** No level limited deletes. Each costs a log entry and a tombstone until a compaction, and each shard retained up to 20 MiB of log at any level.
Compactions leave the last quarter of the ballast, so from there nothing freed space.

**Fix.** A leader answers a delete with 503, and a follower refuses its entry, while four times the entries of the last 1 to 2 s would leave less than a restart needs:
three memtables, or a quarter of the ballast if that is less. So deletes slow down to the rate of the compactions. A critical node also retains only 128 small entries of each log,
and a leader those that a member still needs. In the same case no node exited, and a client that retried deleted every object in about 25 s.

| Option | Why not |
|---|---|
| Only shorten the logs | Uploads took the freed space, and the next deletes used up the ballast. |
| Shorten them at the low level | Uploads then take the space that the deletes could use later. |
| Keep two memtables, and not count the delete itself | A simulated node with 3 MiB of ballast left still exited in about one run of ten; with the present limits it did in none of 172. |
| Answer `SlowDown` | An earlier attempt may have taken effect. |

**Cost.** Deletes on nearly exhausted volumes get 503. A voter that lags behind a formerly critical follower needs a snapshot sooner, if that follower becomes the leader.

**Still open.** If another program has taken half of the ballast, compactions may free nothing, and deletes get 503 until space is freed. Deletes that leave the volume above the critical level
do not shorten the logs, so uploads can keep getting 507.

The test of that failed in every run for another reason too: [a refused first part](bug-large-delete-never-fits.md) ended the whole request. Without that, it fails in about a quarter.
In those runs two nodes have 2 MB in level 0, 1.4 MB in the next and 1.2 MB of space, although only 2.2 MB of rows are live. Pebble compacts those two levels at once, which never fits.

| Attempt | Runs that stalled |
|---|---|
| None | 5 of 21 |
| The budget also leaves the space of that compaction, but is at least 64 KiB | 1 of 16 |
| The same, and at least 4 KiB while a compaction is due | 6 of 32 |

Neither was kept. The stricter one left more space, but as 2 MiB of ballast, which compactions may not use. Compacting narrow key ranges by hand was not tried.

**Tests.** `TestBulkDeletesOnFullVolumesStopNoNode`, `multiraft.TestNodeWithoutSpaceRetainsOnlyTheEntriesThatAMemberNeeds`. `TestKnownIssueDeletesStallOnCriticalVolumes` is expected to fail.
