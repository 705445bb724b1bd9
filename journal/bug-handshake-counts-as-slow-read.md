# A handshake counted as a slow read

Found by repeating the scenarios: `TestSlowGatewayMarksNoPeerAsSlow` failed in 4 of 75 runs with "a healthy cluster needs no probe".

## Cause

A gateway's first reads are hedged after 5 ms. A read that must open its connection takes four round trips, up to 6.4 ms in the simulation.
Since a hedge [starts an examination](bug-gateway-keeps-reading-from-overloaded-node.md), the gateway and the shard's members then probed a healthy node.

## Fix

A source without an open connection has 5 ms more. In the scenario's first second, 19 of 316 runs had a hedge before; now none of 291 has a hedge or a probe.
A read from a slow node to which the gateway has no connection takes 5 ms longer.

To hedge such a read without an examination would miss a node whose link is slow, as `TestHedgedReadExaminesItsSource` showed.

## Tests

`gateway.TestHandshakeWithAHealthySourceCausesNoHedge`.
