# A pipelined header was not counted against the memory limit

**Found by** an independent test of storage and limits. 4,000 connections each sent a short request and, in the same packet, 1,000 fields of a second header.
A node with `--memory 256MiB` reached 539 MiB.

## Cause

net/http reads up to 4 KiB ahead. The count of a header began when the previous request ended, so it missed the fields in that buffer.

## Fix

A read into that buffer returns at most 32 lines, and the connection keeps the rest for the next read. The node now peaks at 116 MiB.

A first fix limited only the lines after a header's end. A second test hid that end by splitting the request before its last line, and reached 542 MiB.

Rejected: charging the lines of the last read to the next header. The end of a text body would then use up the budget, and valid requests would get 503.

## Tests

`headerlimit.TestPipelinedHeaderIsCounted`, `headerlimit.FuzzConnectionDeliversItsInput`.
