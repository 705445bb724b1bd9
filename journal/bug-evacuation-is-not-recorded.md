# A move off a full metadata volume was not recorded

Found by an independent test of the placement fixes. `node drain` said "safe to remove" at once, and after the removal and one disk loss, 384 of 600 objects were lost.

## Cause

The new evacuation reused the placement's reason, which is none for a settled group. Such a move only reorders voters, so the map said that the empty target was complete.

## Fix

A settled voter takes the path of a move's source, which has a reason and requires its peers to be up.

## Tests

`replica.TestMovesEndWithEnoughSpaceAndNeverShareAZone` now checks that no move without a reason changes the voters.
