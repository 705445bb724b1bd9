# A control replica kept a hash for every version of the map

Two independent tests, of the core and of the limits, noted it while reading the code. Each change of the map added 16 bytes of memory and a row, for the life of the cluster.

**Fix.** From cluster version 5, a replica keeps the last 1,048,576 hashes, which is twelve days at one change a second. A change drops at most 64, so that a longer chain of an earlier version makes no large batch.

**Cost.** A node whose map is older than that takes the control group's without a proof that it descends from its own. If the group has also lost a change that this node has, nothing reports it.
Keeping the older hashes only on disk would retain the proof, but bound only the memory.

**Test.** `control.TestChainOfAControlReplicaIsBounded`.
