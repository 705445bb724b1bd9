# Repair upload exceeded its cap for a second

Found by the [rebuild measurements](rebuild-matrix.md): 26.0 MiB under a cap of 25, in one run of seven.

**Cause.** The token bucket limited when a write was allowed, not when it happened. During a stall each connection keeps the tokens of one
write, 1% of the rate, while the bucket fills again. Eight stalled connections exceed the rate by 9% in the next second. The original run
was not reproduced, and a late scrape of the counter would give the same figure.
Separately, the burst of 64 KiB exceeded any cap below 128 KiB/s.

**Fix.** Each write also holds its share of one second's bytes, from before it starts until one second after it ends. All writes that overlap a second
hold their shares at its end, so they cannot exceed the cap, whatever the timing. The burst is at most a quarter of the cap.
An accepted connection's handshake precedes its class, so it is still charged afterwards, within a reserve of one burst.

**Test.** `transport.TestRepairUploadStaysUnderItsLimitAfterStalledWrites`.
