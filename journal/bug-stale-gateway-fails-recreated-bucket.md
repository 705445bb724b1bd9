# A gateway that missed a bucket's recreation answered 503

An independent test saw it twice during rolling restarts. A simulated gateway that is cut off during the recreation shows it at each request that precedes its next map.

## Cause

The request ran under the record of the deleted bucket and met its seal. The gateway then fetched the map, and left the repetition to the client.

## Fix

A read starts again under the new record. A write, whose body has been consumed, moves to the new bucket if that routes its key to the same shard and has the
features that the write was validated against. Otherwise, and if it has already committed chunks, it still gets 503 without an effect.

## Test

`TestGatewayThatMissedARecreationServesTheNewBucket`.
