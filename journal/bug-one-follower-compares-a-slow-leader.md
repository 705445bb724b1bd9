# A slow leader stayed if only one follower had compared it

**Found by** one failure of `TestSlowLeaderIsReplacedWhileMostNodesAreSlow/disk`, which 108 repetitions did not show again.

**Likely cause.** Replacing a leader by comparison needs a verdict on both followers. A late request starts both comparisons, and each ends at once if its first probe
takes under 40 ms, as it can just after the disk has become slow. The slow calls then raise the gateways' threshold, so no later one is late.
The failed run's log does not show the comparisons, so this is inferred.

**Fix.** A follower that receives a pre-vote while it knows a leader compares that leader too. The first follower's verdict lasts 10 s, and a comparison 2.4 s.

**Test.** `TestSlowLeaderIsReplacedIfOnlyOneFollowerHasComparedIt` failed in one of four runs without the fix, and in none of 56 with it.
In the other three, something else presumably started the second comparison.
