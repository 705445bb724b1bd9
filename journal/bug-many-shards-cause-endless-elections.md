# Thousands of shards per node caused endless elections

**Found by** an independent test at scale.

**Symptom.** Three idle nodes with 8,000 shards were saturated, and many shards never kept a leader.

**Cause.** Every 3 s, each leader sorted all groups of its node to find their median epoch, which is quadratic in the shards per node.

**Fix.** The leaders of a node share one median for 1.5 s. An epoch lasts far longer. No other task of a group lists all groups.

A node with too little CPU had [a second cause](many-shards.md#the-election-storm).

**Test.** `replica.TestLeadersShareOneMedianEpochPerRound` counts the listings.
