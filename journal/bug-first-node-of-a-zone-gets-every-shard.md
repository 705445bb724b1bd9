# The first node back from a zone's outage got every shard

**Found by** an independent test at scale.

**Symptom.** With three zones, the first node to return after `replace-after` became the target of all shards, and could fill up.

**Cause.** It was the only node that the zone rule allowed, and a rebuild chooses its first target without usage reports.

**Fix.** While most nodes of a zone are lost, a rebuild there waits for the reports and keeps its target under 85% full. A limit on the number
of shards was rejected, because it would leave shards with two copies although space exists.

**Cost.** The other shards keep two copies until more nodes return or the lost ones are removed.

**Test.** `placement.TestFirstNodeBackFromAZoneOutageIsNotFilled`.
