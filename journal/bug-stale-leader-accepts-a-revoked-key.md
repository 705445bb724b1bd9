# A leader that had missed a revocation accepted the key

The manual listed it as a limit. An independent test of the core added, from reading, that an entry which is proposed just before a revocation can commit after it.

## Cause

A shard's leader [checks the key in its own copy of the map](bug-ended-key-still-writes.md). If the gateway had missed the revocation too, nothing refused the request,
although the shard's other voters knew of it. A node that returned from a partition could also be elected before it had the map.

## Options

| Option | Why not |
|---|---|
| Ask the leader's fellow voters to pass the map on | A node that is cut off during the revocation can still lead afterwards |
| Store each revoked ID in every shard | The space grows with each revocation |
| Serve keys only under a lease from the control group | An outage of that group would stop every client |
| **Commit the revocation's map version in every shard** | Chosen |

## Fix

From cluster version 5, `key revoke` commits the map's version in each shard, after the nodes have confirmed. A leader puts the newest version in which it or the gateway has found a request's key into the entry.
Apply refuses an older one with 503, and the leader does the same for a read. So no entry of the key follows that commit, and no later leader serves it.

Nodes that both lack the map refuse every key but the root key in that shard, because they cannot tell which was revoked. That ends when either has the map.

## Cost

A revocation commits once in every shard, as a change of a bucket's settings does, and waits up to 5 s for an unavailable one. An entry of a key other than the root key has 3 to 11 more bytes.

## What no fix can change

A shard whose majority is cut off from every node with the revocation sees the same as in an outage of the control group, during which it must serve. `key revoke` names its nodes.
Likewise, a recovery sees the same state whether or not the lost nodes had revoked a key. `TestKnownIssueShardThatIsCutOffAcceptsARevokedKey` and `TestKnownIssueRecoveryBringsBackARevokedKey` show both.

## Tests

`TestRevocationIsCommittedInEveryShardWhileANodeIsCutOff` and `TestLeaderThatMissedARevocationServesNoKeyUntilItHasTheMap`.
