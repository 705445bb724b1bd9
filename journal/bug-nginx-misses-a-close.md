# An upload whose close nginx had missed undid a newer write

**Found by** the fix for [abandoned writes](bug-abandoned-write-undoes-newer-ones.md) under load, and listed as a known issue.

**Cause.** nginx waits for edge-triggered events. A close that arrives while it still has body bytes to read never causes another, so the node's connection stays open: 46 of 50 times with a slow upstream.
The node let such an upload run without a limit, because a limit had refused 27 of 32 uploads of waiting clients.

With three processes, nginx and a peer network of 10 Mbit/s, a client sent 20 MiB and closed. A PUT of that key 12 s later was undone after another 10 s.

**Fix.** The harm is not that the write is late, but that it replaces a newer one. From cluster version 5, an upload that is older than 6 s, or that the node has held back for 3 s in short gaps, carries that time in its entry.
Its shard refuses it with 503 if the key or part has changed in that time, less a second. A version has its own date. A deletion, even of an absent key, and a change of tags, ACL or lock leave a row with their time in the current epoch.
In the same run, the newer PUT then stayed. Without it, the upload still succeeded after 24 s.

| Option, judged by reading | Verdict |
|---|---|
| Refuse every old upload | The failures above. |
| `use poll` in nginx, which is level-triggered | It belongs to the main configuration, and costs time for each idle connection. |
| `proxy_request_buffering on` | A signature can expire before the node sees it. |
| TCP keepalive towards the client | A closed socket still acknowledges probes for a minute. |
| Answer with an internal redirect, and commit in that second request | The upload's state would have to outlive its request, on the same node. |
| The shard's latest deletion, or 4,096 slots by hash | A bulk deletion of other keys would refuse every slow upload. |

**Cost.** Each deleted or updated key has a row of about 35 bytes for four to five minutes. In four alternating runs of `BenchmarkApplyDelete` at version 5 on a busy machine, a key took 49 to 54 µs instead of 43 to 50. If two clients write one key through a saturated cluster, the slower upload can get 503. That [failed all retries of concurrent uploads](bug-concurrent-uploads-refuse-each-other.md), until the rule was narrowed.

**What remains.** The upload can still take effect late if nobody has written its key. A deletion is forgotten with its epoch, so the node would have to hold the last 32 to 64 MiB back for over four minutes to undo one.

**Tests.** `TestOldUploadBehindAProxyUndoesNoNewerWrite` and `s3api.TestUploadThatTheNodeReadsSlowlyButSteadilyIsUnwatched`.
