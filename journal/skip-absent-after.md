# Skipping an absent voter without an operator

After a power loss from which one of six nodes did not return, 44 of 96 keys were readable until `node skip`. [No rule](bug-running-majority-waits-for-absent-voter.md) can end that wait
and keep I6. But the operator who runs that command accepts the same risk with less evidence than the nodes can collect. So `skip-absent-after` does it for them, and is off by default.

## The evidence

| Condition | Excludes |
|---|---|
| The origin file shows that the directory is the original. | A restore from files. Without birth times there is no such evidence, and no skip. |
| No node has received a later beacon. | A rollback in place, unless the image is from the last second or two. |
| An answering node has received one of the disk's last three beacons. | An image from a time in which nobody heard the node, where the previous condition says nothing. |
| A majority of the group has recorded the lineage on the disk. | A start after the image. |
| The replica had [finished the check](bug-automatic-skip-at-a-second-start.md) of its previous start. | A second reboot, after which the beacons of the refused start would pass. |
| The absent voter has never answered this process. | Discarding a log that is known to be longer. |

`scenarios.TestSkipAbsentAfterRefusesARestoredDisk` has a case for each of the first four, and starts twice in each. `test/startupmodel` does not model these rules, and the random schedules
leave the setting off, since their rollbacks can lose a write under it.

With six processes and a setting of 30 s, all 96 keys were readable within 50 s, after a power loss and after a planned shutdown.

## Beacons

The first design sent the sync position. An idle log syncs every 30 s, so a power loss just after a sync would leave no evidence, and a receiver that saved a position through its log would change its own.
Comparing times instead needs a clock. A beacon is a plain counter in one row, which also holds the counters received from others. It costs one sync and up to eight small messages
per second and node, and nothing while the setting is off. The row is then deleted, because the disk changes without a beacon.

A receiver keeps the last beacon of the sender's previous process too. Otherwise a starting node would overwrite its own evidence, or would have to stay silent while its other groups commit.

## What still waits

The first test stopped six nodes in turn, and failed: the last node ended at beacon 21, and the others had received 14. That is the third condition at work, so a shutdown must stop the nodes together.
A node that restarts again while it waits also needs the operator.

## What it can lose

B is copied in place, and within two seconds C and every other node but A stop hearing it. A and B commit a write, A fails, and B reboots from the copy. The write is lost.
So is one that a device drops at a power loss although it was synced, if its other holder is the absent node.
