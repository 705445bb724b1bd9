# An adopted body counted as a copy without being hashed

**Found by** the simulation, whose check was then relaxed, and again by an independent test of storage.

**Symptom.** One byte of a body rotted, and the node was rebuilt with empty metadata. `wait-healed` succeeded, and `verify` then
found the body corrupt. In a move, the outgoing replica deleted its good copy for such a body.

**Cause.** Completeness asked only whether the index names each body. The index of a wiped node comes from segment footers, and
a node can have index rows from an earlier replica, or from an old image of its metadata after the bodies were freed.

**Fix.** Each body that is indexed from a footer, and each that a node has when a new replica begins its first scan, enters a durable
unverified set. The replica hashes them beside its backfill, in the scrub's I/O class but whatever `scrub-rate` says, and is not
complete until the set is empty. They serve reads and fetches meanwhile, which hash them anyway.

| Option | Verdict |
|---|---|
| Hash while the index is rebuilt | The node would be down for days. |
| Hash within the reference scan | Chunks with one copy would wait for it. |
| Drop adopted bodies and fetch them again | They may be the last copies. |

**Cost.** A node that keeps its bodies and loses its metadata reads them all once before it is healed. An upgrade reads none.

Rot in a copy that was verified when its replica stored it stays unknown until something reads it.

**Tests.** `TestRebuildHashesTheBodiesThatItAdopts`, `TestBodiesOfAReturnedDiskAreHashed`, `TestMoveHashesTheBodiesOfAnEarlierReplica`.
