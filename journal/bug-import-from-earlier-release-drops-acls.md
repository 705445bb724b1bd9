# An import from an earlier release dropped private ACLs

**Found by** an independent test of migrations, with the binary of 0.4.0.

**Symptom.** `bucket import` exited with 0. Under the old bucket's policy, an anonymous GET of a `private` object got 200 at the new cluster, in 3 of 3 runs.

**Cause.** A release without the replication protocol is a remote of kind `s3`, from which an import read no ACL.

**Fix.** If the listing names the owner `kavrel`, the HEAD of each version has `?x-kavrel-acl`, and a `private` ACL is kept. That takes no further request. A public ACL is not copied, as from any other store.

| Option | Verdict |
|---|---|
| Refuse such a remote | It would forbid the migration, and the releases answer the probe in different ways: 0.4.0 with a listing of buckets, the two before it with 501. |
| Send the parameter to every store | A store may refuse an unknown parameter, as Kavrel did before 0.4.0. |

**Test.** `clients.TestImportThroughTheS3APIKeepsAPrivateACL`.
