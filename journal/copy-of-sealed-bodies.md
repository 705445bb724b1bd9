# CopyObject moves sealed bodies

**Problem.** A copy of 3 GiB ran at 480 MiB/s, where a multipart upload of the same bytes reached 2,130. The copy was a download piped into
an upload: one stream, two chunks in flight, and one MD5 over all of it, which alone allows 670 MiB/s.

| Option | Verdict |
|---|---|
| The copy refers to its source's chunks | No body would move, but a chunk has one owner in one shard, and the copy's key is usually in another. Reference counts across shards would put I5 at risk. Not built. |
| A replica of the target fetches from a replica of the source | Saves one of four transfers, and needs a new peer method. Not built. |
| The pipe, with more chunks in flight | Still bound by MD5. |
| **The gateway stores each sealed body again under a new ID, up to 16 at once** (chosen) | No MD5, no AES. The gateway verifies the hash of each body, and so does each replica. |

## What the copy keeps

- **The key of each chunk.** The ciphertext is the same, so no nonce meets other content. A body is copied whole, so its key opens nothing
  that the copy does not contain. That is why UploadPartCopy, whose range may cut a chunk, still seals again. It also needs an MD5 of its range,
  and clients run it in parallel anyway.
- **Not the ID.** It carries the epoch of the target's shard, and the two objects are collected independently. Deleting the source deletes its bodies. Its
  key lives on in the copy, which has the same content.
- **The ETag, the checksum and the parts.** The ETag of a multipart object cannot be recomputed, because the parts' ETags are not stored. AWS gives such a copy
  a plain MD5 and one part. Keeping the source's lets a sync tool see the two as equal. A request for another checksum takes the pipe.
- **Not format 1.** Such a body is sealed on the way, as the manual promises.

## Parts without an upload

`Put.Parts` divides one attempt into parts, and each row of the manifest has its offset in that attempt. An attempt for each part would have needed up to 1,024
commands, and as many aborts after a failure. An internal multipart upload would have shown in ListMultipartUploads. Below cluster version 4, a multipart source takes the pipe.

## How many at once

The first version always had a quarter of the chunk memory in flight, ten chunks by default. Three copies of those take 10 s on a link of 100 Mbit/s, which is
the timeout of a chunk, so a copy that used to be slow would have failed. The number now starts at two, grows by one with each chunk that takes under a second, and is halved by any other.

## Result

`TestTimingLargeCopy`: 3 GiB in parts of 8 MiB, three nodes on tmpfs, an idle 32-core machine. The 480 MiB/s above had six nodes.

| | MiB/s |
|---|---|
| CopyObject | 2,739, 2,537, 2,781 |
| The multipart upload of its source, ten parts at once | 1,803, 1,672, 1,900 |
| UploadPartCopy, ten at once | 1,401, 2,044, 2,214 |
