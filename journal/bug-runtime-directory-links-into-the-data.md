# A runtime directory that linked into the data directory was accepted

Found by a review.

The marker in `--runtime-dir` reveals a restored disk only if the restore does not include it. The check that it is outside `--data-dir` compared the paths as text,
while its twin for the metadata key followed symbolic links. Both now use `disk.IsInsideDirectory`, which follows the links in the longest existing prefix of each path,
since neither directory has to exist yet. A bind mount still hides the relation.

**Test.** `TestRuntimeDirectoryThatLinksIntoTheDataDirectoryIsRefused`.
