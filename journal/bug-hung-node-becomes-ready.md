# A node with a hung metadata disk became ready again

**Found by** an independent test of the rule that such a node counts as down. After 35 s, its `/readyz` returned from 503 to 200.

## Cause

Peers stop examining a node that is down, so their verdicts that it was slow expired.

## Fix

`/readyz` checks the hang itself.

## Tests

`TestVoterWhoseLogHangsIsReplaced`.
