# A follower with a critically full metadata volume never caught up

**Found by** a review of [full volumes](full-volumes.md).

**Symptom.** The follower's shards kept two current replicas until an operator freed space or the node exited, even with empty nodes in the cluster.

**Cause.** At the critical level a node refuses entries that add data, so it cannot reach later deletes. It still answers probes, so nothing replaced it.

**Fix.** The node reports the level and asks for a plan. Its replicas move to nodes with space, eight at a time, until the level ends. Each
outgoing replica keeps its state until the new voters are complete.

**Cost.** A volume that another program fills for a short time can cost a few moves.

**Test.** `TestReplicasLeaveANodeWhoseMetadataVolumeIsCritical`. [A follower without another target](bug-full-follower-never-reaches-deletions.md) takes a snapshot.
