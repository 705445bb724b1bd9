# The second site: one write, hidden versions and terms

## Problem

A replica must keep version IDs and order, take calls that are late, repeated or from a deposed leader, and survive a stolen key at its source.
It must also take over without that source, and later give the bucket back without a full copy.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What travels | Plaintext over HTTPS, with a hash trailer. The destination stores it as any upload. | Sealed bodies with their keys save one AES pass at each end, but tie both sites to one chunk size and body format, and cannot serve an import. |
| Checking content | The trailer | The ETag: that of a multipart or imported version is no MD5 of the content. |
| Late calls | Each row has the stamp of its last write, scoped by a random approval number. A deletion without its version leaves a tombstone. | Bare stamps: those of two clusters are not comparable, and a stolen key could block a version for good with the highest one. |
| Deletions | The row moves to a table that no listing reads, and keeps its chunks. | A flag in the row needs a filter in each listing and lookup, and in the choice of the current version. |
| Complete time | A row of one shard | The bucket's record: a new revision and a new map each second. |
| Loops | A replica cannot be a source. | A path in each request, for chains that nobody has asked for. |
| Order after a promotion | A sequence base for each bucket: its term times 2^50, and at least 2^40 above each imported sequence | See below. |

The first idea was one sequence base for each shard, raised just above each imported sequence. It fails in three ways. Both sites continue from nearly
the same number, so an unreplicated write and a new one can get the same ID. A shard that has received nothing is not raised. And with a gap to prevent
such collisions, two buckets that are replicated in opposite directions raise each other's base with every write, until it overflows.

A promotion has two steps, each delivered to every shard. With one step, a client's write could reach a shard before the new term, and sort below a late write of the old source.

## What a stolen key can still do

Each way to destroy content needed a rule of its own:

- Other content under an existing ID is refused.
- A second `null` version hides the first, unless that is [the destination's own](bug-null-version-hides-destinations-own.md).
- A repeated deletion does not restart or shorten the period.
- The source's lifecycle rules do nothing at a replica, but would after a promotion. So that disables the rules that delete.
- The first rule for compliance kept the later of two dates. A later date in governance mode then replaced it, and the next call removed that.
  The rule is now the one for a client that may bypass governance.

The remote's root key can do anything, so the manual replaces it with a `--replicate` key right after the set-up.

## A recovery of the destination

It can lose versions that the stored complete time covers, and nothing at the source shows that. The time now names the recovery that it accounts for.
The source starts a required scan when the destination answers with another one, and records that only afterwards.

## Tests

The simulation replicates a bucket to another bucket of the same cluster, so that one schedule's faults reach both ends at no cost for more nodes.
A property test delivers each call twice, in any order.
