# A cluster that was held at version 1 kept that release's faults

The changelog implied it. An independent test of the operator's tools showed a forked client losing a write on the current build under `hold-upgrade`.

## Cause

Each fix had changed what a log entry does, so it waited for version 2.

## Fix

These need no new entry, so a return to the first release stays possible:

| Fault | Fix at version 1 | Needs |
|---|---|---|
| Forked clients lose writes. | Each attempt first commits a [marker](bug-version-1-marker-has-no-owner.md) whose request ID covers its number. If another request owns it, the attempt is a new call. | the gateway on this release |
| One wrong clock expires objects and ends a retention. | The leader uses the voters' clocks. A voter of the first release counts as agreeing with it. | all voters on this release |
| A paused gateway omits the default retention. | The leader adds it if its own record of the bucket is newer. | the leader on this release |

A write by an SDK takes four commits at version 1.

The markers have a cost that an independent test of retries found: a replay by a proxy that adds no request ID now takes effect twice at version 1, where
both earlier releases ignored it. It [cannot be told](bug-proxy-replay-applies-twice.md#a-proxy-that-adds-no-id) from a forked client's call. The markers stay,
because the old bug was worse: it needed no fault and had no remedy. The replay needs a broken connection, one line of nginx's configuration prevents it,
and every later cluster version applies it too. An owner derived from the signing time would ignore replays, but lose forked writes within one second.

## What remains

- A result is kept for five minutes, so a later attempt takes effect again. Refusing older signatures instead would refuse clients whose clocks are behind.
- A marker expires one epoch before its result if an epoch began between them. In that time, a forked client's call gets that result. This was derived, not reproduced.
- A copy onto itself undoes concurrent tags, because the entry carries the tags and has no condition on them.
- A retry can get a refusal although its call took effect, and a quarantined replica keeps its ID. No fix without a new entry was tried.

## Tests

`TestVersion1TellsANewCallFromARetryAndAReplay`, `TestOneWrongClockEndsNoRetentionAndExpiresNothingAtVersion1` and
`TestGatewayThatMissedTheDefaultRetentionCannotOmitItAtVersion1`.
