# Nodes ignored the changes of a restored control group

**Found by** an independent test of the operator's tools. Of five nodes, two control voters were restored and the third was skipped. A new bucket then got 404, a revoked key
worked and a replacement could not join, while `cluster recover` found nothing to recover. With all three voters restored, `status` said HEALED. Commit 1d27b62 has it too.

## Cause

Nodes identify a map by its version. The restored group ran below theirs, and no member was left whose log could show the loss.

## Fix

A map ahead of the leader's, after a linearizable read, proves that committed changes are lost. The leader then stops the group, and `cluster recover` continues from the newest map.
It compares the version in each request of another node, and its own node's map. A control member fetches the newest map when it starts, and serves nothing as leader before that.

**Cost.** With a silent node, a control leader that has just started waits up to 3 s for it.

**Still open.** If every node with the newer map stays absent until the restored group has reached its version, nothing is noticed. Such a node then applies changes to its own map.
A fix needs a digest of each map's history in every change and request. `TestKnownIssueNodeKeepsTheMapOfALostHistory` shows it.

## Tests

`TestRestoredControlGroupContinuesFromTheNewestMap`.

The [epochs of the map](bug-forked-cluster-map.md) have since replaced the comparison of versions, and closed the open case.
