# Planning the holders of fragments

**Problem.** A shard has 12 holders, and a rebuild reads eight fragments for each that it restores, so the sets of one node must have many different peers.

- **Choice of a target.** It is the least loaded node that the zone limit allows, with a hashed jitter of one slot's weight. At 90 nodes and 720 shards, each node has 95 to 97 slots and shares sets with at least 87 others.
  Plain hashing was not built: it cannot respect the zone limit and the capacities with so few slots on a node.
- **Weights, not bytes.** Balance uses the expected size of a slot, because the bytes of a young cluster are noise that would cause moves. Bytes decide only whether a slot fits.
- **Movement.** In the test, a drain or a loss moves exactly that node's slots, and growth moves only what the new node ends with.
- **Durability before balance.** The zone limit ignores capacity. A small sixth zone takes two slots of each set until it is full, and only then do others take a third.
  That costs moves, but a limit from capacities would take "a zone and two more nodes" from a cluster of 17 equal nodes.
- **Absent nodes count for the limit,** so that an outage does not change it. A rebuild may exceed it, and the slots return with the zone.
