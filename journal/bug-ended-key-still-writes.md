# A revoked or expired key still wrote and deleted

Found by an independent test of access control. A request that was opened earlier took effect 400 s after its key had ended, and so did one
through a removed node. The manual already said that a cut-off node accepts a revoked key.

## Cause

Only the gateway checked the key, once, when the request arrived.

## Fix

From cluster version 3, each command and query names its key and a map version that has it. The shard's leader refuses it if its own map is
at least as new and lacks the key, or if the shard's time has reached a command's expiry. It removes the key before it proposes, so apply
depends on no map. `key revoke` already waits for every node that could lead. A change of a bucket checks the key against a fresh map, at any version.

Costs: about 40 bytes in each such message, equal lookups share a query only within one key, and a change of a bucket by a key other than
the root key reads the map once more. A download that has begun continues, and a proposal that precedes the revocation may commit after it.

## Tests

`TestEndedKeyHasNoEffectThroughAGatewayThatAcceptedIt` in test/scenarios.
