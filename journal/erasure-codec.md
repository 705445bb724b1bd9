# A codec that holds only its outputs

**Problem.** Members have unequal sizes of up to 16 MiB, and the library's `Encode` and `Reconstruct` need all K at once, padded to one size.

**Choice.** `EncodeIdx` and `DecodeIdx` add one source at a time to a prefix of the outputs. So padding is never materialized, and a rebuild holds one fragment instead of nine.
The matrix is Cauchy's, because its formula fits in a line, and the test computes the fixed vectors again without the library.

**Verifying parity.** Decoding M members and comparing their hashes is not enough: a wrong parity byte beyond the end of those members changes only their padding.
The verifier therefore decodes the full length and requires zeros there. `TestAnyWrongParityByteIsFound` fails without that check. It needs M <= K, which `Validate` requires.

**Cost.** Encoding and verifying take 1.6 to 2.5 CPU-seconds per GiB with 4 MiB members, and 1.2 with 64 KiB. The goal for all of coding is 3, and the holders' hashes and the transport must still fit, so it is not yet shown.
A wrong guess was that steps of 32 KiB would keep a member in the cache: 1.09 to 1.30 for encoding, against 0.87 to 1.41 without, in alternating runs on a busy machine. They were dropped.

**Later.** Every caller held all sources anyway, so the codec now [passes over them together](where-the-time-goes-coding.md#changes-and-the-gain-of-each).
