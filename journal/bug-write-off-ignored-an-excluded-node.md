# A write-off deleted an object that an excluded node had

Found by an independent test of the operator's tools. The survivor of a recovery lacked its bodies, and a removed node returned with them.
`status` advised a write-off, which succeeded. The other 39 objects came back when that node was added again.

## Cause

The write-off asks every storage node that is not gone. An excluded node is gone, and accepts no such call.

## Fix

In a recovered cluster, a write-off first collects the foreign nodes that the members have met, at the cost of one round of reports. It is refused until each is added again
or named in `--ignore-node`, and `status` advises adding it. A stopped node counts for only a minute, because the operator has already declared it lost.

That list also kept a node for a minute after it was added again, so `status` advised stopping two members of three. An entry is now omitted if an answering member has both its name and its address.
The name alone would hide a former machine that runs beside its replacement.

## Tests

`TestWriteOffWaitsForARunningExcludedNode` and `health.TestNodeAddedAgainIsNotReportedAsExcluded`.
