# A retry took effect twice during the upgrade from the first release

An independent test of retries sent attempt 1 of a DELETE to a node of f128536, and attempt 2 to an upgraded node. That deleted an object stored in between.

## Cause

From 1d27b62 on, the request ID of cluster version 1 was a digest of the call key. f128536 hashes other fields.

## Fix

At version 1, a node derives the request ID as f128536 does. That ID omits the headers, so a further [marker](bug-version-1-marker-has-no-owner.md),
owned by the call key, separates calls that differ only in those. A write by an SDK takes three commits at version 1.

## What remains

- A command has one request ID, so it cannot match both releases. A retry between 1d27b62 and this build now takes effect twice at version 1.
  That mix can be avoided by starting version 2 first, which the upgrade steps require. The mix with f128536 cannot.
- f128536 commits no marker. If it served a call, a forked client's equal call gets that result, as it would from f128536 itself.
  The shard's state is the same as for a late attempt, so no fix exists.

## Tests

`process.TestRetryBetweenTheFirstReleaseAndThisBuildTakesEffectOnce` and `TestVersion1TellsRetriesApartByTheirHeaders`.
`mixed_releases_confuse_calls.py` shows what remains.
