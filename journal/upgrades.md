# Upgrades

## Problem

Commit f128536 applies a shard command that it does not know as a refusal, and skips unknown CBOR fields. An old follower
would so leave out what a new leader applies. It also never raised the stored format, so it would open newer rows.

## Options

| Option | Result |
|---|---|
| A `RaiseVersion` command, proposed by each leader after the map's version rises | Rejected. Until that entry commits, a gateway with the new map must wait or fall back, per shard. f128536 applies the command as a refusal and carries on. |
| A version field in every command | Removes the wait: the first command of a version is the entry that starts it. But f128536 skips the field. |
| The same, with the version in a prefix that is not CBOR (`ff`, version) | Chosen. f128536 stops at an entry that it cannot decode, and a later release can change the encoding behind the prefix. It costs two bytes per entry. |

The prefix matters in one window: a node reports version 2, is started with the old binary, and the cluster version rises
before that node has registered again. Its own map still says 1. The handshake refuses it once its peer has the new map, and the
prefix covers a peer that has the entry before the map. For the same reason the stored format rises with whichever arrives first.
A first version of the handshake also refused nodes without a cluster. They then never received the refusal that names the cause.

## Checks

- `TestReleasedClusterUpgradesAndReturnsUnderLoad` runs f128536 and this build in one cluster. It cannot see a row that differs
  between replicas while reads still agree.
- So `TestEntriesOfVersion1GiveTheRowsOfTheirRelease` replays logs with a hash of all rows after each entry. They were recorded at
  f128536 by a hook in the shard tests' `applyWithChanges` (`-rapid.checks 30`; at most 400 entries or 30 kB per log).
