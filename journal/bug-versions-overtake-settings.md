# A replica served objects that were never public

**Found by** an independent test with two clusters of real processes.

**Symptom.** A client removed a public policy and then uploaded. The replica served 29 of 30 such uploads without a signature, for up to a second, or for good if it was promoted then.

**Cause.** Shard leaders send versions at once, and the control leader sends settings once a second. Nothing ordered the two.

**Fix.** Each version carries the revision of its shard's bucket row, which covers every acknowledged setting. A replica with older settings refuses it, and the sender
delivers them itself, in one call for all waiting versions. The write also makes the replica's shard refuse reads with an earlier revision,
because a gateway there may still have the old policy.

The opposite order disclosed too: a client replaced or deleted confidential objects and then made the bucket public, and the policy overtook a backlog.
So a replica takes restrictions at once, and grants only when the source's complete time has passed the settings. Meanwhile it keeps its complete time.
A review found two faults in that: the first settings of a failback were exempt, and a statement with one more resource counted as removed for as long as one version failed.
Statements are now intersected by their principals, actions and resources.

| Option | Verdict |
|---|---|
| The sender remembers which settings it has sent | It misses a replica that has lost them in a recovery or a new approval. |
| The replica refuses versions until every shard has the settings | One unavailable shard would stop the replication into all others. |
| Send all settings only after the backlog | Versions wait for settings, so one failed version would stop all later ones, and a revocation would wait for the backlog. |
| Wait for the control leader | Each change of a setting would delay versions by up to a second, and show the replication as failing. |

**Cost.** After a change of the bucket's record, the versions under way are refused once. Later versions wait while the replica's control group has no majority.
A grant arrives one lag later, and a failed version holds it back. An Allow statement with an edited condition allows nothing at the replica until then.

**Tests.** `TestVersionFollowsTheSettingsThatPrecededIt`, `TestGrantFollowsTheChangesThatPrecededIt` and `shard.TestReplicatedVersionRefusesEarlierSettings`.
