# Peer messages had fields of cluster version 3 before it started

A review of the schemas found it. The manual of 1d27b62 says that a release sends nothing that needs its version until then, and makes no exception
for optional fields. Earlier releases skip the fields, and no failure was seen.

## Cause

The documentation of `codec` called a new field a compatible change.

## Fix

Below version 3, `peer` omits each field with the tag `since:"3"`. A message of such a type is then encoded twice.

A held cluster therefore lacks the fixes that need those fields, as 1d27b62 does.

## Exceptions

| Fields | Why they are sent | If they are absent |
|---|---|---|
| `inspection.UsedDirectory` | `init` precedes any version. | The directory is not checked. |
| Log outlines, `NodeName`, `admin.recover-control` | The version cannot rise while the control group needs a recovery. | Indexes are compared. The method fails and names the release that it needs. |
| `DivergedReplica`, the fields of `Report` that describe a divergence | A recovery must find a group that has stopped. | That member does not count as stopped. |
| `probeAnswer.Applied` | A control group with an undecided membership change needs it for a leader, and so for the version's rise. | The answer proves no commit. |
| `hello.Holder`, `hello.Refusal` | A handshake can precede the first map. | The process is admitted. |
| `forceRequest.Floor` | Without it, a recovered shard could rank below a stopped replica of another membership. | The survivor skips terms and generations from its own. |
| `Digest.Index`, `Digest.IsConfirmed` | Omitting them was tried: one wrong replica then stopped a held shard. | A rebuilt replica decides no mismatch. |

The digests in Raft messages, and `RequiredIndex`, `IsStopping` and `IsLogStalled` of a replica's report, are not gated either. Without them, a node acts as 1d27b62 does.

Neither release reads the context of an append or of its acknowledgement, so the longer digest of an empty entry does not affect them. Both were run with this release,
in a held cluster of four old and two new nodes with 64 shards. Each node was killed and restarted in turn, and a new node then recovered from the loss of two.
Old and new survivors received `Floor`. In one run per release, the cluster healed, all 192 objects were readable, and no group stopped.

## Stored rows

A second audit read every change since 1d27b62 to the state machines and the stored rows. Each new field of a shard's or the control group's
command is gated by its sender or when it is applied. These local rows are not gated:

| Row | Effect on an earlier release |
|---|---|
| The flags of a divergence, and `admin.mark-source` | [Three faults](bug-earlier-release-undoes-a-divergence-stop.md), now fixed. |
| Process identities, the status of a snapshot's comparison, unverified bodies | None: it reads no such key. |
| The cluster ID in a disk's label, the second line of the sync marker | None: it skips them. |

## Test

`peer.TestFieldsOfVersion3AreNotSentEarlier`.
