# An earlier pause backdated a PUT

**Found by** an independent test of the fix for [a wait before the body](bug-wait-before-the-body-postdates-a-put.md), which caused it.

**Symptom.** A node was paused for 15 s. A PUT 10 s later, on a connection that had been idle, was dated 15.5 s before it was sent. Its client's clock was 60 s slow.

**Cause.** The node subtracted every pause since the connection's previous request, bounded only by the age of the signature.

**Fix.** A request that has waited in a socket starts as soon as the node runs. So a pause counts only until the node has run for 2 s without another, and a wait in the listener's queue only for 2 s after it.
The same run then dated the PUT in the second in which it was sent. The age of an [abandoned write](bug-abandoned-write-undoes-newer-ones.md) still counts every pause, since it must be an upper bound.

| Option, judged by reading | Verdict |
|---|---|
| Count no pause | A PUT that has waited through one is dated late, and a sync misses an edit. |
| A limit well below 2 s | The same, on a node that resumes with a backlog. With 2 s, that needs a longer backlog. |
| Learn the client's clock from the connection's earlier requests | A proxy sends many clients' requests on one connection. |

**What remains.** With a slow client clock, a PUT that is sent during a pause or within 2 s of its end can be dated as early as the pause's start. That is the safe side for an upload sync.

**Tests.** `s3api.TestArrivalPrecedesOnlyARecentPause` and `TestArrivalPrecedesOnlyARecentWaitInTheListenersQueue`. `TestKnownIssueSlowClientClockBackdatesAPutJustAfterAPause` is expected to fail.
