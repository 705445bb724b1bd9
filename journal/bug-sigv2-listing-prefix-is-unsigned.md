# The holder of a SigV2 listing URL could list any prefix

Known from the manual, and confirmed by an independent test of access control.

## Cause

SigV2 signs only subresources, and `prefix` is none.

## Fix

A SigV2 URL is refused for every operation that has an unsigned parameter. Refusing only a request with `prefix` would not help, because
removing it widens the listing too. The script that showed the bug expects the unchanged URL to work, so its set-up now fails with that refusal.
A copy without that expectation passes: neither a changed nor a removed prefix lists another key, and a SigV4 URL lists only its own prefix.

## Tests

`s3api.TestSigV2URLIsRefusedWhereItsSignatureIsAmbiguous`.
