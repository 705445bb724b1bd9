# An upload that could not fit filled the disks for five minutes

**Found by** an independent test of the limits. It is partly fixed.

**Symptom.** One PUT of 1 GiB to three empty nodes of 300 MiB took 263 MiB and got 507. So did every other upload for the next 253 s.

**Cause.** Nothing compared the declared size with the free space. The chunks of an aborted attempt are collected only once their epochs have closed,
because until then a delayed command can reference the same IDs again.

**Fix.** From version 5 on, a PUT, part or copy of more than four chunks first has the shard's replicas measure their disks. It gets 507 before its body
if no quorum has the space, by a route that was fetched afterwards. A replica that is silent for a second or has a disk out of service counts as having space,
and a moving shard refuses nothing. The PUT above now sends no byte, and the next one succeeds.

| Option | Why not |
|---|---|
| The capacities in the map | They are the sizes of the disks, not their free space, and lag behind an added disk. |
| The control leader's usage reports | They are cached, and omit the preallocated ends of segments, so they would refuse uploads that fit. |
| Collect an aborted attempt at once | A delayed append could reference a deleted body. That needs a record of each released ID for five epochs, which was not built. |

**Cost.** One round trip and one `statfs` per disk for each such upload. Space that deletions would have freed during the upload does not count.

**Still open.** A multipart upload declares no total, and concurrent uploads are checked one by one. They still fill the disks, and keep the space for five minutes after their abort.

**Tests.** `TestUploadThatCannotFitTakesNoSpace`. `TestKnownIssueAbortedUploadKeepsTheDisksFull` is expected to fail.
