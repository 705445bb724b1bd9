# The framing of an aws-chunked body was stored as data

Found by an independent test of access control: a PUT with `Content-Encoding: aws-chunked` and `UNSIGNED-PAYLOAD` stored 15 bytes instead of 5.

## Cause

Only the payload hash selected the decoder, but the encoding was always removed from the metadata.

## Fix

A request that declares framing, by its encoding or a differing decoded length, needs a `STREAMING-` payload hash. Decoding it instead would
be a guess: tools that copy metadata from other stores send that encoding with plain data.

## Tests

`s3api.TestChunkFramingIsNeverStored`.
