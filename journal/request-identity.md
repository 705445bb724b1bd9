# Request identity

## Problem

The request ID was a hash of the SDK's invocation ID, and its result lived for five [epochs](upload-epochs.md). Each of
these has a test in `test/scenarios/calls_test.go` that failed on that design:

- Forked pyarrow workers draw the same invocation IDs. PUT A, PUT B, PUT A all got 200 and left B.
- A signature is valid for 15 minutes. An attempt that arrived 400 s after its retry deleted a newer value.
- A retried copy read its source first, and got 412, 404 or a second version. A slow copy was never recognized.
- Bucket calls had no identity, so a late PutBucketAcl made a bucket public again.
- A self-copy wrote back the tags that it had read.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Keep results for 30 minutes | A node can pause for longer after it has checked the signature, and a slow clock accepts any old one |
| Check the signature again before the proposal | It trusts one clock, and the pause can follow the check |
| Take an epoch from the shard when the request arrives | The pause can precede that, with the request in the socket |
| Refuse what was signed 20 minutes before the shard's time | It refuses every slow upload, and the control group has no majority time |
| **Raise a fence past the signing times of what is forgotten** | Chosen |

## Choice

A call record holds the result and the attempt numbers seen. Its key covers the invocation ID, caller, target, argument
headers, document and data. A gateway's own repeated proposals have the same attempt number, so they keep their random
request ID and its row.

Records are in two generations, which costs at most two lookups after a restart, when the Bloom filters are gone, and
one range deletion per rotation. A shard rotates every 32 epochs and the control group every 16,384 attempts. Dropping a
generation sets the fence ten minutes past its latest signing time. An unknown attempt behind the fence gets 503, and
the SDK signs again. Both sides of that comparison come from clients. The nodes' time only postpones a rotation that
would refuse timely requests, and at most three times, so a shard keeps at most 256 epochs of records.

Two guards use a time that is not behind the true one: the majority's in a shard, and the later of the leader's and the
client's in the control group. A signing time far in the future is clamped, and a fence in the future is ignored.
Without them one wrong client, or a correction of all clocks, would refuse every write. So a control leader with a slow
clock does admit an attempt that is over 30 minutes late, but only once 16,384 other bucket attempts have followed it.

The first version lowered the fence to the shard's time at a forced rotation. With one slow clock and one voter down,
that time is the slow one, and the fence would have opened. The clamp moved to the moment of recording.

An upload can take hours, so its gateway renews the call every two minutes. A renewal moves the call's records into the
current generation and replaces the signing time by that generation. A paused gateway misses its renewals.

A copy's key omits the data, and its record has the ETag. A retry asks for the record before it reads the source. A
failure at the source is offered to the shard as the call's result, which closes the race with another attempt in both
directions. A slow copy that has announced a version ID and then loses to another attempt fails with 503.

DeleteBucket takes several commits, some of them by the reconciler. Its record only binds the call to one bucket ID.

## `+` in a copy source

AWS reads it as a space. No request was sent to AWS; the evidence is reports of `NoSuchKey` for an unescaped `+`
([aws-cli#614](https://github.com/aws/aws-cli/issues/614), [aws-sdk-js#1821](https://github.com/aws/aws-sdk-js/issues/1821))
and [LocalStack's fix](https://github.com/localstack/localstack/pull/9992), which was tested against AWS.

## Numbers

`go test ./internal/shard -run XXX -bench ApplyPut -benchtime 100000x -count 3`, on a machine shared with other work:

| PUT | Microseconds | Bytes in the batch |
|---|---|---|
| Without a call | 25.0, 21.5, 21.6 | 408 |
| With a call | 28.0, 27.0, 28.0 | 464 |

Keeping the request ID in the call record would save one of the two rows, but a colliding call must then move it. That
was not tried.

With the new simulated faults and the earlier deduplication, 8 of 16 schedules with a long pause failed, and 4 of 60
consecutive seeds. With call records the same 16 passed.
