# A retry took effect twice during the upgrade from the first release

An independent test of retries sent attempt 1 of a DELETE to a node of f128536, and attempt 2 to an upgraded node. That deleted an object stored in between.

## Cause

From 1d27b62 on, the request ID of cluster version 1 was a digest of the call key. f128536 hashes other fields.

## Fix

At version 1, a node uses the request ID of 1d27b62 if the map has a node of that release, and otherwise that of f128536. It first asks the shard for a
result under the other ID, because the node that served an attempt may have been upgraded since. A further [marker](bug-version-1-marker-has-no-owner.md),
owned by the call key, fixes that choice for all attempts. It also separates calls that differ only in their headers, which the ID of f128536 omits.
A write by an SDK takes four commits at version 1.

The first fix always used the ID of f128536, so a retry beside 1d27b62 took effect twice instead.

## What remains

Both are faults that the earlier releases have without this one:

- f128536 and 1d27b62 do not recognize each other's calls. In a cluster with both, a node of f128536 does not recognize this build's either.
  Nor does a node that returns to 1d27b62, until the map shows its release.
- Neither commits a marker. If one served a call, a forked client's equal call gets that result, as it would from that release itself.
  The shard's state is the same as for a late attempt, so no fix exists. A 503 would not help, because the client's retry gets the same result.

## Tests

`process.TestRetryBetweenTheFirstReleaseAndThisBuildTakesEffectOnce`, `process.TestRetryBetweenTheSecondReleaseAndThisBuildTakesEffectOnceAtVersion1`
and `TestVersion1TellsRetriesApartByTheirHeaders`. `mixed_releases_confuse_calls.py` shows what remains.
