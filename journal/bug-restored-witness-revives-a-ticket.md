# A restored witness revived a used ticket

**Found by** an independent test of the core, in the unreleased [saved tickets](bug-shutdown-waits-for-absent-node.md). It broke I6.

## Symptom

Six nodes in zones a, b and c shut down, and their volumes were snapshotted. All but b1 returned and took writes. b2 was restored and healed, since it shares no group with b1.
Then a1 was restored, c1 failed and b1 returned. In three runs, 9 to 13 of 96 GETs returned an overwritten value, and shards diverged when c1 returned. No group ever had two restored voters at once.

## Cause

b2 loaded a1's ticket from its restored disk as unredeemed, and kept it after it had healed. With the unused ticket of b1, the copy of a1 had two of three.
The argument for saved tickets said that both nodes must be rolled back. It missed that they need not be rolled back at the same time.
In the model, a restored voter healed only with the whole group, whose records then exposed the copy, and the fourth node was never restored.

## Fix

A loaded ticket is marked in its file. The witness binds it to the first start of its owner from which it gets a probe, an answer to one, or a redemption. Probes and answers carry the sender's marker series for that.
A restored node has healed only after a probe of each co-voter, so by then no later copy can use its tickets. The rule does not ask whether the witness was restored, or has a token.

- The mark outlasts a restart, and a second clean stop saves either the binding or a ticket that is marked again.
- A witness that no longer votes with the owner can heal without a probe of it, so it deletes the ticket. So does one that has joined the owner's groups again and has no record of its own.
- A stopping owner gets a new ticket instead of a marked one.

## Options

| Option | Verdict |
|---|---|
| Delete the loaded tickets when a full check ends | After an honest shutdown, a group whose voters return first runs that check too, and a slower node would lose its tickets. It also misses a witness without a token. |
| Delete them on evidence of an earlier start of the witness | A start that accepted a redemption and then crashed may leave none. |
| Delete a ticket at the first probe of its owner | The probe can precede the redemption, which is repeated only once a second. |
| Trust no saved ticket after a reboot | Safe, but half of the keys of six nodes get 503 after a shutdown from which one does not return. |

## Cost

Nine bytes and a field number in each probe and answer, and one read of a ticket file for each peer and process. A witness that starts during the last second of the owner's stop binds the ticket to the ending start, so that ticket does not count after the owner's reboot.

## What remains

- Two voters that are restored in place to one shutdown at once serve without later writes, if they and the witnesses that missed their first start are a majority of the witnesses. That is a rolled-back majority. `TestKnownIssuePairRestoredToAShutdownServesWithoutLaterWrites` shows it.
- The same test of the core stopped twelve nodes zone by zone, and 10 to 16 of 192 keys then got 503 beside one absent node. The first node of the last zone takes its three running neighbors as witnesses, which save no ticket for it, so it needs all four others.
  Taking at most two such witnesses may fix that, and was not tried. `TestKnownIssueShutdownByZoneWaitsForOneOfTwelveNodes` shows it.

## Tests

The model's fourth node can now be restored, and heals by a probe of one voter. Without the rule it loses a write in 19 steps, and with it 329,806 states of two stops are safe. An exploration of three stops was ended at 6.8 GB, without a violation so far.
The model has no change of membership for this case.

`TestRestoredWitnessRevivesNoTicketAfterItHasHealed`, `multiraft.TestLoadedTicketAdmitsOnlyTheFirstStartThatTheWitnessHears`, and four guards of I6.
