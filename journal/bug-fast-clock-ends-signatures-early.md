# One fast clock ended URLs and keys early

Found by an independent test of the core. With one of three nodes down and one 50 s ahead, a new URL that was valid for 30 s got 403, and so did a key with 45 s left. Clients do not retry that.

**Cause.** Signatures and keys end by the later of two clocks. The 403 became 503 only if they differed by over a minute.

**Fix.** A request that the later clock refuses and the earlier one accepts gets 503, whatever the difference. That covers both kinds of signature, forms, keys, sessions and identity tokens,
at the gateway, at a shard's leader and in the control group. A policy's condition on the date is evaluated at both times if they are over a second apart, and the stricter decision counts.
Accepting by the earlier clock would let one slow clock extend every key.

**Cost.** A refused signature is verified twice. A policy is evaluated twice while the clocks disagree.

**Tests.** `s3api.TestExpiryBetweenTwoClocksIsNoFinalRefusal` and `control.TestEndedKeyCommitsNoBucketCommand`.
