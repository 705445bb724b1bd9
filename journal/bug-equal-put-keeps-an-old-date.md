# An equal PUT with a shared ID kept an old date

**Found by** a review of the [rule for shared IDs](no-success-on-a-guess.md), and listed as a limit.

**Symptom.** For 30 minutes after one retry, equal PUTs of forked workers got 200 and left the date as it was. If midnight lay between them, a lifecycle rule expired the object a day early.
A proxy that signed its replay of attempt 1 again made it a new call, which undid a newer write.

**Cause.** The rule compared the data and the attributes, and took the date for no part of the outcome. It also ignored the proxy's ID of any request with an invocation ID.

**Fix.** From cluster version 5:

- Attempt 1 that is signed after every recorded request executes if the key has its data already. It is a new call unless its client's clock was set back before a retry, and it then only writes the same data again.
- Any other equal request keeps `Last-Modified`, but lifecycle rules count from its day. A later expiry is right for a retry too.
- Attempt 1 with a shared ID and a proxy's ID has a second record under that ID, as at version 3.

| Option | Verdict |
|---|---|
| Execute every equal request | An ordinary retry would change the date that readers have seen, and send a second event. |
| Only postpone the expiry | Calls without any fault of their own would keep a stale `Last-Modified`. |
| Refuse them | [Refuses ordinary programs](bug-shared-ids-refuse-ordinary-programs.md). |

**Cost.** 11 bytes in the record of a retried call, and behind a proxy a second record of about 90 bytes for each call with a shared ID.

## What no fix can change

Each case has two histories in which the node receives the same bytes.

| Requests | One history | The other | Answer |
|---|---|---|---|
| Attempt 1, a newer write, attempt 1 with a later signature and no proxy's ID | A proxy signs its replay | A forked worker writes, without any fault | It takes effect, as on AWS, which has no records. A 503 would fail every such job. |
| Attempt 1, attempt 2 | A retry, which must keep the date | A new call whose attempt 1 was lost | The first `Last-Modified`, and the later expiry |
| The same with a condition, a new version ID or a new upload | It must get the first result | It must get 412, or another ID | 503, which is wrong in neither |

**Tests.** `shard.TestNewCallWithASharedIDRenewsTheDateAfterARetry`, `shard.TestEqualPutWithASharedIDPostponesTheExpiry` and `TestReplayThatItsProxySignsAgainUndoesNoNewerWrite`. The retry model still passes.
