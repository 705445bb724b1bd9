# A clock past 2157 backdated versions after its correction

Found by an independent test, with a clock offset per process. Release 1d27b62 has it too.

## Symptom

One of three clocks was 140 years ahead for 7 s. From then on, that node's shards dated new versions in 1887. Under the next leader,
lifecycle rules deleted them, and their COMPLIANCE retention had ended. An offset of 100 years did no harm.

## Cause

After March 2157, Go's `time.Now` has no monotonic reading. The correction gave the samples of that period an age of -140 years.
They counted as recent, were never replaced, and put both peers 140 years back. Every other stored `time.Now` has the same hazard:
election timeouts, outage ages and pacing.

## Fix

A server checks its clock every second, exits with status 1 outside the years 1885 to 2156, and does not start there. So it costs the node's
availability until the clock is corrected.

A shorter jump can escape the check, so the sampler also discards a sample from outside that range. Such a jump can still stall
a timeout or a shard's writes on that node until it restarts. A monotonic type of our own would cover that, but not the libraries' uses of `time.Now`.

On Linux, the server therefore also sets an absolute `timerfd` for the start of 2157, which expires when the clock is stepped past it, and then exits.
Such a step was not reproduced: it needs the machine's own clock, which a test must not set. The timer's test lowers the limit instead.

`short_clock_jump_stalls_writes.py` shifts only the process's clock, so that no timer expires, as on macOS. With a leader that pauses during the jump,
three of six jumps of 0.6 s stalled a shard. Without a second fault, 35 jumps of 0.3 s under load stalled nothing.

## Tests

`node.TestClockOutsideTheSupportedRangeEndsTheProcess`, `node.TestKernelTimerEndsTheProcessOnlyAtTheClockLimit` and `replica.TestClockOutsideTheSupportedRangeTakesNoSample`.
