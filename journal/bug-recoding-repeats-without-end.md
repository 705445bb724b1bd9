# An unreadable member made a shard code one stripe without end

**Symptom.** A simulated recovery of a split shard with coded data took minutes of CPU. The shard committed 180 stripes per simulated second, each with the same two small members, and their garbage grew on every holder.

**Cause.** A recoding frees space only as a whole. This one planned a full stripe with a member that could not be read, and a remainder with the members of an incomplete stripe.
The first failed and the second committed. That counted as progress and reset the backoff, and the next plan was the same. No split or recovery is needed:
a lost chunk in a sparse stripe suffices, and so would a planned stripe that exceeds the memory. The first guess was the holders' search for forgotten stripes, which one stack trace showed.

| Option | Result |
|---|---|
| Commit a plan atomically | A plan has up to 4 GiB, and one failure would discard it. |
| Remember the unreadable members and plan without them | State that must expire, and it misses the other causes of a failure. |
| Wait a minute after a step that has both commits and a failure | Chosen. Such a shard still codes up to 4 GiB a minute, and repeats only the remainder. |

The members that share a planned stripe with a lost one stay in their old stripes until it is written off.

**Test.** `TestUnreadableMemberCausesNoEndlessRecoding`.
