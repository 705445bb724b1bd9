# A gateway without a map trusted its own clock

Found by the simulation, in about one schedule of 500.

## Symptom

A wiped node with a slow clock refused correctly signed requests with `RequestTimeTooSkewed` until it had rejoined.

## Cause

A node [compares its clock with its peers'](bug-slow-gateway-accepts-expired-signature.md), unless it is the only live storage node.
A node without a map lists no peers, so it passed as that one.

## Fix

The request waits for a map and a sample, and gets 503 after ten seconds without them.

## Test

`TestGatewayWithoutAMapDoesNotTrustItsSlowClock`.
