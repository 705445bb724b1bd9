# A copy of a gateway ran beside its original

**Found by** independent tests of the core and of the operator's procedures.

**Symptom.** Two gateway-only nodes were started from one machine image. Both served, and `status` listed one. `key revoke` exited 0 while the other was paused.

**Cause.** Only storage nodes sent a [holder](bug-two-processes-share-a-node-id.md) in their handshakes, because the mechanism was built for votes.

**Fix.** The exception is removed. Peers pin only the senders of start-up probes, so a gateway's record is never durable: a copy is refused while the original answers, and replaces it otherwise.

**Cost.** One sync at a gateway's start. A gateway at a new address waits until its peers have failed to reach the old one.

**Test.** `TestCopyOfAGatewayRunsOnlyWithoutItsOriginal`.
