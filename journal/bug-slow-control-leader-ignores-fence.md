# A slow control leader admitted a forgotten bucket attempt

The entry on [request identity](request-identity.md) noted it. After enough other attempts, one that was over 30 minutes late could replace a newer setting.

## Cause

A fence that lies in the future is ignored, and only the leader's clock and the attempt's own signing time decided that.

## Fix

The command carries the gateway's time too, and the later one counts. Entries keep their meaning. If the slow leader is also the gateway, it
[refuses the old signature](bug-slow-gateway-accepts-expired-signature.md).

It may have accepted that before a pause, so the gateway's time is the one that its peers confirm, as for a signature. The request's timeout starts
before that time is read, so a later pause of the process ends the request. A gateway that cannot confirm its time answers 503, as it does for any request.

## What remains

A suspend that stops the monotonic clock too ends no timeout, and leaves the samples of the peers' clocks behind for up to 5 s. The node must then catch up and win
an election within the request's 10 s. Reading the time again on the leader would only shorten that to those 5 s, and would let one unconfirmed clock refuse the bucket calls
of every gateway. Enforcing a fence in the future would refuse every client after the clocks were set back.

## Test

`control.TestSlowLeaderKeepsTheFenceOfBucketCalls` and `control.TestSlowLeaderRefusesItsOwnAttemptBehindTheFence`. `control.TestKnownIssueSlowLeaderAdmitsItsOwnForgottenBucketAttempt` shows the control group's part of what remains.
