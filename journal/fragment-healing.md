# Holders heal themselves, and other nodes decode

**Problem.** A holder is no replica of the shard. It must learn what it should have, and a lost node's slots all go to its own zone, whose few nodes would read K bytes for each restored one.

- **Holders are in the cluster map, and stripes in the shard.** A stripe row names no node, so a move writes no row of the shard, and gateways route from the map that they have.
  An old holder deletes a moved fragment only if the successor has it and a map that is not older. Otherwise two nodes with different maps could each delete for the other.
- **A cursor by epoch replaces a queue.** Stripe IDs begin with their epoch, and no stripe commits in a closed one. A holder compares only the open epochs again, and starts over after a loss. No list of missing fragments can be lost.
- **The holder of another fragment decodes.** It has one source on its own disk, and the new holder receives one byte per restored byte. The result is checked against the committed hash, so the decoder is not trusted.

**Bug.** Drains moved a slot only while all holders of the shard were complete. A full or draining holder that could not complete its own slot therefore kept it for ever.
The incomplete slot itself may now leave, and a move to a node that has become full is canceled.

**Two stalls** appeared only with 24 shards on real processes. A holder admits about nine bodies of 4 MB at once, and each refusal failed a whole stripe, whose other fragments became garbage. Background calls now retry a refusal.
And a short backfill left its last rate on the connection for ever, which fragment reads then inherited. That rate now expires after 5 s.

**Miss.** The target of recoding counted fragments only. At 2 GB a node, the ballast and the metadata files add 0.06 bytes per live byte, so a shard within the target left the cluster above 1.6. The target now includes its share of them.
That is not enough for a small cluster: with 0.9 GB of live bytes a node they add 0.10, and even perfect stripes give 1.60.
