# Independent promise check

A model that wrote none of Kavrel listed the promises, recorded client histories on separate machines under faults, and
checked the record against each promise. The check is in progress: only the results below are established.

## README, from a fresh clone

On "Pace repair by the receiver's own upload latency too": `kavrel dev`, `aws s3 mb`, `aws s3 sync` (21 files, read back
identical) and `kavrel status` work as written. A bucket policy and an ACL grant get NotImplemented. The macOS binary builds.
