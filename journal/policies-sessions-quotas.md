# Policies, sessions and quotas on the request path

## Problem

The cluster map holds about 136,000 keys, for millions of users. The evaluator and the token format existed, but S3 accepted only
policies that publish a prefix. Nothing limited one user, and nothing recorded who deleted an object.

## Policies

A bucket keeps its policy as text. One that only publishes prefixes is still stored as `PublicPrefixes`, so version 3 can read it and such a bucket pays
nothing. Any other is parsed on first use, into a bounded cache whose key is the text.

Wiring the evaluator showed escalations that its own tests could not:

| Case | Rule |
|---|---|
| An Allow for `*` on `${aws:username}/*`. Any key, even one for another bucket, can issue a session with any name. | Refused when it is stored |
| A key with `--configure` for one bucket grants itself `s3:BypassGovernanceRetention`, which its scope withholds. | No bucket policy grants that |
| `s3:*` for everyone would outrank a key without `--configure`. | An Allow for everyone changes no setting |
| Tags, ACL and attributes of a private object were read without its ACL, because no grant to everyone had reached those routes. | `runQuery` authorizes again with the version |
| A session with only `s3:PutObject` uploads with a retention of 100 years. | Tags and locks need their own actions |
| `PutBucketAcl` with `x-kavrel-policy` sets a policy. | It needs `s3:PutBucketPolicy` too |
| A Deny without the encryption header refuses every part, since SDKs send the header only at the creation. | Conditions on arguments are decided there |

A write remembers each right that it has used, and checks them all under a newer record of its bucket. Refusing every running upload after a change of the
policy would be shorter, but a browser does not retry.

A recovery used to make a bucket private by deleting its policy. It now takes the union of the Denies and the intersection of the Allows, by their text.
Comparing meanings is not needed: a statement that was only reworded is lost, which grants nothing.

A role for OpenID Connect is an access key with an issuer and an audience. A table of roles would have needed its own revocation, export and merge.

## Usage

| Option | Result |
|---|---|
| A row for each prefix in every bucket | Each write reads and writes one more row, and keys such as `UUID/file` double the rows. |
| Only in buckets with a prefix depth | The depth cannot change, so an existing bucket could never have a quota. |
| **From a bucket's first quota or usage command** | The cursor that old data needs anyway serves each bucket, and a salvage or a split too. |

## Quotas

An exact limit needs a second commit for each write, because a prefix spans eight shards. A reading that is cached for some seconds has no bound in bytes.
So a node admits, without a new reading, only its share of 1% of the quota, and never more than the last reading left. A small quota is then read
for each upload and a large one once a minute. A refusal is final only after a reading that started after the request.

## The SigV2 URL for a legal hold

In a bucket without object lock, boto3's URL for `put_object_legal_hold` works as a PutObject once `?legal-hold` is removed. For the same key and expiry,
boto3 1.43 gives `put_object`, `put_object_legal_hold` and `put_object_retention` the same signature, and no other parameter differs. So only refusing every
default presigned upload would close this. Such a URL is of no use to an application in that bucket. It stays a stated limit.

## Three million prefixes, and the rate of tokens

One node with 16 shards on tmpfs, on a busy machine, with one empty object in each prefix. The first count took 61 s and 92 CPU-seconds. `bucket quota` gave up after 40 s and blamed the node, so it now waits.
A restart until the first answer of `bucket usage --prefix` took 0.3 s and 56 MB. A PUT to a random prefix took 1.2 CPU-ms with a quota and 0.55 without, in one run each: nearly each one read eight shards.

`BenchmarkAssumeRole` on 32 idle cores reached 15,300 to 18,500 tokens a second in six runs, with its clients in the same process. Parsing the session policy is 28% of the server's time.
A cache of parsed policies was not tried, since an application may put the user's name into each.
