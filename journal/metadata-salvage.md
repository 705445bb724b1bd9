# Containing a bad metadata block

## Problem

A node keeps all its replicas in one Pebble database. In the first release, one failed checksum ended the process, and the
next start renamed the whole directory and drew a new node ID. One bad byte and one wiped node cost every group its
majority. With one bad byte on each of two nodes, in different shards, and the third node briefly down, `cluster recover`
lost 60 of 60 new writes, although every row of them was readable somewhere.

## Removing the bad block

| Option | Result |
|---|---|
| Excise the damaged range from the running database | Not built. Pebble 2.1 opens a local table to compute the bounds of what remains, so a bad footer or index can be excised only with the table's whole range. A level-0 table spans nearly every key space. The chunk store and the map would also have to be rebuilt under their users. |
| One database for each replica | Not built. It gives up the single sync that all groups share. |
| Restart the node and copy the readable rows to a new database | Chosen. One path handles bad blocks, bad footers and absent tables, and the damaged directory stays as it was. |

The copy costs an outage of the node and space for a second database. 5 million rows in 436 MB took 6.1, 6.1 and 6.8 s on
four cores of a shared virtual machine with ext4, and one inverted byte lost 32 rows. By extrapolation, a node with 50
million bodies and three rows for each is down for three minutes.

An iterator fails at a bad block even where another level has the key, so it never returns an older value. The salvage
reads each range forward and then backward, and what neither direction reaches is unreadable. It repeats that between the
boundaries of key spaces, groups and damaged tables, which reaches the rows between two bad blocks.

- The first version took the tables' boundaries from `SSTables`, which fails if a file is absent. They now come from the
  corruption errors.
- In a small database, one block holds the identity, or the local map and every group's Raft rows. So the node ID is also
  the name of an empty file, and a lost map is copied from the control replica. That copy was first made at start-up, which
  left a single node without any map: the same block had quarantined its control replica.
- The process no longer exits, so the failed read returns to Pebble. Its level-0 compaction and its statistics job then
  retried without a pause: one simulated node logged 139 MB in a minute and stopped the clock. Later failed reads now wait 100 ms.

## The damaged replica

| Option | Result |
|---|---|
| Keep the ID, empty the replica and mark it as rolled back | Built first, but it breaks the rule that no ID takes part again after corruption. It remains for cluster version 1, whose leaders cannot replace a replica. |
| A new replica ID on the same node | Chosen. The emptied replica only answers probes, and its own ask the leader to remove it. A node hosts one member, so a group of three passes through two voters; it needed both of those anyway. |

If Raft rows are unreadable, the node cannot know which replicas it had. From then on it has the first replica of each group
replaced and creates every replica as rolled back, which costs two membership changes and one election.

## Recovery

Choosing the longest log alone would be wrong: a quarantined replica that is one entry ahead would replace an intact one
and lose a block of old objects. So a survivor takes only the newer entries whenever the quarantined log, of 8,192 entries
or more, reaches back to its applied index. Otherwise the group restarts from the quarantined rows in a new generation,
and the survivors are quarantined so that their rows stay on disk.

Filling the gap from an older survivor was rejected. Its object rows could name chunks that the newer rows have scheduled
for collection, so an object would read correctly at first and fail later.

The suspension of orphan deletion is in the cluster map, not in the shard's state, because a node that no longer hosts the
shard deletes its bodies too. A replica deletes no orphan while its map is older than its membership.

A damaged manifest or write-ahead log costs the node its identity, because any row may then be out of date. Its replicas are
still saved, from a read-only view that ends at the first damaged record and replays no log after a gap. The new incarnation
cannot join while the control group lacks a majority, so the recovery asks it by address and waits for it before the shards.

## Not done

- A cluster whose every node has manifest or log damage has no map, and so cannot run a recovery.
- A recovery takes the state from one quarantined replica, and does not merge two.
