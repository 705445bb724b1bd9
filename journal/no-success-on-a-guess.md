# No success on a guess

## Problem

S3 has no idempotency token. [Call records](request-identity.md) use the SDK's invocation ID, but forked processes of some SDKs draw equal IDs. Each fix added a
guess: a repeated attempt number starts a new call, except from a browser or the CRT client; a later signing time does, if arrival times agree; the C++ SDK gets
`Connection: close`, and a rule in nginx. Four faults remained, one of which [lost an acknowledged write](bug-new-call-is-taken-for-a-retry.md) after one lost packet.

Those entries concluded that no fix exists, because a retry and a new call can have the same bytes. They compared only two answers, both 200. A third is right in
both histories: 503 without an effect. And it is needed only if the two histories require different states.

## Which IDs are unique

From each SDK's source. Only botocore, the SDK for Go and the C++ SDK were also run.

| SDK | Generator | Repeats after a fork |
|---|---|---|
| botocore, AWS CLI | `uuid.uuid4()` | no |
| Go 2, rclone | `crypto/rand` | no |
| JavaScript 3 | UUID `v4()` | no |
| .NET | `Guid.NewGuid()` | no |
| Ruby 3 | `SecureRandom.uuid` | no |
| Java 1 and 2 | `java.util.Random` | a JVM does not fork; machines that start from one memory image could repeat IDs |
| C++ | a thread-local Mersenne Twister | **yes** |
| Rust | a generator in the client object | **yes**, by reading |
| PHP | `uniqid`, under [another header name](bug-php-retry-is-a-new-call.md) | possibly |

An unknown client counts as one that repeats IDs, because that mistake costs a 503 and the opposite one a write.

## Rule

A request with a shared ID that matches a record is a new call only if it is attempt 1, is signed later than every recorded request, and the record has seen only first attempts.
Otherwise it has no effect. It gets the recorded result if a new call would get it too, and otherwise 503.

The shard stores a digest of the *outcome* with the result: the sequence and revision of each row concerned, the bucket and its versioning mode, and what the
gateway derived from a read, such as a copy's ETag and attributes. It computes the digest again at a match. A successful conditional write, a new version ID and a new upload have none.
The shard only marks the result as equivalent, and the gateway refuses any other. So the same check covers records of version 3 and lookups in a deleted bucket's shard.
For bucket calls, the gateway checks in its map that the call would change nothing.

## Options

A model of one key with unconditional PUTs compared the rules, in 40,000 random histories with loss, delay, replay and clock steps:

| Rule | Not linearizable, unique IDs | Forked IDs |
|---|---|---|
| No deduplication, as on AWS | 2,173 | 2,173 |
| The earlier rule for the C++ SDK, without proxy IDs or its 10 s bound | 1,712 | 2,566 |
| Invocation ID only | 0 | 5,335 |
| Unchanged key; a seen number or any later attempt 1 is new | 0 and 12 | 3 and 3 |
| The rule above | 0 | 0 |

## What the larger model found

`shard.TestCallsAreLinearizableWhateverTheirIDsAndFaults` runs the real apply code with conditions, copies, tags, deletes, uploads and versions. The rule above failed it, in 8 of 14 configurations.
Call X wins `If-None-Match: *` and loses its response. Call Y is new, gets 412, and replaces the record. X's retry then gets Y's 412, which is right for a new call but not for X, which has created the key.
Likewise X's copy got the ETag of Y's newer source. The first failing seeds were 36 (`If-Match`), 180 (`If-None-Match`), 1,090 (copy) and 9,563 (tags).

So a record that replaces another has a digest only if both give the same answer. In the control group, it remembers that it follows a success. With that, 560,000 histories passed; the test runs 16,800.

Writing the version 3 case gave two more wrong guesses:

- **Sending no attempt number** makes every match a retry, which the gateway can refuse. But a gateway of the previous release then takes the next forked call for a retry and acknowledges it, without any fault.
  So a first attempt keeps its number, and a second record, under the key that version 3 has for proxies, stops its copies. Behind a proxy that sets an ID, version 3's own rule still decides on a later first attempt.
- **Each match prolonged the record.** After one retry, a periodic job of forked workers would be refused for ever. A refused request now marks the record in its generation.

Not recording a refused request at all would be safe too, since it then equals a lost one, and would let the next first attempt start a new call. It was [built later](bug-shared-ids-refuse-ordinary-programs.md), with other changes to this rule.

## What stays

- The CRT client signs each retry again with `attempt=1`, which looks exactly like a forked call. Its product in `User-Agent` still means "no attempt number".
- Any request with an ID can now be a copy of another, so a refusal for full disks or an absent bucket is recorded, and so is a CreateBucket of an existing bucket. That was already so behind nginx.
  Only a first attempt with a unique ID and `Expect: 100-continue` is refused before its body.
- A copy with a revoked key [still gets 403](bug-refused-call-takes-effect.md). Answering it needs that key's secret after its revocation.

## Real workers

`test/clients/forked_test.go` forks pyarrow 25 (SDK 1.11.833) behind a relay. The workers did repeat IDs, and libcurl did resend a DELETE with `attempt=1`.
Equal calls a second apart all took effect. A retry succeeded while its key was unchanged, and after another client's write the worker got an error and that write stayed.
