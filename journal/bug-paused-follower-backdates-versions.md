# A follower whose clocks stood still backdated versions

**Found by** an independent test. It was a regression from the [fix for monotonic jumps](bug-monotonic-jump-postdates-versions.md), and no release has it.

**Symptom.** One voter was down. A follower was paused three times for 20 s, with both its clocks. A leader with correct clocks then backdated new versions by 40 s.

**Cause.** The follower's lag made the leader discard its sample of the absent voter. It then took that follower's sample, which had the same lag, so one machine supplied two of three clocks.

**Fix.** A peer whose lag has discarded a sample does not relay its replacement. New versions then follow the later of the two known clocks.

**Cost.** Without another peer to relay the sample, writes get 503 while those clocks differ by over a minute. That includes the shards of a leader whose own clocks have jumped.

**Limit.** The shards that the paused node leads are still backdated, which `paused_follower_backdates_versions.py` shows. By the code, so are those of a leader
that starts during the absence and takes its first sample from that node.

**Test.** `replica.TestFollowerWhoseClocksStoodStillBackdatesNothing`.
