# `status` said LOST while a former voter with the bodies was down

**Found by** a review of the operator's commands.

**Symptom.** A voter was replaced while it was down, and the three present voters then lost their bodies. `status` said LOST, although starting that node healed the shard.

**Cause.** Only an absent member of the shard made a missing chunk UNAVAILABLE.

**Fix.** Any silent storage node does, as it blocks a write-off. The problem names those nodes. Recording former voters in the map would be exact,
but they would have to follow splits, wipes and moved disks.

**Cost.** A real loss reads UNAVAILABLE, which is critical too, until every silent storage node returns or is removed.

**Still open.** Once the former voter runs again, `status` says LOST until the voters have fetched from it.

**Tests.** `TestChunksAreNotLostUntilAnAbsentFormerVoterIsRemoved`. `TestKnownIssueStatusSaysLostAfterAFormerVoterHasReturned` is expected to fail.
