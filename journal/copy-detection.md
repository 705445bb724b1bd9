# A copied data directory counts as rolled back

**Problem.** After a reboot the marker is gone, so a restored disk and one that lost power looked the same, and both ran the full check. That check is
right for one restored voter. Two restored voters beside a lagging one elected a leader and served without their later writes, and so did
one restored, one wiped and one lagging voter in a membership that the cluster had long left. Most second histories began that way.
Each earlier fix looked for the difference afterwards, among the peers. But a restore from files is not identical to its original.

## The origin file

`metadata/origin` names its own birth time. Linux has no call that sets one, so a copy has another.

| Restore, on ext4 | A constant file | A replaced file |
|---|---|---|
| A new directory from `cp -a` or tar | detected | detected |
| `cp -a` over the existing files | missed: the file and its content are unchanged | detected |
| A tool that skips unchanged files | missed | detected |
| Hard links (`cp -al`) | missed | detected, by the birth time of the directory |
| A snapshot of the volume | missed | missed |

So the node replaces it at each start and once a minute. It writes and syncs a new file and renames that, so a power loss leaves one that matches.
It replaces the file only after the start has synced its verdict into each replica's rows; in the other order, a crash would turn a copy into an original.

| Option | Verdict |
|---|---|
| Compare the inode number too | Dropped. ext4 gives a replaced file its number back at the next replacement, so equal numbers prove nothing. Different ones are a false alarm on file systems that number files at each mount. The birth time decides both cases alone. |
| A sequence number of the file in the metadata | Needed only if the file is outside the metadata directory. It also makes the renewal two writes that a crash can separate. |
| The change time | `chown` and `chmod` move it. Kubernetes can do that to a whole volume at each start. |
| The device's serial number, for snapshots restored to a new volume | Not built. It could not be tested here, and a false alarm on two of three nodes would stop their shards. |
| Trust an original directory, and skip the full check after a reboot | Rejected. A rollback in place beside an absent voter then loses a write. |

macOS lets a copy keep its birth time, so nothing is detected there. A salvage makes a new directory. It writes a new file there for an original, and links that of a copy, which keeps the verdict.
The file exists from cluster version 4 on, so a release that would not replace it never meets one.

## Moving a whole cluster

If every copy were rolled back, a cluster that is moved with `cp` or rsync would need `cluster recover`. So a copy first asks the other voters.
If all are copies, it runs the full check; if one is an original or was wiped, it is rolled back.

The obvious form, "answer as a copy while undecided", fails in the model's first state: the first voter decides, the other two then see an original,
and the group stops. A replica therefore answers as a copy until its log changes. That takes a leader, and thus a majority that has durably decided already.

`test/startupmodel` finds a lost write without the first rule, and a needless recovery without either of the other two. Its three new explorations
(one copy, a restored pair, and a moved group with a crash) find no violation.

## A copy that evicted the running node

A member that reached the copy but not the original pinned the copy with its first probe, and later stopped the original. Two changes end that:

- A restarted replica probes without a lineage, which pins nothing, until it has enough answers for its full check. A peer that hears the original does not answer it.
  At first only a detected copy did that, which left volume snapshots out. Doing it always costs a round trip and a sync for each full check.
- The pinned process is not stopped for a holder that was never pinned, and is admitted again once that one is gone. The peer's crash has the same
  effect on its record, so the holder model needed no new step.

Admitting the pinned process at once, in place of an answering holder, was rejected. A former peer that never pins a moved node would then stop it
for its predecessor.

## What remains

- A snapshot of the volume and a rollback in place keep the birth times. They get the full check, as before. Such a majority has, byte for byte, the disks of one that lost power
  at the time of the snapshot, which must serve. Only a device's serial number could tell a new volume, and a live migration of storage changes that too.
- All voters of an earlier membership, restored together, pass as a moved cluster until they reach a later node.
- A copy takes over if every other voter of one of its groups has lost contact with the original. That is how a move from a dead machine looks.
  A volume snapshot that has a token needs only its holders.
- The old directory of a moved node is the original, so in one case [it can still evict that node](bug-replaced-peer-evicts-moved-node.md).
- A group of three voters with one wiped needs a recovery if one more is replaced by a copy. So did [a group of two](bug-false-copy-alarms.md).
