# A hung body disk kept its node from starting again

Found by an independent test of the storage layer, and by a review. It came with the lock on body directories.

## Symptom

With one of two disks frozen, SIGTERM stopped the node, and each start then ended with `another kavrel server uses it`. A restart inside the process, as for a salvage, was refused by its own lock.

## Cause

The `flock` was on the descriptor that directory calls use, and ended only with its last reference. A hung call held one, and a thread in state D keeps the descriptors of its process.
The simulated directory's `Lock` always succeeded.

## Fix

Unbinding a directory calls `flock(LOCK_UN)`. A shared lock for the calls that still run was considered, so that the next process would leave the disk `failed`.
It would exclude little: hung writes and punches never held the directory, and a new process appends to no old segment.

After SIGKILL, a thread in state D still holds the ports and the lock of the data directory, which no program can release.

## Tests

The simulated `Lock` now excludes like `flock`. `TestHungDirectoryCallKeepsNoLockAfterClose` opens the store again during a hang.
The simulation stops processes whose disk hangs, and fails if one leaves a lock.
