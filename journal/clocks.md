# Clocks

## Problem

The gateway stamped each command with its own clock, and the leader planned expiry by its own. With one of three nodes a
year ahead, a 30-day rule deleted 36 of 96 new objects, and 24 of 24 versions under COMPLIANCE retention could be deleted.
A slow gateway backdated a version by a year, which ends its default retention and makes it due for expiry.

## Options

Only the last was built. The others were rejected on paper.

| Option | Result |
|---|---|
| Ask the voters for their clocks with each command | A second round trip on every PUT, since a PUT dates a version. |
| Commit an agreed time to the log with each epoch | No new traffic, but it lags by a minute, and by a whole outage after one. A slow clock could backdate by that much. Kept as a maximum, one wrong agreement would never be undone. |
| Stop a node whose clock is off | A clock fault would cost a replica, and commands pass until it is noticed. |
| Carry the time in Raft heartbeats | Changes a wire format that the previous release shares, and followers learn nothing of each other before a failover. |
| Each node samples the voters of its shards every 3 s and extrapolates by its monotonic clock | Chosen. One call per peer, whatever the number of shards. Combining the samples takes 0.27 µs and no allocation per command (`BenchmarkComputeShardTime`). |

## Why two times

The median of three clocks is right if one is wrong. But a shard also serves with two voters, and of two clocks that
disagree neither can be trusted. Deleting needs the earlier one and dating needs the later one, so a command carries both.

The later of two clocks is not harmless either: with one voter down and one a year ahead, every new version would get a
year of COMPLIANCE retention that nobody can shorten. So the last sample of an absent voter still breaks that tie, however
old it is. It proves that a deadline has passed for only 30 s, because the clock may have been corrected since. A leader
that restarted during the absence has no such sample, and postdates.

A sample's upper bound includes its round trip. Used as it is, it would put `Last-Modified` into the future on a healthy
cluster with a slow link. The leader's own clock replaces it whenever the sample does not contradict that clock.

Default retention moved from the gateway into apply, since only the leader's stamp can start it.

## What the simulation found

In 3 of 200 schedules, a fast gateway refused a valid retention date as past, with a 400 that no SDK retries. The shard now
confirms that refusal. It does not check every date, because a short retention may end during a slow upload.

With the leader's own clock in place of the majority's, 3 of 100 schedules fail.
