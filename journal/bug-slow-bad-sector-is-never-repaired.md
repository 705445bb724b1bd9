# A bad sector that failed slowly was never repaired

Found by an independent test of the storage layer.

## Symptom

One block gave EIO after 32 s, as on a drive without time-limited error recovery. Each `verify` took the disk out of service as hung.
The disk returned, the copy counted again, and `wait-healed` exited with 0.

## Cause

Only the caller of a read quarantined its copy, and it had left: because of the hang or, with three attempts of 6 s, because of a fetch's timeout of 15 s.
The error that arrived later was dropped. If the body was being indexed, every attachment hung at it, and the disk never entered service.
An audit that met such a sector in a footer hung the disk again after each return.

## Fix

A read of bodies carries their rows. If it ends with an I/O error after its caller has left, maintenance quarantines them without another read,
and no replica or holder of fragments is complete meanwhile. The error of a merged read counts against each body in the failed piece; a good one returns with its next read, or is replaced.
For five minutes, maintenance takes that error for the result of reading the copy. An audit that has hung is not repeated until a restart.

A general cache of failed ranges in the device was rejected. One late error during an outage of the whole disk would have made an intact header count as bad,
and sealing would have cut off its record.

## Limits

While no other copy exists, the retry of the quarantine hangs the disk once in about six minutes. A slow bad sector in a header that an attachment
must read keeps the disk out of service, so that repair replaces all its bodies.

## Tests

`TestBadSectorThatFailsAfterItsReaderHasLeftIsQuarantined` for single, merged and ranged reads, `TestSlowBadSectorInAnUnindexedBodyKeepsNoDiskOutOfService`
and `TestSlowBadSectorInAFooterHangsOneAuditOnly`. The simulation's hung disk now also fails the reads that it has blocked.
