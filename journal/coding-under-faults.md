# Erasure coding under faults

All four came from reading the code and then building the case. Kills, wiped disks and corrupt segments on real processes found nothing.

## A recovery from before a recoding lost objects that nobody had deleted

With three copies, an old state of a shard still finds the body of every object that was not deleted since. Coding breaks that, because bodies move.
The move from copies to a stripe was handled: a chunk that no replica has is searched for by its hash among the fragments. The move from one stripe
to the next was not. The old state names a stripe whose fragments were collected, so its members were reported as lost, and `object write-off` accepted them,
while their bytes lay in the data fragments of the stripe that the recovery had forgotten. Nine objects of 3+2, six deleted: all three others were lost.

| Option | Result |
|---|---|
| A log entry that returns such a member to the chunk table, so that the existing search applies | a new command, and a rule for when it is safe |
| **The holder of the member's slot searches by hash, and stores the body under the old fragment ID** | no new state; the leader already codes the survivors of an undecodable stripe again |

The search reads every node's index of the shard's fragments, so a holder runs it only while the orphan deletion is suspended, which is as long as such
fragments exist. A write-off always runs it. `cluster resume-orphan-deletion` would have deleted those fragments at any moment, and `status` described them as
the bodies of lost objects. It is now refused until a shard that has fragments is healed. So is the removal of a drained node that has some, because a drain moves only the fragments of known stripes.

### The parity of a forgotten stripe

That search left each chunk with one fragment, and the lost voters of a recovery are usually holders too. The indexes of the nodes have the size and hash
of every remaining fragment. They lack three things: K, which absent data slots were empty, and the size of a lost member.

| Option | Result |
|---|---|
| Guess K and the empty slots | 70 decodes for one member in 8+4, and thousands in a wide code, because only the final hash refutes a guess |
| Store the row beside each parity fragment | a further body for each, with its own healing and garbage collection |
| **Put K, the first slot and the member count into the stripe's ID** | 15 of its 56 random bits; outlasts the loss of a holder's metadata too |

M is not needed: a Cauchy coefficient depends only on the two slots. A member is decoded to the size of the parity, and one incremental hash tries each
missing chunk's size beyond which there are only zeros. The leader, the holders and a write-off share that search (`DecodeOrphans`).
One call takes 32,768 references, because each call decodes every damaged stripe without a row. The cost that remains: while a chunk is really lost,
those stripes are decoded again in each pass, under the pacing, until it is written off.

## One full holder filled the others

A stripe fails if any holder refuses its fragment, and the other fragments then stay until their epoch has closed. The leader started every queued stripe
again each 3 s: the limit of four failures applied only after the memory had admitted all of them. With one holder returning ENOSPC, 30 queued chunks
(50 fragments) kept 4,040 orphans on the four other nodes, which is how a nearly full cluster would fill up.

Storing first on the holder that failed last would leave no garbage for a full disk, but as much as before for one that cannot read back. So the shard backs off
instead, from 3 s to a minute, and tries one stripe until one commits. A member that cannot be read stores nothing and causes no backoff, or one lost chunk would
slow the whole queue.

## Deletes freed nothing in a full cluster

A deleted member is freed by writing the others into a new stripe, which needs space on every holder. New stripes had the limit of repair, and repair reaches that
limit on a full node, since uploads continue on the other two voters. From then on no stripe of any shard with that holder could be written. With two of three members
of each stripe deleted, nothing was freed in 40 minutes. A first test passed without the fix, because its 256 KiB fragments fitted in the preallocated end of a segment.

New stripes may now use a quarter of the last reserve, which repair and moves cannot take. A metadata volume is low below half of it, so a shared volume stays above that.
A recoding always gets that space back, on the same holders. A transition gets it back only on the voters, so it can still stop on a holder that is a voter of few coded shards.

## `ok-to-stop` counted a holder whose disk had stalled

A holder confirms its fragments from its index, so it stays complete for the 30 s until a hung disk leaves service. The check for voters already looked at
stalled disks, and that for holders now does. The first guess was worse, and wrong: `wait-healed` also succeeded after the disk had left service, but
by then the slot had been rebuilt on another node.

## A recovered map did not know of the fragments

A recovery suspended a shard's orphan deletion only if the map had holders for it. A map from before the shard's first stripe has none, so the fragments,
which were the only copies, counted as orphans. The plan now also asks the nodes for their fragment spaces. Test: `TestRecoveryOfAMapFromBeforeTheFirstStripeKeepsTheFragments`.

A review found that fix right for the nodes that answer, and three more decisions that still trusted the map. None was seen on a cluster; each has a test of the pure function.

| Decision | Gap | Now |
|---|---|---|
| Suspending the orphan deletion | The holders were silent or had unmounted disks during the recovery, and returned later. | With a recovered map, such a node may have fragments of any shard. |
| `resume-orphan-deletion` | the same; a shard that has forgotten all its stripes also gives up its holders | the same |
| `node remove` | Between the recovery of the map and that of the shard, a holder looked drained. | Refused while it reports fragments of a shard without a current replica. |

Other suspects were harmless. A gateway gets a chunk's location from the shard, and asks every node if the map names no holder. A leader starts its encoder by its own rows, and adds the
holders again (`TestStripesOutlastTheHoldersInTheMap`). `unproven` finds coded chunks by their reference, and `discard` deletes only its file. `purge-orphaned` deletes as a client does (`TestPurgeFreesTheFragmentsOfALostBucket`).

## A full holder stopped its shard's transition for ever

The planner did move slots off a node that is short of space, with two gaps. It skipped an empty slot, because that frees nothing, and a slot is empty exactly when its
holder was full before the first stripe. And a complete slot never moved into another node's last 15%, which in a cluster that needs coding is all the space there is.

A node without any space now loses such slots too. Its target must have twice the slot's size free: with an exact fit, the target would be full in turn and send the slot back.
New stripes still wait for the end of the move. Storing only on the incoming holder would be sooner, but would leave the old holder incomplete if the move is canceled.

## Memory and pacing had gaps

| Gap | Fix |
|---|---|
| A holder read every fragment that its peers asked for, and queued the answers behind `repair-rate`: by arithmetic, four from each of 90 nodes, or 1.4 GB. | Reads are admitted, and count until the transport releases the buffer. A local caller is exempt: it keeps its sources while it waits for other nodes, which could deadlock. |
| A recoding decoded up to K lost members at once, outside any limit. | A holder decodes them, as for a rebuild. |
| The check of parity counted K+1 bodies and held K+M. Rehashes counted nothing. | Both count. |
| With `--memory 128MiB`, nodes reached 197 MiB, and 173 with those fixes, because each kind of work takes at least one stripe. With 256 MiB they reached 226 before the fixes. | A stripe above a fifth of the memory is refused. Streaming the members would still need M+1 bodies for each kind. |
| The rehash of new fragments was not paced. A replication read coded chunks as a client, and decoded them in the clients' memory. | Both are background work. |
| Each paced operation starts after at most 2 s, so the floor of coding grew with `--memory`: about 430 MB/s of I/O on each node with 16 GiB, by arithmetic. | The shares end at 320 MiB. |

The shares of coding come on top of those of the other parts, which sum to 87%. A node on which all are full at once would exceed `--memory`; no run has come near that.
