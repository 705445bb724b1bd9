# A very slow target kept its shards if there were fewer than three targets

Found by an independent test of healing. With nine nodes in three zones, a target whose link fell to 50 KB/s was not replaced in 640 s, beside an idle node.

## Cause

Stragglers are judged by the median of at least three targets. The other rule needs two consecutive usage reports, which miss their 500 ms on a saturated link, and it gives an idle node the median rate, which a single target sets itself.

## Fix

Without a typical rate, a late or silent target is replaced once it has been observed for 30 s and its remaining time exceeds five minutes and four times its age. Only the first target of a shard is replaced so.
If every link is equally slow, that discards at most a fifth of one rebuild's expected time. An assumed typical rate was not built, because no value fits both a LAN and a capped link.

The tester's case then ended in 39 to 61 s in ten of eleven runs. In the other the slow node still lacked bodies after 90 s, and its log was not kept.

## Tests

`TestOverdueTargetIsReplacedOnceWithoutATypicalRate`.
