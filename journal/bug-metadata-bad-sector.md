# An unreadable metadata sector was not salvaged

Found by an independent test of the storage layer.

## Symptom

With EIO in one sector of a table, the node exited at every start, or led a shard and answered 503 while `status` said
HEALED. EIO in the manifest or a log, or a flipped bit in `OPTIONS-*`, prevented every start.

## Cause

Only a wrong checksum or an absent file counted as damage. The scrub and the salvage had the opposite fault: they took two
immediate EIOs, or one, for damage, so an outage of the device could cost intact rows.

## Fix

One file system layer decides for all readers. It repeats a failed read, open or stat six times in three seconds, and
before each repetition reads another file from the device, bypassing the page cache. If all of those succeed, it marks the error as
corruption, and the existing salvage takes over. Otherwise the error stays an ordinary one, and nothing is salvaged.
The options file holds no row, so Pebble no longer reads it.

A read of a bad sector now takes three seconds before the salvage starts.

`TestOnlyARepeatedErrorOfTheFileIsDamage` required that two bare EIOs are damage. It now requires the opposite, and that a
confirmed one is.

## Tests

`TestDamageToAnyFileKeepsAllRowsOrIsCorruption`, `TestBadSectorIsFoundWhileOpen`, `TestErrorThatIsNoDamageCostsNoRow` and
`TestDeviceOutageIsNoCorruptionWhileOpen` in `internal/metastore`; `TestBadSectorInAnyMetadataFileHeals` in `test/scenarios`.
