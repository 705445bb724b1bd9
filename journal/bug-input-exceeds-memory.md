# Ordinary input took a node to five times its memory

Found by independent tests of access control, storage and stress, each at `--memory 256MiB`.

## Cause

Several buffers were bounded by count, or not at all. The Raft entry cache has its own file.

## Fix

| Memory | Bound |
|---|---|
| Listings that wait for slow clients; complete XML bodies | 3% of `--memory`, at least 16 MiB; then `SlowDown`. 3,000 stalled listings peak at 195 MiB. |
| XML attributes | A tag with over 2,048 equal signs is refused before it is parsed. |
| Overlong ETags of parts | Refused by the gateway. |
| The map's history | A KiB of bucket or key records counts as a record, which gives 4 MiB. |
| Reads of a hung disk whose callers have left | 16 MiB per disk; further reads wait, within their callers' budgets. Opens count too, which bounds their threads. |

Refusing those reads instead would fail downloads from a merely busy disk, on which hedged reads are abandoned all the time.

## Tests

`s3api.TestStalledXMLResponsesShareOneBudget`, `s3api.TestManyXMLAttributesAreRefusedBeforeTheyAreParsed`, `control.TestHistoryIsBoundedInBytes`,
`chunkstore.TestHungDiskHoldsFewAbandonedReads`.
