# A restore left a public version of a private object

Found by an independent test of the backup fixes. The same test showed that a backup omitted the key `/` silently.

## Cause

To correct metadata, the restore copied the object onto itself and set the ACL on the copy. In a versioned bucket, deleting that version made the source current.

## Fix

The source becomes private first. `save-attributes` names the key `/`.

## Tests

`clients.TestRestoreLeavesNoPublicVersionOfAPrivateObject`, `TestDocumentedBackupRestoresEveryObjectWithItsMetadata`.
