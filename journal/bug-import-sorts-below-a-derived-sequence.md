# A second import left overwritten content current

**Found by** an independent test of migrations, with the binary of 0.4.0.

**Symptom.** A bucket was imported from 0.4.0. That cluster was upgraded, a client overwrote a key there, and `remote add --replace` changed the remote's kind. The next import exited with 0, and GET returned the old content, in 2 of 2 runs.

**Cause.** The first import derives sequences from dates, and those exceed a cluster's own. The check of the order refused only a delete marker that would sort below an older version.

**Fix.** A version that is current at the remote fails if it would sort below an imported one of the first term that is not newer. The error names that version. An equal date counts too: it marks a second copy, which would get the changes of `--update` in place of the current one.
A later term is exempt, because the writes of a promoted site outrank its former source's at any date.

| Option | Verdict |
|---|---|
| Derive the sequences of such keys again | The import would succeed, but every import from a cluster would need a listing here, and keep version IDs only for some keys. Not tried. |
| Keep the kind in `--replace` | An upgraded cluster could then never become a replica, and a second remote would have the same effect. |

**Cost.** Such a migration must continue in a new bucket, or after the deletion of the named versions. The failed import has added second copies of the noncurrent versions.

**The check first refused a valid restore.** A version that is current again at a replica in another store is imported under two IDs, and both were marked current. `clients.TestReplicaAtMinIORestoresTheHistory` failed if the higher one arrived first. Only that one is current now.

**Tests.** `shard.TestImportRefusesACurrentVersionBelowOneThatIsNotNewer` and `remote.TestOnlyTheSecondIDOfARepeatedVersionIsCurrent`.
