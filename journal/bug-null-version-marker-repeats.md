# The version marker `null` repeats versions

Known from the [first design of listings](s3-compatibility.md#the-null-version-as-a-listing-marker), and confirmed by an independent test of the core.

## Cause

A write with suspended versioning gives the name `null` to a new version, at the top of its key.

## Fix

None is possible. Client A reads a page that ends with the old null version, the write happens, and client B reads a page that ends with
the new one. Both then send the same request, but A needs the versions below the old position, and B all but the first. The answer for B
repeats versions for A, and the answer for A would hide versions from B, so the first stays.

Refusing the marker for such a key would stop both clients for good, since any page of theirs can end there. The server's own
`NextVersionIdMarker` is never `null`, so only a client that builds its marker from the last entry is affected.

## Tests

`clients.TestMovedNullVersionMarkerOmitsNoVersion`. The manual states the limit.
