# An object key passed as an encryption header

Found by an independent test of the storage layer.

## Symptom

After 3,000 PUTs under keys that repeat `KAVRELE1UmF:^`, about one restart in 12 failed for good with `MANIFEST-000121: missing or wrong key`, on nodes that never had a key.

## Cause

An encrypted file has its header at offset 0 and a copy at 4,096. Either was accepted by its magic and CRC. A plain manifest has the first and last key of each table, at any offset, and so do logs and tables.

## Options

| Option | Result |
|---|---|
| Trust a header only in a directory with a marker | A lost marker would make ciphertext look like damage, and a partly encrypted directory has both kinds of file. |
| A MAC in the header | A new format, and existing files lack it. |
| Accept the copy only if it names a given key and zeros fill the rest of its sector | Chosen. The ID is 64 bits derived from the key, which clients do not learn, and a node without a key accepts no copy. |

The first copy needs no such check, because no client chooses the first bytes of a plain file.

**Cost.** A file whose first sector is damaged and whose key is not given now counts as damaged. Any other file with that key still stops the start.

## Test

`cryptfs.TestPlainFileWithTheBytesOfAHeaderStaysPlain`.
