# After a planned shutdown, a running majority waited for one absent node

**Found by** an independent test at scale. An [earlier analysis](bug-running-majority-waits-for-absent-voter.md) had called it unfixable.

## Symptom

Real processes had 48 keys, in 24 shards on six nodes and 6 on three. The table counts the readable ones while one node stayed absent.
A reboot deletes the runtime directory. A pod does that too, and has the `--stop-delay` of `deploy/kubernetes.yaml`. A restart keeps it, as `deploy/kavrel.service` does.

| Case | Six nodes, before | Six nodes, now | Three nodes, before and now |
|---|---|---|---|
| All stop together: restart | 48 | 48 | 48 |
| All stop together: reboot, pod | 22, 25 | 48 | 0 |
| All stop in turn: restart without the first, a middle one, the last | 48, 38, 24 | 48 | 48, 48, 0 |
| The same with a reboot | 27, 20, 19 | 48 | 0 |
| One fails, then all stop: restart | 48 | 48 | 48 |
| The same with a reboot | 17 | 48 | 0 |
| One fails before another's reboot or new pod | 48 | 48 | 48 |
| One fails during it | 48 | 48 | 0 |
| The same, and the node stops again before a voter has confirmed it: restart, reboot | 46, 47 | 48 | 48, 0 |

## Causes and fixes

| Cause | Fix |
|---|---|
| A stopping node issued no [ticket](clean-stop-witnesses.md), and the last nodes to stop found no witness. | A stopping node issues them, and gives one unasked to each co-voter. Running witnesses still come first. |
| A reboot ended the witness's tickets. | A clean stop moves them to the disk, and the next start moves them back. |
| A replica that stopped beside an absent voter named one holder, which might be the node that does not return. | With three witnesses, every voter leaves a token with tickets. |
| Both returning voters had ended their lineages, so neither counted for the other. | A voter counts if enough saved tickets have admitted its own start from that lineage. |
| A second clean stop replaced the tickets that an unused token named. | A witness issues an unredeemed ticket again. A start that has redeemed its tickets writes the new ones into the token. |

## What the earlier proof shows

It restores all nodes but one to the shutdown, in place. That is a rolled-back majority, which the fault model excludes, and which also serves if the last node is restored too.
So the rule had to be safe for every restore of a minority of each group, and to refuse as much beyond that as it can.

- **A witness saves only the tickets of nodes that vote in one of its groups.** Otherwise a node and its witnesses, say one zone, could be restored while no group loses its majority.
  So five nodes in three zones still wait after a reboot: four of them have only three co-voters among four witnesses. Leaving the fourth out fixed that, but made a restart wait for an absent zone, and was undone.
- **Only a clean stop saves them.** A snapshot of a running witness has none, and neither a copy of its files nor a disk behind its marker loads any.
- **A start redeems every ticket, also after its checks have ended.** Two voters that are restored together are then refused, unless the witnesses that were restored or missed their start are a majority.
- **A voter counts through its tickets only if most of its witnesses have stopped too.** While they keep running, the earlier rule holds.

This argument [missed a witness that is restored and heals first](bug-restored-witness-revives-a-ticket.md).

The residue is a cost: a pair that is restored in place to a clean stop, beside an absent voter, always waited before.

## The model

`test/startupmodel` has saved tickets, stops beside stopped voters, and stops of an unconfirmed voter.

| Exploration | States |
|---|---|
| Two stops among all voters, one of which is restored | 366,251 |
| Two voters that are restored in turn | 216,780 |
| A pair that is restored together, after starts that reached every witness | 183,137 |
| Three stops of one voter, also before its confirmation, with copies of its running disk | 390,199 |

**A wrong guess.** A restored pair was expected to be safe wherever the fourth node keeps running. The model lost a write in 25 steps: that node misses the first start, and the other restored voter brings back its saved ticket.
That exploration, and two with a third stop, took two minutes or did not end in 150 s, so `TestRestoredPairLosesAWriteIfAWitnessMissedItsStart` replays one such trace.

## A regression

An independent test of this fix rebooted one of five nodes beside an absent zone, and 23 to 28 of 48 keys got 503. Release 0.4.0 served. The node had kept the tickets that the zone's nodes offered at any earlier stop,
so two of its four witnesses were absent. An offer now ends when its sender redeems a ticket, or after two minutes. Within those, a clean stop of the zone and the reboot look like the start of a shutdown, and still wait.
`TestCleanRebootServesBesideAnAbsentZone` has both cases.

The same test showed that seven nodes in zones of 3, 2 and 2 wait after a shutdown and a reboot: a node of the first zone needs four of six witnesses, and only four are co-voters.

## Options

| Option | Verdict |
|---|---|
| A record of each stop in the control group | It has no majority when the last nodes stop, or when the first start. |
| Tickets that are issued in the background | A running witness would hold them for months, and a snapshot of it too if they were durable. |
| All witnesses but one, instead of a majority | It refuses more restores, but one further absent node blocks the start. |
| On three nodes, one fixed holder | It covers one of the two possible failures during a reboot, and loses the same one for every restart without a reboot. |

## Cost

- Nodes that stop together no longer start by their markers alone. With a marker, half of the witnesses suffice, because that intersects every majority, so any majority of up to eight nodes serves.
  In larger clusters the witnesses alternate between zones, so that an absent zone of three has at most three of seven.
- A node that restarts beside an absent voter needs half of its witnesses, or most after a reboot. It needed only the remaining voter.
- A stop makes one call to each co-voter, and one more sync.

## Tests

`TestShutdownServesWithoutOneNode`, `TestMajorityOfNodesServesAfterAShutdownWithoutAReboot`, `TestSecondCleanRebootServesBesideAFailedVoter`, `TestCopiesOfAShutdownStartOnlyOnce`,
`TestRefusedCopyGetsNoNewTicketsFromACleanStop` and `multiraft.TestSavedTicketIsRedeemedOnce`.
