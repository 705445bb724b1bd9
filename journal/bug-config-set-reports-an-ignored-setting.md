# `config set` reported a change that an earlier release had ignored

**Found by** the audit for [cluster version 5](cluster-version-5.md).

**Symptom.** With `--admin-addr` of a node of release 0.4.0, `kavrel config set erasure-code 2+1` printed `erasure-code is now 2+1.` and changed nothing.
Release 0.4.0 does the same with `scrub-period` and a node of 0.3.0.

**Cause.** A node skips the unknown fields of a request, and the command printed the value that it had sent.

**Fix.** The answer has every setting that the node knows, so the command fails if it lacks this one. `key create` already compared the rights of the key that it got.
A node that refused unknown fields would be stricter, but the released ones cannot be changed.

**Test.** `process.TestReleasedClusterUpgradesAndReturnsUnderLoad` sends each setting of version 5 to a node of 0.3.0 and of 0.4.0.
