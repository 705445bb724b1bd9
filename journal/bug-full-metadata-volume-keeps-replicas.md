# A follower with a critically full metadata volume never caught up

**Found by** a review of [full volumes](full-volumes.md).

**Symptom.** The follower's shards kept two current replicas until an operator freed space or the node exited, even with empty nodes in the cluster.

**Cause.** At the critical level a node refuses entries that add data, so it cannot reach later deletes. It still answers probes, so nothing replaced it.

**Fix.** The node reports the level and asks for a plan. Its replicas move to nodes with space, eight at a time, until the level ends. Each
outgoing replica keeps its state until the new voters are complete.

**Cost.** A volume that another program fills for a short time can cost a few moves.

**Still open.** Without another target, as with three nodes, the follower stays behind. A build whose follower accepted every entry
did not heal either, in one run of `full_metadata_volume_never_catches_up.py`. The log before the
deletes does not fit, and a snapshot needs space beside the state that it replaces, where the node has only the ballast that keeps it running. It
would have to discard its replica first, without knowing that the new one fits. That state is what a recovery uses if the other two voters are lost, so this was not built.

**Test.** `TestReplicasLeaveANodeWhoseMetadataVolumeIsCritical`.
