# A bucket's first public upload needs the control group

Open. Independent tests of the core and of the clients found it: with most control voters down, a private PUT succeeds, and one with `public-read` gets 503 if the bucket has never had a public object.
That PUT also needed every shard, which is fixed.

## Cause

It first sets the bucket's flag `HasPublicObjects`, as a change of its settings. The flag admits anonymous reads to the shards, lists the bucket as public in `status`,
and makes a gateway check the ACL of a multipart upload before a key without `--publish` adds to it.

## The other shards

The flag was delivered like any setting, so one unavailable shard gave the PUT a 503 after 10 s, although its retry found the flag and succeeded. Only the key's own shard must refuse a gateway without the flag,
since that gateway would let a key without `--publish` add to the upload. The PUT now waits one second for all shards, and then only for its own. `TestFirstPublicUploadNeedsNoOtherShard` shows it.
Not waiting at all would make reads of the bucket's settings wait after each first upload.

## Options for the control group

These were compared by reasoning, and none was built.

| Option | Problem |
|---|---|
| Write without the flag if it cannot be set | The acknowledged object then gets 403, and a key without `--publish` could add to a public upload |
| Set it when a key with `--publish` is created | The root key may always publish, and `status` would list private buckets as public |
| Let each shard decide, and report the flag to the control group afterwards | It would work. Apply must then check the ACL of an upload, every anonymous request to a private bucket reads a shard, and `status` omits a public bucket until the report commits |

Until then, one public upload after the creation of a bucket avoids it.

## Test

`TestKnownIssueFirstPublicUploadNeedsTheControlGroup`.
