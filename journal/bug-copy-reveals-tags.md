# Copying a public object revealed its tags

Found by an independent test of access control: a key for another bucket copied a public object and read the copy's tags.

## Cause

The copy took the tags whichever right had allowed the read.

## Fix

A copy by public access takes what a GET gives, so no tags. Such a GET no longer has `x-amz-tagging-count` either.

## Tests

`s3api.TestPublicAccessRevealsNoTagsAndNoPrivateKeys`.
