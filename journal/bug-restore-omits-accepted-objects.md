# The documented restore did not return objects that the backup had accepted

**Found by** an independent test of the operator's tools, with three plain buckets. Each backup exited with 0.

| Object | The restore | Cause |
|---|---|---|
| `user1//trip/1.jpg`, S3 remote | Both copies exited with 0 and skipped it. | With `--files-from-raw`, rclone does not visit a directory below an empty segment. Only keys that began or ended with a slash had filter rules. |
| 8,100 bytes of metadata, file system | `MetadataTooLarge` | `--metadata` adds `mode`, `uid`, `gid`, `atime`, `btime` and `mtime`. |
| Over 5 GiB, versioned, file system | `restore-attributes` failed at every repetition, and the bucket stayed private. | It removed those entries by a copy onto itself, which is limited to 5 GiB if it adds a version. |

## Fixes

**Keys.** Every key with an empty segment gets a filter rule. That alone would make a cache of URLs quadratic, since rclone tries each rule on each key.
So one rule is now an alternation of sorted keys, up to 32 KiB. Listing 20,000 such keys with rclone 1.73 took 16.2 s (58 s of CPU) with a rule for each, and 0.8 s with 30 rules.

**Metadata.** An object with over 7 KiB gets a filter rule too, and that copy has no `--metadata`. `restore-attributes` sets it.

| Option | Assessment |
|---|---|
| Refuse the object in the backup | Earlier backups have it already. |
| No `--metadata` in either copy | A versioned bucket would get a second version of nearly every object. |
| A third list and a third copy | It changes the arguments of `list-saved-keys`. It would save a second version of keys with both an empty segment and metadata, and the manual's exception for files of format 1, which have no metadata. |

An object with exactly 8 KiB and no `Content-Type` had a further trap: the file has the default type, which counts only if it is sent. The restore now omits it.

**Size.** If the node refuses the copy of a multipart object with `InvalidRequest`, the restore copies it in parts. The size cannot decide that, because a change in place has no limit.
In a versioned bucket, rclone's four entries from a file system no longer count as a difference, which also ends the doubling of its space.
That alone would have passed the report's case, but not a large object whose `Expires` or storage class needs a correction.

Sixteen hostile headers, such as `x-amz-meta-mode: zzz`, were tried on both remotes. The backup refused one, and the restore returned the others.
On ext4, the backup fails with rclone's error for metadata above about 4 KiB, so the generated test uses 8 KiB only where the file system allows it.

**Tests.** `TestDocumentedRestoreReturnsGeneratedObjects` (`-round-trip.seed`) and `TestRestoreCorrectsAnObjectThatIsTooLargeToCopy` in `test/clients`, and `internal/backup/keylist_test.go`.
