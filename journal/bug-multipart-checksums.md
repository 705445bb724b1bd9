# Multipart checksums were not those that the client asked for

Found by an independent test of the clients, and by one that replayed bug reports of other stores. A correct full-object CRC got `BadDigest` if the parts had none, a
completion ignored its checksum type, and a copy onto itself kept a composite checksum.

## Cause

UploadPart computed only a checksum that its own request named. The other two requests did not compare the type.

## Fix

A part without a checksum looks up its upload's algorithm, which costs one query. A completion with a type does the same. Both properties
of an upload are immutable, so no log entry changes. A copy that names an algorithm rereads an object with a composite checksum.

## Tests

`s3api.TestMultipartChecksumIsThatWhichWasRequested`.
