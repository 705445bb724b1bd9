# A jump of both clocks of a leader postdated versions

Found by an independent test. Release 1d27b62 has it too.

## Symptom

A leader's wall and monotonic clocks jumped a year ahead, ten times. With one voter down, 497 of 1,546 versions were postdated, with their default
COMPLIANCE retention. With all voters up, it was 5 of 1,617.

## Cause

Samples advance with the monotonic clock, so the jump moved them too. The leader and one old sample then outvoted the first new sample.

## Fix

If a new sample shows that the monotonic clock has gained over 30 s on that peer's clock, the node discards all samples older than 30 s.
It reads them again, or [takes an absent voter's from a peer](bug-fast-clock-postdates-version.md). Until then, writes get 503 if the two known clocks disagree.
A node relays a sample only while it has a recent one of some peer, so it does not pass on a jump that it has yet to notice.

An age limit for absent voters would instead refuse writes during every absence with one wrong wall clock.

The first fix compared only successive samples, so jumps of under 30 s added up in an absent voter's sample. The gains are now summed.
A peer whose clock runs slow therefore causes a discard too, once per 30 s that it loses.

Such a jump does not expire `replace-after` for a healthy node: an outage starts when the node is marked down, and a last probe precedes its replacement.
Twelve jumps of an hour on four nodes marked none as lost. By the code, a node that is already down is replaced early.

## Tests

`replica.TestJumpOfBothClocksPostdatesNothing`, `replica.TestSmallJumpsOfBothClocksDoNotAddUpWhileAVoterIsDown`,
`replica.TestStepsOfAPeerThatCancelOutKeepTheSampleOfAnAbsentVoter` and `replica.TestNodeWithoutARecentSampleRelaysNone`.
