# Another store kept a key current whose last version was deleted

**Found by** an independent test of replication and imports. The source deleted the only version of a key by its ID, and a restore from the replica in MinIO made it current again.

**Cause.** Another store gets no deletions. The sender instead repeats the version that has become current, and did nothing if there was none.

**Fix.** It then writes a delete marker there, if the current object is a copy that is not newer than the deletion. A key that was never sent gets none.
The version stays, and an import returns it as noncurrent.

**Cost.** A HEAD for each such deletion, and two more requests for the marker.

**Test.** `TestRepeatedImportOfAReplicaFollowsDeletions`.
