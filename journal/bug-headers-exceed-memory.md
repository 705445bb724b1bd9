# Requests without a key took a node to four times its memory

Found by an independent test of access control: 2,000 unfinished headers of 7,500 empty fields took 1 GiB at `--memory 256MiB`.

## Cause

net/http bounds the bytes of one header, and a parsed field takes about 100 bytes however short it is. The admin address had the default of 1 MiB
and no connection limit.

## Fix

`internal/headerlimit` counts bytes and lines above TLS, on both addresses. What exceeds 8 KiB in one header comes from 16 MiB that a listener's connections share.

Go 1.27 has `MaxHeaderValueCount`. It would still allow 80 KB on each of twice the connection limit, and the available golangci-lint is built with 1.26.

## Tests

`s3api.TestHeadersOfManyFieldsShareOneBudget`.
