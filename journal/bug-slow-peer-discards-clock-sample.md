# A voter that returned with a slow clock stopped all writes

**Found by** an independent test. It was a regression from the [fix for monotonic jumps](bug-monotonic-jump-postdates-versions.md), and no release has it.

**Symptom.** One voter was down. A second stopped for 75 s and started with a clock 70 s slow, as does a machine that resumes from its last saved time.
All PUTs then got 503, although the third node had read all three clocks.

**Cause.** That node took its gain of 70 s on the returned clock for a jump of its own monotonic clock, and discarded the absent voter's sample.

**Fix.** The sampler runs every 5 s, also while no peer answers, so a jump of over 6 s shows as a gap between its rounds. Without such a gap,
a gain of over 30 s and over a third of the time between two samples counts as a step of the peer's clock, and discards nothing.

**Limits.** Two clocks cannot show which one has the wrong rate. A smaller share of the absence therefore still discards the sample, and writes get 503 unless a peer relays one.
Conversely, a monotonic clock that gains that much in steps of under 6 s, while the peer is unreachable, advances the absent voter's sample and can postdate versions.

A peer's monotonic reading would decide exactly, but does not survive the reboot that makes such a clock slow.

**Test.** `replica.TestGainDuringAnAbsenceDiscardsSamplesOnlyIfTheLocalClockCanHaveCausedIt`.
