# A file with a byte-order mark was refused without the cause

Found by an independent test of the operator's tools: `cluster import` and `restore-attributes` reported an invalid character.

## Cause

Windows editors add the mark, and PowerShell writes UTF-16. Only the reader of secrets removed it.

## Fix

The command line reads exports, attributes, verification state, secrets and trusted certificates through `unicode.BOMOverride`.

## Tests

`TestImportReadsAFileWithAByteOrderMark` in `cmd/kavrel`, `clients.TestRestoreReadsFormat1WithAByteOrderMark`.
