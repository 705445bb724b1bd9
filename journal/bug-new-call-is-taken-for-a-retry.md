# A new call can be taken for a retry

Open. The manual lists it, and an independent test of the core showed it. Forked processes of some SDKs draw the same invocation IDs. If two of them send equal
writes, and the first attempt of the later one is lost, its second attempt gets the earlier call's result and has no effect.

## No fix exists

Take two histories in which the nodes receive attempt 1 of a PUT, another client's DELETE of that key, and attempt 2 of the PUT.

| | The response to attempt 1 | Attempt 2 belongs to | It must |
|---|---|---|---|
| A | is lost in a proxy | the same call | have no effect, or it undoes the DELETE |
| B | arrives | a forked process, whose attempt 1 was lost in that proxy | store the object |

The nodes see the same bytes at the same times on the same connections. Answering 503 would be right in both, but then no retry of a committed write could
succeed, so the crash of one node would fail calls. Kavrel chooses A, which needs only one fault and a correct client.

A client avoids B by spawning its workers instead of forking them.

## Test

`test/knownissues/new_call_is_taken_for_a_retry.py`, which is expected to fail.
