# Two verdicts deleted bodies on the evidence of one replica's rows

Found by a review, from reading the code.

## Cause

`deletion.Decide` deleted a *released* body, whose reference apply had removed, and a *mismatched* one, which differed from the local reference, with an empty description of the shard.

| Verdict | What it could lose |
|---|---|
| Released | Apply computes a release from the rows. A recovery from wrong or partly unreadable rows gives every replica the same ones, and suspends the deletion of orphans for that reason. A stale row, such as that of an upload that was completed, then released live bodies everywhere. A node with an unproven log also promised to keep all its bodies of the shard. |
| Mismatched | The copy had just matched its own hash, so the row was as likely to be wrong. `verify` then deleted a good copy, which the replica could not fetch again with the wrong hash. If the replicas shared the row, it deleted all three. |

For fragments the fault was the opposite: a mismatched one was reported and went on counting.

## Fix

A release needs what an orphan needs: a trusted replica, no suspension, no unproven log and a map as new as the membership. It needs no closed epoch, and a retiring replica
may release, because that frees space on a full node. The reference scan deletes the body once the condition ends.

The verdict on mismatches is gone. Such a copy is quarantined, and so is freed only when repair has stored one that matches. It returns when it matches the reference,
as after the replica's rebuild. Adopted bodies are compared with their references too.

The first attempt let any copy that matched its own hash leave the quarantine as unverified. Repair's fetch from its own node would then have restored it,
reported it and fetched it again without a pause. So the chunk store asks for the reference before it restores a copy.

## Cost and limits

Deletes free no space in a shard while its orphan deletion is suspended, or on a node that has its unproven log. `status` reports both. Each batch of apply with a release lists the directory `unproven/`.
A wrong row that no comparison has found yet can still release one replica's copy. A holder has no reference for its fragments, so a mismatched one that healing has not replaced returns within a minute.

## Tests

`TestReleasedBodyIsDeletedOnlyWithAllEvidence`, which replaces a test that expected no safeguard, `TestSuspendedShardKeepsReleasedBodiesUntilItIsResumed`,
`TestWrongReferenceCostsNoCopy` and `TestAdoptedCopyThatDiffersFromItsReferenceIsMissing`.
