# `status` did not say that a node with a hung metadata disk was down

Found by an independent test of the rule that such a node counts as down. No release has that rule.

## Symptom

`/readyz` said that the disk hangs and referred to `status`, which called the node at most slow while its replicas were replaced.

## Cause

`status` called a node down only if it sent no report. A report needs no log sync.

## Fix

From cluster version 3, the report has the check that the liveness probe and `/readyz` use. `status` lists the problem `node_down`, and `node list`
and the console add `down` to the node's state. The map's flag was not used: it lags behind each return, and needs the control group.

## Tests

`TestVoterWhoseLogHangsIsReplaced`, `TestIdleNodeWhoseLogHangsIsNoRebuildTarget`.
