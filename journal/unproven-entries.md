# A former replica keeps unproven entries instead of waiting

**Problem.** Before a replica accepted its removal, it asked its former voters whether they had continued without the move, and waited for the silent ones.
[Three rounds of fixes](bug-equal-term-records-lose-writes.md) still left three lost writes, each with a test. The wait also blocked rebuilds onto a
returned node while its former peers were in maintenance, with no restore at all. The journal had shown that no answer can decide the last case:
an acknowledged write of restored voters and the proposal of a crashed leader leave the same disks.

**Decision.** Nothing has to be decided if both are kept. The replica writes the entries in doubt to `unproven/`, its node keeps the shard's bodies, and it
yields. `checkVotersForRestore`, `checkVotersForRecord` and their status warning are deleted. The three tests now find their write in that file.

## What counts as proven

The difficulty is the ordinary replacement, which must leave nothing for an operator.

| Option | Verdict |
|---|---|
| A hash for every entry | Exact, but it grows without bound, and each snapshot would carry it. |
| A hash for each epoch, with the rest unproven | Every node that returns after its replacement has up to a minute of unproven writes. Looking them up in the shard does not help: a key that was overwritten since looks like a lost one. |
| Also count a term as settled if the shard has a record of it | Chosen. |

A record has a random proposal ID, so an equal one shows that both logs had the same leader process in that term. By Raft's own argument, each of its other
entries is then in the shard's log or was never committed. Restored voters restart, so they write in a term whose record the shard lacks. The argument
fails only for a leader that returns to a memory image, and for a recovery. After a recovery, the term is settled only up to the survivor's log.

The ordinary case that is left is a leader that was cut off during the first write of its term. The gateway proposes the same chunks to the next leader,
so the node finds them in the shard and deletes the file by itself. An operator sees it only if that request failed, or the key has changed since.

## Epoch records

A memory image continues its term, so the term records stay equal. Each replica therefore also records the entry that opens each upload epoch.
Different records for one epoch stop both sides. They also give a replica a common point when over 512 terms have passed.

| Option | Verdict |
|---|---|
| A running hash of all entries | Not needed, since one entry with a random ID stands for the log before it. All replicas would also have to start it at one index. |
| Every epoch of 30 days, in a table of the shard | 43,200 rows per replica, and an end after which nothing is proven. |
| Thin the records out with their age | Chosen. 16 for each doubling are under 256 after three months, and fit in the row that snapshots carry already. |

A record stays if its epoch is a multiple of a power of two that grows with its age, so any two replicas keep common ones.
A fork is found if it lasted a sixteenth of the time since it began, and at least until the next epoch.

## Costs and limits

- While a file exists, its node deletes no unreferenced body of that shard, also none that the shard has elsewhere. One flag per shard is simpler than
  a list of chunks, and covers the parts that a kept completion refers to.
- A replica without any common record, as after `--recreate`, saves its whole state. Only an operator deletes that.
- No command writes a kept object back. The list names the keys, so that their sources can send them again.
- Restored voters that took no write and have no leader are now removed without a stop, where they stopped their healthy shard before.
- The writes of a memory image since its last epoch record are still discarded. That fault is outside the model.
- At cluster version 3 the answer has no records, so only an unapplied entry that the peer reports as missing is kept.
