# A running majority waits for the absent voter

**Found by** code review (the reboot) and an independent stress test (the clean stop). The clean stop is [fixed from four nodes on](bug-shutdown-waits-for-absent-node.md). Each remaining wait is the
price of noticing a restored disk. `kavrel node skip` ends it, and loses nothing unless a waiting node was restored.

In both cases two histories leave the running voters in the same state. Serving in the harmless one loses a write in the other.

## After a crash and a reboot

A is down, B has crashed and rebooted, and C runs.

| | History |
|---|---|
| Harmless | C is cut off. A and B crash, and B reboots. |
| Harmful | C is cut off, and B's disk is copied. A and B commit a write. Both crash, and B reboots from the copy. |

A reboot leaves only the disk, which is the same in both, and C has received the same messages. To tell them apart, C would have
to take part in each write, so no write could succeed while a node is down; or B needs a counter outside its disks that survives a
power loss, such as a TPM's, advanced at each sync.

`startupmodel.TestEveryRuleIsNecessary/a_full_check_awaits_both_peers` finds the loss if one answer suffices.

## After a clean stop of all nodes

A stops, then B, then C. A and B start again. B stopped while only C ran, so it left a token with C, and it waits for C although its marker matches.

When B stops, it cannot know which of two starts follows:

1. it reboots, and serves with C while A stays down, as during the maintenance of A;
2. it keeps its marker, and serves with A while C is down.

Suppose that both work. Copy B's disk after the stop, take the second start, and commit a write on A and B. Then stop both, start C,
and reboot B from the copy. B and C are in the state of the first start, so they serve without the write. C cannot release the token
at its own stop either, because no other voter runs to learn of that.

So only one can work. The first stays, since a reboot beside a failed node takes one absent node, and the second takes two different
ones in turn. `startupmodel.TestEveryRuleIsNecessary/a_marker_does_not_bypass_a_token` finds the loss if both do. Nodes that receive
SIGTERM together leave no tokens, and any two of them serve.

More nodes do not help. Shut all down, copy every disk, start all, and commit a write. Then stop all, and start all but A from the copies.
Those nodes are in the state that follows a shutdown from which A does not return, whatever they wrote at the stop. If they serve there, they serve here without a write that A has.
So a witness is useful only if it cannot have been restored, and after a reboot of all nodes each can. [Tickets](clean-stop-witnesses.md) cover the case in which enough nodes keep running.
This argument restores a majority, which the fault model excludes, so [saved tickets](bug-shutdown-waits-for-absent-node.md) now cover a shutdown too.

## After a restart of the token's holder

B leaves a token with C, and C then starts under a new lineage. B needs A too, because C may have been restored and have forgotten an earlier use of the token.
`startupmodel.TestEveryRuleIsNecessary/the_holder_has_kept_its_lineage` finds the loss without that rule.

A weaker rule was tried in the model: a holder still counts after a start with its own token, and only a full check ends that. It loses a write too.
B and C are copied after their clean stops. B starts, passes a full check while C is still unconfirmed, and commits a write with A. Both are restored.
A confirms C's unused token, C confirms B's, and the two serve without the write.
