# A malformed If-None-Match let a write through

An independent test of the clients found it. minio-go 7.0.70 sends `"*"` with quotes for a create-only write, and its second PUT replaced the first.
So did `'*'`, `W/*`, `true`, `,` and `""`, in 21 of 21 writes, copies and completions.

## Cause

Any value other than `*` counted as an ETag that does not match. That is safe in `If-Match`, which then gets 412, but not in `If-None-Match`.

## Fix

The gateway accepts only `*` and lists of ETags that the store can compute, and reads a lone `"*"` as `*`. `MatchETag` is unchanged, since replicas of two releases must apply an entry alike.
`x-amz-copy-source-if-none-match` failed open in the same way and has the same check, without the quoted `"*"`. Reads and `If-Match` are unchanged.

Accepting every quoted string, as HTTP does, was rejected: `"true"`, or an ETag in upper case, would still overwrite silently.
The price is a 400 for an invented value such as `ABCORZ`, which some cases of Ceph's s3-tests send, and for an imported ETag of another form.

**That price was too high.** An independent test imported a bucket from a store with upper-case ETags, and each write with the ETag from HEAD got 400.
An imported object keeps any ETag, so the gateway cannot tell an invented tag from a real one. It now accepts each quoted tag without `*` or spaces, and an unquoted MD5 in either case.
`"true"` therefore lets a write through again, as RFC 9110 requires. Every misspelling of `*` above is still refused.

## Test

`s3api.TestConditionThatCannotBeUnderstoodLetsNoWriteThrough`

Accepting any quoted tag, for imported objects, let `"%2A"` and an ETag in `&quot;` overwrite again, as an independent test showed. A tag may now have only the characters of hexadecimal, base64 and dotted forms.
