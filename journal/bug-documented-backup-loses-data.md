# The manual's backup and copy-back commands lost data

Found by an independent test of the operator's tools. Every command exited with 0.

## Cause and fix

| Symptom | Cause in rclone 1.73 | Fix |
|---|---|---|
| One of two keys was absent | It normalizes Unicode when it compares names. | `--no-unicode-normalization` |
| An overwrite or new metadata was not copied | It compares the size and `x-amz-meta-mtime`. | `--ignore-times` |
| `Expires` and the metadata `tier` were lost | It drops or interprets them. | The attributes file (format 2) has the metadata, and the restore copies an object that differs onto itself. |
| Directory markers were lost | It takes them for directories. | The restore creates them from the file. |
| `a/./b` and `a/../b` were lost | It cleans paths. | `save-attributes` names them and fails. Empty ones are restored. |
| The copy-back replaced newer objects | It copies whatever differs. | `--ignore-existing`, and `If-None-Match: *` for uploads after its listing. |

Of 33 sets of unusual keys, rclone also failed on those with a NUL or a single U+201B, but with a nonzero status.

`--ignore-times` makes every backup a full copy. `--checksum` compares multipart objects by size alone, and
`--update --use-server-modtime` misses an overwrite during the previous copy, so neither can be the default. In a bucket with versioning,
corrected metadata costs a second version.

## What remains

A backup has no noncurrent versions, version IDs or checksums. S3 has no request that sets a version ID, and the documented copy carries neither of
the others, so that needs a copy tool and a format of Kavrel's own. `save-attributes` counts the noncurrent versions.

## Tests

`clients.TestDocumentedBackupRestoresEveryObjectWithItsMetadata` and `TestDocumentedCopyBackReplacesNoObject` run the manual's own text.
The two scripts that showed the bugs contain the earlier commands, and still fail. Copies with the manual's commands pass.
