# Encrypting the metadata

## Problem

`grep` found access keys and object names in a data directory, and the chunk keys beside them made the sealing of bodies worthless
on a node with one disk ([the earlier entry](bug-metadata-holds-plain-keys.md)).

## Where to encrypt

| Option | Result |
|---|---|
| Wrap the keys in each row under one cluster key | Names stay plain, as do old tables and logs. One lost key loses every object. Rejected. |
| A `vfs.FS` under Pebble, with a key for each node | Covers every table and log, whoever writes it. One lost key costs one rebuild. Chosen. |

## Cipher

| Option | Result |
|---|---|
| AES-GCM for each block | A log is synced at arbitrary lengths, so its last block would be rewritten, and a torn rewrite would destroy synced records. Frames of variable length avoid that, but lose random access. Rejected. |
| AES-XTS | Rewrites the last 16 bytes of a log in the same way. Rejected. |
| AES-CTR, with a derived key for each file | Byte n of the file depends only on byte n of the content. Damage, torn writes and truncation look to Pebble as they did, so no salvage code changed. It does not authenticate. Chosen. |

## Where the salt goes

- Derived from the file's name: a restored copy issues the same file numbers again, and so reuses keystreams.
- A registry of all files, as in CockroachDB: one more file whose damage loses all others, and which must follow each rename and link.
- A header follows renames, hard links and copies by itself. But one bad sector would then cost a whole table in place of one block, so it is stored in two sectors.

A log with no intact header is ambiguous: an unsynced new log, which must be ignored, or a damaged one with acknowledged entries, which must not.
Syncing the header before the first content removes the first case, for one more sync per file. A recycled log keeps its blocks and gets a new salt,
so its old content decrypts to noise, which Pebble ends a log at as it does at the old records.

## Adding and rotating a key

| Option | Result |
|---|---|
| Data keys wrapped by the operator's key | A rotation is instant, but the old key and an old copy of the wrapped keys still read every file. |
| Rewrite in the background | Pebble keeps tables open, so replaced files would keep their space. Compactions never reach quarantine files. |
| Rewrite before the database opens | No concurrency, and `rename` makes each file atomic. That one start reads and writes all metadata. Chosen. |

The first plan made a failed rewrite fatal. A bad sector would then have kept a half-converted node from ever reaching its salvage.
Now such a file stays readable, and is counted in the status.

## A wrong key is not corruption

The previous release answers a manifest that fails its checksum by setting the metadata aside and joining as a new node. Three voters without their key would all do that.
A higher format marker of Pebble does not help, because that release verifies the manifest first. The only step before that lists the markers,
and it fails, without the mark of corruption, on a name that starts with `marker.` and lacks the further fields. So such a file is durable in a directory
before any ciphertext, and the wrapper hides it from Pebble. A test runs the real release against it, and compares all files afterwards.

This release reads every header before its first change. Without a key it reads only the manifests' headers, in case the marker was deleted.

## Cluster version

Starting to encrypt at the moment that version 4 arrives would need the background rewrite. Running plain until then would ignore a flag that asks for an effect.
So a node whose map is below version 4 refuses the flag. A node without a map has nothing to return with, and accepts it.

## Results

- A key's cost per PUT was below the noise: 1.07 to 1.29 ms of CPU with it, and 1.17 to 1.31 without. A rotation ran at 350 MB/s on a virtual disk, and 490 to 590 on tmpfs.
- The first 100 simulated schedules with keys passed. The scenarios of salvage, space and snapshots were also run once with a key on every node.
  The two that still failed search a log for plain text, and list the names in a directory.
- A test that zeroed a sector among synced log records found no corruption, and the cipher was the first suspect. It failed without the cipher too:
  Pebble creates a new database's first log before it raises the format, so that log has no sync offsets, and damage in it looks like an unfinished write. [Later logs had gaps too](bug-log-damage-taken-for-unfinished-write.md).

## Following the manual on real processes

Adding and rotating a key passed with 36 kills at random moments of a start, on a full volume, and with wipes, copies, damaged headers and a recovery. No data file had a name, a metadata value or a secret.
Key files with a newline, CRLF, a byte order mark or UTF-16 gave the same key. Four things were wrong:

- The manual said to remove the old key once the status counts the node again. With the two flags swapped, the node rewrote nothing and was counted, as is a node that the rolling restart missed.
  Destroying the old key then loses its metadata. The node cannot tell swapped flags from a second start after a rotation, so the manual now requires a changed `key_id` and a start without the old key.
- With a key, any `quarantine/` or `metadata.suspect-*` that could not be listed prevented the start. `metadata.suspect-1.tar` was enough. It is now counted like a file that cannot be rewritten.
- One unreadable file in any directory made every file without a header count as plain. A log that had lost both headers was then replayed as noise, and so as empty. This was found by reading.
- A symbolic link hid a key file inside `--data-dir` from the check.
