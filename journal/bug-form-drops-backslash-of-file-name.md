# `${filename}` dropped a backslash

Found by an independent test of the clients. `a\(1).txt` became `a(1).txt`.

## Cause

Go's MIME parser takes a backslash before punctuation for an escape, but browsers do not escape backslashes.

## Fix

Only a backslash before a quote or another backslash is an escape, as clients that follow MIME send them.
Two backslashes from a browser therefore become one. No reading suits both: a client that follows MIME sends the same bytes for one backslash.
So a name that still has a backslash is now [refused](bug-file-name-keeps-a-windows-path.md) where it would replace `${filename}`.

## Tests

`s3api.TestFileNameWithABackslashReplacesNoVariable`.
