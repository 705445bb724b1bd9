# One zone's fast clocks made correct gateways refuse requests

Found by an independent test. It came with the [comparison of clocks](bug-slow-gateway-accepts-expired-signature.md), and is in no release.

## Symptom

Two of four nodes, both in one of three zones, were an hour ahead. The other two answered `RequestTimeTooSkewed`, also after that zone was shut down.

## Cause

A gateway took the upper median of its own and four peers' clocks, whatever their zones. An absent peer's sample counted like any other.

## Fix

A gateway advances its time only to what a strict majority of the votes has reached. With three or more zones, each zone has one vote, and the
gateway's own clock votes for its zone. With fewer, each node has one. Absent peers count only while fewer than three votes are current.

Ignoring absent peers altogether would make a gateway answer 503 whenever one of three clocks is wrong and one node is down.

## Test

`replica.TestNodeClockFollowsAMajorityOfZones`.
