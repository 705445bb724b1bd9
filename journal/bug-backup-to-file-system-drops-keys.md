# A backup to a file system silently dropped keys with an empty path segment

**Found by** an independent test of the operator's tools. With a directory as the remote, `album/1.jpg` and `album//1.jpg` became one file,
and a lone `/x` returned as `x`. Both `save-attributes` and rclone exited with 0. No release had the command.

**Cause.** The [check for omitted keys](bug-backup-omits-colliding-keys.md) assumed an S3 remote, which the manual did not require.

**Fix.** `save-attributes` names every key with an empty segment, except directory markers that a restore creates, and fails.
`--s3-remote` selects the earlier check, so that a bucket with `a//b` can still have a backup that succeeds.

| Option | Why not |
|---|---|
| Require an S3 remote in the manual | A mistake would stay silent until the restore. |
| Name only keys that collide | A lone key would still return under another name. |

**Cost.** One flag, which a bucket with such keys needs for an S3 remote.

**Check.** 150 random sets of 2 to 4 keys with slashes, dots, control characters and rclone's replacements for them, copied to a directory on Linux:
both commands succeeded for 100, and each of those was restored whole.

**Limits.** The command cannot see the remote, so the manual requires one that distinguishes case and Unicode normal forms. No other was tested.
The same test saw `rclone copy` to a Kavrel remote fail for metadata near the size limit and for a wrong `md5chksum`. That is not silent.

**Test.** `clients.TestSaveNamesEachKeyThatAFileSystemRemoteLoses`.
