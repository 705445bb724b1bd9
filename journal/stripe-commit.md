# One log entry turns copies into a stripe

**Problem.** A transition replaces three copies by fragments on twelve other nodes. A crash of any node at any step must lose and leak nothing (P6).

**Decision.** The leader stores the fragments, has them read back, and only then proposes `CommitStripe`, which adds the stripe and removes its members from the chunk table.
A stripe's ID has an epoch like a chunk's, so an abandoned attempt is an ordinary orphan.

The design had two entries: commit the stripe, verify it, release the copies. That gives a chunk a third state, which repair, deletion, snapshots, recovery and every operator command must understand.
With one entry a chunk has copies or a stripe. The price is that a new leader repeats the stripes that were in flight.

- **A hash does not verify parity.** The leader hashes what it computed, so a wrong computation has a matching hash. Another node decodes M members from the stored parity and compares their committed hashes.
- **The queue holds versions, not chunks.** A lifecycle command then writes one row for an object of any size, and the leader finds the chunks of one object together, which [stripe selection](stripe-selection.md) needs.
- **Every voter confirms an orphaned fragment.** A holder has no log of the shard. A majority would do for Raft, but a forced recovery can continue from the one voter that was not asked. So space waits for an absent voter.
- **A recovery can go back before a coding.** The survivor's rows then name copies that are deleted. Data fragments are whole bodies, so the leader finds them by hash, and the recovery suspends orphan deletion until it has.
- **A split of a shard need move no fragment.** Fragments are addressed by space and stripe ID, and members are ordered by position. Both halves would keep the stripe's row and holders, and the voters of both would have to confirm an orphan.

**Bug.** A new wording of a refusal failed the replay of the released logs, because results are part of an entry's effect (I11). The old text stays.

**Cost.** A profile on 12 nodes gives about 5 CPU-seconds per GiB: half in the kernel's copies, 10% each in BLAKE3 and TLS, and 6% in Reed-Solomon.
Each byte is read, sent 1.5 times, written 1.5 times and read back 1.5 times, and crosses the network again for the decoding. A faster codec would not show.
