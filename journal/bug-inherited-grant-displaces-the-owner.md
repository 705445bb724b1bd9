# The `inherited-*` grant displaced the owner's

An independent test of the clients found that 14 cases of Ceph's s3-tests pass on 1d27b62 and fail on later builds. The manual admitted one.

| Cases | Cause | Decision |
|---|---|---|
| Ten `test_cors_presigned_*` | They store and send the origin `example`. | No browser sends an origin without a scheme. The [refusal](bug-cors-rule-without-scheme-never-matches.md) is intended, and the upgrade steps name it. |
| `test_object_acl_default` and two `test_versioned_object_acl*` | They expect exactly one grant. | The [further grant](bug-s3cmd-stores-inherited-acl.md) is intended, and the changelog names it. |
| `test_object_acl` | It edits `Grants[0]` as the owner's, and got 501. | A regression: that was the owner's grant in both releases. |

## Fix

The `inherited-*` grant is last, so the others have their former indexes. `test_object_acl` now passes that step, and then fails on the number of grants.

## Test

`s3api.TestInheritedGrantIsLast`.
