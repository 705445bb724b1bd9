# A key that cannot delete could destroy data

Known from the manual, and confirmed by an independent test of access control. The key tagged another client's object for expiry, and aborted another's upload.

## Cause

Both requests needed only the right to write.

## Fix

Such a key cannot set tags that a lifecycle rule selects, even a disabled one. A query first confirms that the gateway's rules are current.
From cluster version 3 an upload records its creator, and the key can abort, complete or add to no other's. It can abort none without
a creator, so none at all before version 3.

With versioning, its overwrite still starts a rule's `NoncurrentDays`. That period is the owner's chosen time to undo it, and refusing the
overwrite would break the set-up that the manual recommends.

## Tests

`s3api.TestKeyThatCannotDeleteSetsNoTagsThatExpire`, `TestKeyThatCannotDeleteChangesOnlyItsOwnUploads`.
