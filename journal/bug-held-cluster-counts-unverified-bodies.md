# `node remove` counted unverified bodies below cluster version 3

Found by an independent test of a held cluster. One voter lacked bodies, and another was hashing adopted ones, of which some had rotted.
The third was removed without `--force`, which lost 25 of 400 objects.

## Cause

`Backlog.HasUnverifiedBodies` is not sent below version 3, so the report of the hashing voter showed no missing body.

## Fix

Below version 3, such a replica also reports `IsScanRequired`, which every release takes to mean that the counts are a lower bound.
Meanwhile `status` says that it is scanning, and `object damaged` does not count its copies.

The other omitted fields permit no deletion:

| Fields | Effect of their absence |
|---|---|
| `DiskStatus.IsStalled` | A stall counts only on a disk that is neither full nor draining. A stop can then cost availability. |
| `IsMetadataFull`, `IsMetadataCritical`, `MetadataCapacityBytes` | Placement ignores the metadata volume. |
| `RequiredIndexes`, `compareRequest.Receiver` | The check is stricter or takes longer. |
| `IntactFileCount`, `Duplicates` | `status` calls intact metadata damaged, and does not name a refused process. |
| `CommitSlowdown` | Repair is paced without the source's value. |

## Test

`TestRemovalDoesNotCountUnverifiedBodies`.
