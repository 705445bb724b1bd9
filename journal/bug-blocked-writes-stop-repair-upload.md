# Two blocked writes stopped all repair upload at a low cap

Found by a developer who reread the [upload window](bug-repair-upload-exceeds-its-cap.md). With a cap of 16 KiB/s and blocked writes to other nodes,
a response of 1,000 bytes waited until those ended, which can take a minute.

**Cause.** A write holds its share of one second's bytes until it ends. That share was 1%, but at least 4 KiB, which is a third of this window.

**Fix.** A write is 1% of the rate, or one byte. Below about 500 KiB/s, packets are smaller than before.

**Test.** `transport.TestBlockedWritesDoNotStopOtherRepairUploadsAtALowLimit`.
