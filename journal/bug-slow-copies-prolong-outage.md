# Slow copies kept a gateway failing after an outage

Found by an independent test of the clients. After a shard had recovered, one gateway kept answering 503 to uploads whose chunks took over a second.

## Cause

After 10 s of failures without a success, a gateway gives each step on that shard only 1 s. The wait for a chunk's quorum counted a failure
every 200 ms, also while enough copies were running. So each upload timed out before the commit that would have ended the outage, and extended it.

## Fix

The wait counts no failure while unsuspected nodes are receiving enough copies for a quorum. It still ends after 10 s.

## Test

`gateway.TestSlowCopiesDoNotProlongAnOutage`.
