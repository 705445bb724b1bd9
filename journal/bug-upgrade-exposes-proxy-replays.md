# At cluster version 1, a replay by the earlier nginx.conf takes effect twice

An independent test of the [fix for forked clients](bug-version-1-keeps-faults.md) broke nginx's connections after each DELETE had committed.
The replays deleted 24 of 24 newer objects. Both earlier releases lose none at version 1.

## Cause

That file adds no request ID, so a replay [cannot be told from a forked client's call](bug-proxy-replay-applies-twice.md#a-proxy-that-adds-no-id).
Version 1 took both for a replay. It now takes both for a new call, as version 2 does.

## Why the change stays

The earlier choice loses a forked client's writes without any fault. This one needs a broken connection, and a write to the same key before the replay.
It can also be avoided: the upgrade steps now add the header before the first restart. With it, the same test loses none of 24, on this build and on f128536.

## Test

`replayed_attempt_takes_effect_twice.py` is expected to fail.
