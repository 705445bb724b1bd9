# An ACL got an unrecorded 404 at cluster version 1

**Found by** an independent test of the [fix for that 404](bug-read-gives-a-retry-an-unrecorded-404.md), with one node of the first release. Attempts of one PutObjectAcl with `bucket-owner-read` got 200 and 404. No release had it.

**Cause.** Cluster version 1 has no command that records a refusal.

**Options.** Skip the read at that version, or commit after a 404. Without the read, a gateway with an old map would leave a public object public.

**Fix.** At version 1, a `bucket-owner-*` ACL of an absent object is committed as an update without a change, and the shard decides. No object has its own public ACL there, so the read would have chosen the same command.
An ACL with an `inherited-*` grantee still gets the read's 404, but no node returns such a grantee before version 3.

**Cost.** The commits of a write for such a 404.

A review found that this fix dropped `x-amz-delete-marker` from the 404. The header is now removed only if the commit succeeds.

**Tests.** `TestACLOfAnAbsentObjectHasOneResultForAllAttemptsAtVersion1` and `TestACLOfADeleteMarkerSetsItsHeaderOnlyOnA404AtVersion1` in `test/scenarios`.
