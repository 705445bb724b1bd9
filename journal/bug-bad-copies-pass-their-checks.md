# Punched bodies and mismatched fragments counted, and a truncated table was read

**Found by** reading the code, in a review of the storage layer. Each lead then showed in a test.

## A later disk image

**Symptom.** A node indexed an old image of a body disk with new metadata, and then got a later image. A body that had been punched between the two counted as a copy until the scrub read it.

**Cause.** Only its size tells that a segment has changed, and a hole keeps the size.

**Fix.** The first audit of a segment after an attachment looks for holes, and rehashes each indexed body that has one. It rehashes instead of dropping, because a compressing file system stores zeros as holes.

| Option | Verdict |
|---|---|
| Look for holes in every audit | Tried first. It rehashed the modelled hard disks of a test, which store nothing, and cut their repair from over 1,900 to 1,724 MB/s. Only an attachment can bring another image. |
| Look before the disk enters service | A read of every footer at each start. |

**Cost and limit.** One `lseek` for a segment without deleted bodies. The body counts until its segment's audit, about ten minutes for 20,000 segments. No other copy is [deleted on its word](bug-former-voter-deletes-last-copies.md#unread-rot) meanwhile.

**Test.** `TestBodyThatALaterImageHasPunchedDoesNotCount`.

## A fragment with another hash

**Symptom.** A stripe of the code 3+2 had two lost fragments, and one that was intact but differed from its reference. Healing took that one for a source, and `status` never named the lost chunk.

**Cause.** Healing did not quarantine it. `verify` did, but the check before a copy leaves the quarantine reads the local references, and a holder has none.

**Fix.** Healing quarantines it too, and the holder keeps the latest reference of up to 16,384 such fragments in memory. A later reference replaces it, since the first may have been the wrong one.
Asking the shard in that check was rejected: an absent shard would delay the disk's maintenance by seconds for each quarantined fragment.

**Limit.** After a restart the fragment can count once, until the next healing pass, within 8 s.

**Test.** `TestMismatchedFragmentNeverCountsAgain`.

## A truncated quarantine file

**Symptom.** A quarantine file that was replaced by a shorter valid table was read. A truncation gives that if it ends at a footer which a client has put into a row.

**Cause.** A table is read from its end. The manifest has the size of Pebble's own tables, and nothing had that of these.

**Fix.** The name has the size. Earlier releases accept any name. A random value in the first row would not do, because a forged index can omit that row.

**Limit.** The files of earlier releases, and those in `unproven/`, whose names release 0.4.0 parses, have no size. No state is restored from the latter.

**Test.** `TestQuarantineFileOfAnotherSizeIsRefused`.
