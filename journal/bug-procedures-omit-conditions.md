# Three procedures omitted a condition

**Found by** an independent test that followed the procedures literally under load, whole and interrupted.

## Cause

- With all disks full, the advised restart begins with `node ok-to-stop`, which then fails.
- "Upload the object again" would replace a healthy current version if the lost chunk belonged to an earlier one.
- The lifecycle rule that prepares for undoing deletes got 501 at cluster version 1.

## Fix

The manual states each condition. The same test measured 2 s in `object damaged --lost` for each shard with a few lost chunks, since it waits for bodies in flight on each node in turn.
Its answers are right, so that is unchanged.

## Tests

None; only the manual changed.
