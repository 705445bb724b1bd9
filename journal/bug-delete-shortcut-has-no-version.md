# An unversioned delete could give other rows than in release 0.4.0

**Found by** the audit for [cluster version 5](cluster-version-5.md), by reading. No release had it.

**Cause.** A delete in an unversioned bucket no longer read the history table, at any cluster version. That gives the same rows as long as such
a bucket has no history. A shard that has lost its row of the bucket, and then gets a command with an old map, has both. Release 0.4.0 then makes the
next older version current, and this build did not, so the replicas of a mixed cluster would have differed (I11).

| Option | Result |
|---|---|
| Rely on the invariant | It does not hold after a recovery that accepts lost rows, which is when the replicas' agreement matters most. |
| Remove the shortcut | Each unversioned delete takes half as long again to apply. |
| Start it with version 5 | Chosen. Only a held cluster pays. |

**Test.** `shard.TestUnversionedDeleteOfVersion4FindsTheHistoryOfAForgottenMode`, which is also a guard. The 108,149 recorded entries of 0.4.0 had shown no difference.
