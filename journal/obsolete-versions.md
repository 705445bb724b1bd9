# Nothing serves at cluster version 1 or 2

**Problem.** Release ff7e82e could run at three cluster versions, beside two earlier releases. 249 lines in 116 files referred to a
version, and five known issues existed only there: a held cluster kept its release's bugs, a call that spanned the end of version 1
took effect twice, two releases derived different request IDs, restored voters formed a second cluster at version 2, and an
open intent could revert its key. Version 4 would have doubled the combinations again.

**Decision.** A map below version 3 is *obsolete*. No client is served with one, and no earlier release is a peer.
Apply and the readers of old rows and bodies stay, because a replica that was down still has old entries to apply.

| Option | Result |
|---|---|
| Keep serving at every version | The five issues stay, and each feature needs up to four behaviors. |
| Require a pass through ff7e82e | Also deletes the code that decides intents, but old data does not open directly. It would not even be complete: ff7e82e raises the version while an intent is undecidable. |
| Open old data after a stop of all nodes | Chosen. It costs one outage and the way back. |

## Raising the version

The first idea was a flag on `RaiseVersion` that ignores absent nodes and the hold. But ff7e82e is a valid peer, and may be held at
version 2. Its control replica would skip the flag, treat the entry as a no-op and continue with another map. No entry makes it
return an error, since a malformed command is only refused. So the leader uses three old commands: it registers each node as
supporting version 4, clears the hold, and raises the version. Every release applies those alike, and stops after the last.

Registering on behalf of a node can overwrite the new address that the node has just registered. A node therefore repeats its
comparison with the map until that is no longer obsolete.

| `hold-upgrade` in old data | Why not |
|---|---|
| Refuse to serve until it is cleared | The hold promises a way back. Keeping that promise needs every gate on stored rows that this change removes. |
| Rise to 3 and keep the hold | It takes three entries: clear, raise, set. A crash between them loses the hold, so it cannot be promised. |
| Clear it, with a warning | Chosen. The refusal of a rolling attempt says so before anything has changed. |

## A new node beside old ones

The handshake refuses releases 1 and 2 at any map version. That alone would leave an operator with a node that runs and never
connects. So a node with an obsolete map asks every member before it opens its replicas or body disks, and exits if one answers
with an earlier release. For ff7e82e the handshake is not enough: the asking node's own map may be stale while the cluster is at
version 3, so it fetches that peer's map. An empty node asks its seed in the same way. The control leader asks once more before the rise.

**Wrong guess.** I expected the data to open without an absent voter, as after any `kill -9`. It waited: the runtime markers of
the first two releases lack the inode and change time that prove a marker original, so the full start-up check applies. That is
invariant I6, and `node skip` ends it. The test follows that procedure.

## The call fence

Version 1 keeps no call records that this release reads. An attempt from before the stop could therefore undo a newer write.
A fence in each shard's state would need one more command and a rule for shards without a leader. The map has it instead: the entry
that ends an obsolete version stores its time, and a gateway refuses attempts that were signed earlier. A newly signed retry still repeats.

## Intents

The witnesses' ledgers lived in the memory of 1d27b62, which is never a peer now. Two of the four rows of the decision table, both aborts,
depended on them or on the disk set IDs. The last one aborted an intent if no node had the body and the disks had kept their IDs,
which also matches an acknowledged write after a return to old disk images. Now only the operator aborts.

The price is a `write_lost` for each PUT that a crash of 1d27b62 interrupted between its log entry and its first body sync.
An orderly stop leaves none. That price was too high, and the [abort returned](bug-unacknowledged-intent-blocks-its-key.md) with a stricter condition.

| Request path | Result |
|---|---|
| Wait for the decision, as before | A mutex, a clone and a watch channel for every request, for a case that occurs once in a cluster's life. |
| Refuse the whole shard while an intent is open | One line, but one lost write stops a shard and every listing until the operator acts. |
| Refuse the requests that the intent could change, as during an election | Chosen. One atomic load, and the gateway's retries hide the first second. |

A test of bucket usage raced a stall of one second against the report's timeout of one second. When the timeout won, usage omitted the
acknowledged write and was not marked as partial. A shard with an open intent now counts as partial.

## Gates of version 4

The peer filter now takes the version from each field's tag, and costs one comparison once the cluster has the newest version.
A tag on a field of the map was wrong: the filter follows the sender's persisted map, so a control leader whose copy lags would strip
the field from a delta of version 4. Such a field stays zero until its version instead, and a test walks the delta's types.

The rolling upgrade test passed at first without ever writing a call record, because the load generator sends no invocation ID.
It now sends the two attempts of a call to different releases, and `verify` then compares those records across both.
