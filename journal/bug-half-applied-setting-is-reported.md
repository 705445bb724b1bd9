# Versioning read Enabled while overwrites destroyed versions

Found by an independent test of the clients. With one shard down, a suspension got 503 but took effect in the others, and every node still answered
Enabled. The manual already listed the converse: a bucket read as private before that was in force.

## Cause

A change reaches the shards one by one. Reads gave the old versioning mode and the new value of every other setting, and either can claim a
protection that some shard lacks.

## Fix

A read of any setting waits up to 5 s for a change in progress, and then gets 503. Answering with the weaker of both values would need an
order for each setting, and lifecycle rules have none.

A change still gets 503 while a shard is down: without that shard's promise, it could accept a request under the old setting when it returns.
So the script that expects 200 for it still reports a finding, and the README names that limit. A copy that checks the rest passes: the ACL reads as 503
during the outage, and is in force as it reads afterwards. The script of the suspension could not parse a 503; a copy that can, passes.

## Tests

`s3api.TestHalfAppliedSettingIsNotReported`.
