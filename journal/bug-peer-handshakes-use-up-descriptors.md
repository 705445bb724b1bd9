# Unauthenticated peer connections took the last descriptor

**Found by** an independent test of storage.

**Symptom.** At a limit of 4,096 descriptors, idle connections to all three addresses ended a node, because Pebble could not open a file.

**Cause.** The peer address admitted 2,048 handshakes, whatever the descriptor limit.

**Fix.** It admits a quarter of the descriptors above 2,048, and at most 2,048. The same test now peaks near 2,620 descriptors.

**Second fix.** That let 511 idle connections keep new peers out for the 10 s of a handshake. At the limit, a new connection now closes the oldest one that has waited 0.5 s for its peer.
Closing the oldest regardless was not tried: in a burst of real peers, that is the one nearest to its end, so none might finish. A handshake that waits for this node's processor is never idle.

**Cost.** More than twice the limit in new connections per second still competes with new peers. Authenticated peer connections are not limited by the descriptors.

**Tests.** `process.TestPeerHandshakesAreLimitedByTheDescriptors`, `transport.TestNewPeerConnectionClosesTheOldestIdleConnection` and `transport.TestNewPeerConnectionClosesNoRecentHandshake`.
