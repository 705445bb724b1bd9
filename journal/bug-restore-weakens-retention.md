# A restore replaced years of COMPLIANCE with the bucket's default

Found by an independent test of the operator's tools. In a bucket with a default of one day of GOVERNANCE, an object that was saved with
ten years of COMPLIANCE kept the default, and `restore-attributes` exited with 0.

## Cause

The copy gets the default retention. A change of mode needs `x-amz-bypass-governance-retention`, which the command never sent, and it
counted a refused change as kept.

## Fix

| Present | Saved | Result |
|---|---|---|
| Either mode | The same mode | The later date. |
| GOVERNANCE | COMPLIANCE | The saved retention, also if it ends earlier: COMPLIANCE until the default's date could not be undone. |
| COMPLIANCE | GOVERNANCE that ends no later | The present retention. |
| COMPLIANCE | GOVERNANCE that ends later | The command names the object and fails. The mode cannot change, and an extension could not be undone. |

## Test

`clients.TestRestoredRetentionIsNeverWeakerThanTheSavedOne`.
