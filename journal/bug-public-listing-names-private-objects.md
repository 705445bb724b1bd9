# An anonymous listing named private objects

Known from the manual, and confirmed by an independent test of access control.

## Cause

The listing of a `public-read` bucket did not look at its objects' ACLs.

## Fix

From cluster version 3, a shard skips private rows for a caller without a key, before it forms common prefixes. Filtering at the gateway
would leak their names through prefixes and continuation tokens. For the same reason a page cannot end among skipped rows, so one that
would skip over 10,000 in a shard without finding an entry is refused.

A key's `--prefix user1` still matches `user10/`, as a prefix does in S3, so that half of the original script still reports a finding.
A copy with `--prefix user1/`, as the manual advises, passes on the `public-read` bucket.

## Tests

`s3api.TestPublicAccessRevealsNoTagsAndNoPrivateKeys`, `shard.TestPublicListingSkipsABoundedNumberOfPrivateObjects`.
