# A long upload into a recreated bucket got 503 after its last byte

Found by an independent test. It came from the [lookup in a deleted bucket's shards](bug-late-attempt-after-bucket-recreation.md). No release has it.

**Symptom.** A bucket replaced one with another prefix depth. Of 8 uploads that then started and took 73 minutes, 7 got 503 "signed too long ago".

**Cause.** An upload renewed its call only in the key's current shard. After two rotations of its call records, the former shard refused the lookup.

**Fix.** An upload renews its call in each shard that it will ask, and keeps each shard's generation. One lookup at the upload's start would not do,
because a record's key covers the content.

**Cost.** Such an upload has one more commit for each former shard every two minutes.

**Test.** `TestLongUploadKeepsItsCallInTheShardOfAPredecessor`.
