# A wait before its body postdated a PUT

**Found by** a review of the [dates of slow uploads](dates-of-slow-uploads.md), and listed as a known issue.

**Symptom.** A PUT whose gateway first waited 3 s for the bucket's record was dated 3 s after its start. A sync tool then misses an edit in those seconds.

**Cause.** The gateway measured the upload from its first read of the body.

**Fix.** It measures from the request's arrival. That includes a pause of the node or a wait in the listener's queue, but only as far back as the request's signing time, and [only if it has just ended](bug-earlier-pause-backdates-a-put.md).

| Option | Verdict |
|---|---|
| Count each pause since the connection's previous request | A PUT on a connection that was idle during the pause would be dated before the version that it replaces. |
| Always use the signing time | A client's clock may be 15 minutes slow. |
| The time of the last received segment, by `TCP_INFO` | The first read of a large request can open the window, which renews that time. |

**What no fix can change.** A wait in the network or in a proxy looks like a client with a slow clock, and AWS cannot see it either. A presigned URL has no signing time of its request, so a pause still counts as such a wait.

**Tests.** `TestPutThatWaitsBeforeItsBodyIsDatedAtItsStart` and `s3api.TestArrivalPrecedesOnlyThePartOfAPauseThatFollowsTheSignature`.
