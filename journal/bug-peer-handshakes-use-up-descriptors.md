# Unauthenticated peer connections took the last descriptor

**Found by** an independent test of storage.

**Symptom.** At a limit of 4,096 descriptors, idle connections to all three addresses ended a node, because Pebble could not open a file.

**Cause.** The peer address admitted 2,048 handshakes, whatever the descriptor limit.

**Fix.** It admits a quarter of the descriptors above 2,048, and at most 2,048. The same test now peaks near 2,620 descriptors.

**Cost.** Below 10,240 descriptors, fewer idle connections keep new peers out for the 10 s of a handshake: 511 at the lowest limit.
Authenticated peer connections are still not limited by the descriptors.

**Test.** `process.TestPeerHandshakesAreLimitedByTheDescriptors`. `transport.TestKnownIssueIdleConnectionsBlockNewPeerConnections` shows the cost.
