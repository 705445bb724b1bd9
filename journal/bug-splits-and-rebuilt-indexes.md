# Bugs around splits: a rebuilt index, verify, a lost stripe and the feed

Found by reading the code for what assumes that a shard keeps its chunks. Each repeats, and passes without the split. The tests are in `test/scenarios/splits_damage_test.go`.

## A former holder deleted a child's fragments

A link exists only in the metadata. After a loss of that, the node has the child's fragments in the parent's space, where they are orphans.
The holder kept them while **its own slots** of a descendant were incomplete. A node that returned after its slots had been reassigned had none, and deleted them at once.
With m+1 such nodes, whose body disks were all intact, the stripe was lost. Without a split, they keep a fragment until its successor has it.

A first attempt, which restarted the wiped nodes at once, found nothing: each got its old slot back before its first pass.

| Option | Result |
|---|---|
| Require every holder of every descendant to be complete | A census on each holder for each page, and no collection in a family while one holder is down. |
| Link every old orphan into the children | Costs bodies times descendants. |
| Ask each descendant which of the stripes it has, and link those | Chosen. One call for each descendant and page. The descendant's usual rules then apply. |

A holder whose metadata is restored to before a split also has a map without the child. In 14 trials the new map arrived before its first pass, but nothing ensured that.
A voter's answer now has its range, and proves no orphan to a holder whose map gives the shard more.

Full copies had the weaker form: one complete voter of a descendant sufficed. The descendant must now also be settled on nodes in service, as for the deletion of a moved shard.

## A child was complete with links that were not durable

A link is committed without a sync. With a power cut just after the split had finished, one of 15 voters restarted without any, and the parent's purge then raced with the new links.
Any log append on the node syncs them, so the loss of all three copies was not reproduced. A complete report of an unfinished child now syncs the metadata.

## `verify` was clean without reading a child

It listed the shards at its start, and the parent removed the child's rows before it read them: 36 of 75 copies were read, and a corrupt one was not among them.
It now adds the new children after its last page. It also reported a fragment as missing that the child had not linked yet, so an inspection links first.

## A split never ended after a write-off

The survivors of an undecodable stripe get a new stripe, but coding waited for the split, and the split waited for holders that could never complete the old stripe.
A child that has removed the parent's rows now saves such stripes.

## The parent's backlog stayed while a node was down

The parent kept the child's events until the split had finished, which needs every node of the child. The lag grew, `replication wait` did not return, and 2,048 such events would stop a scan.
The parent now acknowledges them once the cut is confirmed. A child that is filled again after a recovery reports a gap anyway.

## No bug

A mismatched body in an ancestor's space is linked again after the child has deleted it. That ends when the ancestor deletes the orphan.

## A recreated child did not decode its forgotten stripes

Found later, by returning a parent to before its split and the coding of its child. The child had no survivor, so the recovery recreated it, and the parent gave it rows without stripes.
Only a shard with a survivor had its orphan deletion suspended, and the decoding of stripes without a row needs that. A chunk whose data fragment was on a lost node got 503 and counted as lost,
although two parity fragments remained. A first trial, which wiped only metadata, passed: each member was found by its hash.

A recreated child that may have fragments is now suspended too. Doing it when the parent offers its rows would spare a child that stays empty, but the two shards can be recovered hours apart.
The test is `TestRefilledChildDecodesItsForgottenStripes`.

## A replication's scan spun while its shard was cut

Apply ignores the steps of a scan during a cut, and the leader proposed the same step again at once, each time after a comparison at the second site. A cut usually lasts three commits,
but it lasts for a whole outage of the control group. A recovered shard with one voter showed it, because its commits take no simulated time and the clock stopped. The scan now waits.
The test is `TestScanProposesNothingWhileItsShardIsCut`.

## Two histories with one child ID

After a majority has returned to memory images, both histories can create the same child. With the same parent, no key was lost in 16 runs. With different parents, one run of eight lost keys:
the restored voters had added nothing to the first parent's log, so it continued the discarded history and had purged its child's rows, while the kept map gave that child's ID to the second parent.
A fix needs IDs that differ between histories, but an ID is an index into the map. Memory images are outside the fault model, so the manual states the limit.
A [later fix](bug-restored-majority-assigns-a-child-id-again.md) keeps the second history from splitting.
