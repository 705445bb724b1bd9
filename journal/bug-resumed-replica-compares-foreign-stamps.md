# A resumed replication to another store omitted deletions, private ACLs and holds

**Found by** an independent test of restores, with real processes and MinIO.

**Symptom.** A new cluster restored a bucket from its replica at MinIO, and resumed that replication. Two deletions, a private ACL and a legal hold never arrived, while `replication wait` and `verify` passed.
The next restore served the deleted versions and published the private object, in 2 of 2 runs. A promoted second site that took over the replica did the same.

**Cause.** Each object there has the stamp of its state, so that a deposed leader's late call changes nothing. A stamp is a log position of one cluster. The new cluster's were lower, so each of its changes counted as late.

**Fix.** The object's metadata also has a hash of the source's global ID, and the stamp of any other source counts as zero.

| Option | Verdict |
|---|---|
| Raise the new cluster's stamps above the stored ones | It needs a HEAD of every object first. |
| Hash the replication's ID too | A late call from before `replication remove` would then replace a later state. |

**Cost.** 15 more bytes of metadata. No object is rewritten for the change of source alone.

**Test.** `clients.TestOtherStoreComparesOnlyTheStampsOfOneSource`.
