# A former source kept a public ACL that a later site had ended

**Found by** an independent test of the operator's tools, with real processes.

| Steps | Result | Cause |
|---|---|---|
| A makes a version public and replicates to B. B is promoted, makes it private, and replicates to C. C is promoted and replicates to A. | A kept its ACL as an unreplicated change, and published the version at both sites, in 3 of 3 runs. A released legal hold likewise brought a deleted version back. | A replica stored no update terms, so C sent zero. |
| B is promoted and makes a version public. A copies that with `bucket import --update`. B makes it private, and replicates to A. | A kept the public ACL, in 2 of 2 runs. | The import marked all four parts in its own term, which is above B's. |

**Fix.** A replica keeps the terms of a received state apart from its own, and sends them on. The next destination counts each as one lower, since it may have made an unreplicated change in that very term.
An import marks only the parts that it changes, with the term of its remote. That remote's next change then wins, and a source that never changed the part does not.
A review of that fix found the same loss where C restores the bucket from B with `bucket import`. So an import from a Kavrel cluster also keeps the remote's terms.

| Option | Verdict |
|---|---|
| Store a source's terms as the replica's own | They would outrank that source after its recovery, and a stolen key could fix a state for good. |
| Count an inherited term in full | A direct failback would undo each unreplicated change that follows a replicated one. |

**Cost.** Up to 14 bytes in a replica's row of a version with updates.

**What remains.** A part that a client of the importing site has changed in a later term keeps that term, also if an import then replaces its value.

**Tests.** `scenarios.TestImportedStateKeepsItsRankAtAFormerSource`, `shard.TestUpdateTermsFollowAChainOfSites` and `shard.TestImportedHoldOutranksASourceOnlyInAReplicatedBucket`.
