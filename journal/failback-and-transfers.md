# Failback, stolen keys, interrupted transfers and promotions

Five known issues of the [second site](second-site.md), and one bug that their fixes exposed.

## A failback undid unreplicated deletions and changes

The second site sent its state of every version that differed. A deleted version returned, and so did a public ACL that had been removed.

| Option | Why not, or why |
|---|---|
| Let the old source drain its queue into the promoted site | The promotion promises to refuse it. |
| Mark each row that has a pending event | An overflow defers changes without events. And a mark cannot tell whether the second site has changed that version too. |
| A flag "changed here" in each row | A comparison writes nothing, so the flag of the first failover would still win in the second. |
| Dates of the changes | They depend on two sites' clocks. |
| **The bucket's term at a client's change, for each of tags, ACL, retention and legal hold** | Chosen. The later term wins, and the source on a tie. A change of tags does not undo a legal hold. |

A deletion leaves no row. A tombstone at each deletion would cost every replicated bucket a row, also on a full volume, and would block DeleteBucket after `replication remove`.
So the queue becomes tombstones only when its bucket becomes a replica, 1,000 events in each entry. Until then the shard refuses new versions with 503.
These tombstones last while the bucket is a replica and its source may have the version. They do not travel after the exchange of roles: the unreplicated deletions may be those of an attacker, and a failback only reports.

The listing is stateless. If its scan has found any difference, `verify` compares the delivered versions once more. A flag in the rows would be stale once both sides are equal again.

### A version could precede the fence

The approval is a change of the map, and a shard that is unavailable gets it up to 10 s after its return. `replication add` waits for that, because it sends the settings.
PutBucketReplication with a `--configure` key only checks the approval, so its scan could reach such a shard first. The version then returned, and the fence took it for one that an import had restored.
A scenario with two stopped voters showed it in 7 of 12 runs, and in none of 12 with `replication add`. A shard that still has its replication now refuses a source's new versions with 503.
A refusal in the gateway while the settings are pending would have stopped all shards for one.

### Tombstones never expired

At first they lasted as long as the bucket was a replica. If the sites kept their new roles, a name stayed forever and `erase-deleted` never confirmed, even after the source had deleted the version too.
The source's deletion now makes it an ordinary tombstone. A version that was written and deleted during the outage gets no such event, and the shard cannot tell it from one whose delivery was not acknowledged.

| Option for those | Why not, or why |
|---|---|
| Expire a tombstone after the undelete period unless the source has sent its version | A longer outage right after the approval would restore the version. |
| **The same, once the source has sent a complete time** | Chosen. That proves that its comparison has ended. The time is in one shard, so the first one clears a flag in the map. |

## A scan trusted a delivered event

`verify` reported "sent 0" right after `replication add`. A scan skipped a different version whose event was still in the queue. But an event stays there for a second after its delivery.
If the destination was replaced or lost the version in that second, the scan ended, the complete time returned, and the version was never sent. The scan now appends its own event.

## A stolen key exhausted the version IDs

One version with sequence 2^62 - 1, or settings with term 2,048, used all that a replication accepts. A limit on each step fails, because the key can repeat the step.
The bound must come from the replica's operator: an approval allows 64 terms, and a sequence must be below that of the bucket's term plus 64.
That limit is relative to the term, so whatever the key has sent, the versions after a promotion fit below the limit of the failback.
A fixed limit for each approval would need a promotion to skip all 64 terms, which allows only 16 failovers and failbacks.

## An interrupted transfer started again

| Option | Why not, or why |
|---|---|
| A multipart upload at the replica | It shows in listings, and a version without parts needs one attempt. |
| One request for each segment, with its trailer | A round trip for each segment, and a second way to commit chunks. |
| **Keep the pending attempt** | Chosen. A hash of the version names it, so any node and any leader finds it. It expires as other attempts do. |

The hash at the end of the content became one for each 64 KiB, because stored chunks now outlast their request. References are committed every 100 ms instead of every 3 s, or a link that lasts
for less would never advance. A late append of the interrupted request used to be a final error that released the attempt. It now only refuses that request.

Another store shows no metadata of an incomplete upload, so only the node that started one knows its version. The first comparison of metadata included the stamp, which grows with each change in the shard.

## A promotion needed every shard

Its two steps ensured that no late call of the source followed a client's write. Each command has since carried the term, so the first one of a new term now refuses earlier revisions, as a delivery does.
The promotion is one change of the map. What remains cannot be closed without that shard: it may apply a call that was under way, until its first write or the delivery.

## Checked without a change

- `unproven discard` writes nothing to a shard. In a test whose discarded write had been delivered, the destination kept it (I13) and the webhook got a `recovery` gap after it (P7).
- No document claims that a webhook's `Retry-After` is honoured.

## A wrong guess

Two tests of refilled destinations failed after these changes, and the scan's bug looked like the cause. It was a CBOR field number that two fields of one struct had.
