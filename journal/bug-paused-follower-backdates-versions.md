# A paused follower backdates versions

Open. **Found by** a tester. Pauses of under 30 s have this effect only since [small jumps add up](bug-monotonic-jump-postdates-versions.md).

**Symptom.** One voter was down. A follower was paused three times for 20 s, while both its clocks stood still. The third node had correct clocks,
and backdated new versions by 40 s. One pause of 80 s gave 80 s. By the code, default retention starts at the same time.

**Cause.** The leader takes the follower's loss for a jump of its own monotonic clock, and discards its sample of the absent voter. It then takes over the
follower's sample, which that slow monotonic clock has extrapolated. One machine thus supplies two of three clocks.

**Option, not built.** A node could refuse a relayed sample from the peer that made it discard its own. It would then answer 503 after a real jump of its own clocks.

**Test.** `paused_follower_backdates_versions.py` is expected to fail.
