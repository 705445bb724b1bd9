# A request that nginx repeated took effect twice

The manual listed it as a limit. An independent test of the clients showed it with boto3 behind `deploy/nginx.conf`: when nodes were killed, keys got a
second version, or 412 for their own `If-None-Match`.

## Cause

nginx repeats a request byte for byte. A repeated attempt number [must start a new call](request-identity.md), or forked clients lose
writes. A client without an invocation ID had no call at all.

## Fix

nginx sends its `$request_id` as `X-Kavrel-Proxy-Request-Id`. Without an invocation ID, that identifies the call, at any cluster version.
With one, the result is stored under a second key from cluster version 3 on, which is looked up first. Both keys share the fence and the renewals.

Such a request costs a second row of about 60 bytes. It also counts as a possible retry, so a copy first asks for its record, and a CreateBucket
of an existing bucket commits in the control group.

| Option | Why not |
|---|---|
| No `non_idempotent` in nginx | nginx still repeats PUT and DELETE. |
| Derive the gateway's request ID from the proxy's | That record lasts five minutes, and a paused node can deliver its copy later. |
| Keep the proxy's ID in the call's record | A new call with the same invocation ID replaces that record. |
| Read `X-Request-Id` | Tracing libraries repeat one value across requests, which would lose writes. |

## A proxy that adds no ID

No fix exists. Take two histories. In one, a proxy sends a PUT twice, and another client overwrites the key in between. In the other, two forked
processes draw the same invocation ID and send the same PUT in the same second, around that overwrite. Their signatures are equal too, so the
nodes receive the same bytes at the same times. The first history requires that the second copy has no effect, and the other that it has. The same
holds for a client that repeats a request without any ID. Kavrel applies the request, because a lost write is worse than a repeated one.

## Tests

`TestProxyReplayHasNoSecondEffect`, `TestProxyIDTellsAReplayFromANewCallWithTheSameInvocationID` and
`process.TestRequestThatNginxRepeatsTakesEffectOnce`.
