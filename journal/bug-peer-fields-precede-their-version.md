# Peer messages had fields of cluster version 3 before it started

A review of the schemas found it. The manual of 1d27b62 says that a release sends nothing that needs its version until then, and makes no exception
for optional fields. Earlier releases skip the fields, and no failure was seen.

## Cause

The documentation of `codec` called a new field a compatible change.

## Fix

Below version 3, `peer` omits each field with the tag `since:"3"`. A message of such a type is then encoded twice.

A held cluster therefore lacks the fixes that need those fields, as 1d27b62 does. The worst is that restored voters can elect a leader behind a reachable one.

## Exceptions

| Fields | Why they are sent | If they are absent |
|---|---|---|
| `inspection.UsedDirectory` | `init` precedes any version. | The directory is not checked. |
| Log outlines, `NodeName`, `admin.recover-control` | The version cannot rise while the control group needs a recovery. | Indexes are compared. The method fails and names the release that it needs. |
| `DivergedReplica`, `Report.IsDiverged` | A recovery must find a group that has stopped. | That member does not count as stopped. |
| `hello.Holder`, `hello.Refusal` | A handshake can precede the first map. | The process is admitted. |
| `Digest.Index`, `Digest.IsConfirmed` | Omitting them was tried: one wrong replica then stopped a held shard. | A rebuilt replica decides no mismatch. |

## Test

`peer.TestFieldsOfVersion3AreNotSentEarlier`.
