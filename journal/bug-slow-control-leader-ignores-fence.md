# A slow control leader admitted a forgotten bucket attempt

The entry on [request identity](request-identity.md) noted it. After enough other attempts, one that was over 30 minutes late could replace a newer setting.

## Cause

A fence that lies in the future is ignored, and only the leader's clock and the attempt's own signing time decided that.

## Fix

The command carries the gateway's time too, and the later one counts. Entries keep their meaning. If the slow leader is also the gateway, it
[refuses the old signature](bug-slow-gateway-accepts-expired-signature.md), unless it had accepted that before a pause.

## Test

`control.TestSlowLeaderKeepsTheFenceOfBucketCalls`. `control.TestKnownIssueSlowLeaderAdmitsItsOwnForgottenBucketAttempt` shows the control group's part of what remains.
