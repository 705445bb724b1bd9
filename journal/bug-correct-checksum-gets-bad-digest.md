# A correct checksum got `BadDigest` if the parts had none

**Found by** an independent test of the clients. The creation named no algorithm, the parts had no checksums, and a completion with the correct CRC64NVME was told that its data was corrupt.

**Cause.** The shard compared the request's checksum with the empty one that such parts give.

**Options.** Accepting the checksum unverified would store a claim as a fact. Computing CRC64NVME for every part would cost processor time in each upload, and cover one algorithm of five.

**Fix.** From cluster version 3 the completion gets `InvalidRequest`, which says to name the algorithm at the creation. So does one that names another algorithm than its upload.
The upload stays, and can be completed without the checksum. A shard stores results, so earlier versions keep the old code.

**Test.** `s3api.TestChecksumThatThePartsLackIsNoBadDigest`.
