# Departures from the first design

These were decided on paper before any code ran. Later entries measure them.

## The gateway fans bodies out

The first design sent a body to the leader, which forwarded it. Both ways move a body across the network the same
number of times when the gateway is not a replica (three), and fan-out saves one when it is a follower. Fan-out has one
body hop in the latency path instead of two, and it makes a replica's job one call: verify, sync, return a receipt. Large
uploads then need no second protocol. Its price is that the gateway must know the shard's epoch and members before it
uploads, which costs one small round trip when its cached route is over a minute old.

## CBOR instead of protobuf

Protobuf needs generated code and a second set of structs beside the domain types, with conversions both ways. CBOR with
integer keys has the same rules for evolution and works on the domain types directly. It costs reflection. Raft's own
messages stay protobuf.

## Replica IDs are derived, not allocated

The first design had the control group allocate replica IDs. An ID is now the node's random incarnation ID joined with
the membership generation. It cannot repeat, Raft messages need no table from replica to node, and a shard can change
its membership while the control group is down.

## Leaders drive their own membership

The control group stores only a target per group. The leader has what the steps depend on (match indexes, completeness),
so a central driver would have had to poll for it. The membership records the placement version that it worked towards,
so a new leader with an old map waits instead of undoing a move.

## No separate heartbeat for failover

A node-level detector at 250 ms to about 48 peers would send 200 messages a second from an idle node. Raft's heartbeats
at 500 ms are 32 a second for eight leaders, and already reach exactly the replicas that have to act. A broken connection
starts the election at once. A slow ring detector in `liveness` only decides when a node counts as lost.

## One goroutine per group

With 24 replicas on a node, Go's scheduler is the worker pool. Only the log sync is shared.

## Every new replica runs the start-up check

A disk image from before a replica's creation makes the node create that replica again, under its old ID, when the
leader next writes to it. The node cannot tell that from a real new learner, so both run the check. A learner skips the
term increase, because it has cast no vote that counts, and so does not depose the leader.

For five voters, a wiped voter does not count as an answer. Counting it would let B (rolled back) and C (wiped) hide a
write on A, B and C while A is absent, although only a minority lost a disk.

## The scan flag is derived

A durable `scanRequired` flag would have to be written atomically with a snapshot's ingestion, and cleared without
erasing a newer request. Instead a finished scan records the replica ID, snapshot index and disk loss token that it
started from. A scan is required while they differ from the current ones.
