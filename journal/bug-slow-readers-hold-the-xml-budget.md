# Slow readers of a public listing blocked every listing

Found by an independent test of [the memory bounds](bug-input-exceeds-memory.md): beside 100 readers without a key, 56 of 60 listings of the root key got 503.

## Cause

One budget served all callers, and a response holds its part until it is read. A DeleteObjects could also be refused for its response, after its effect.

## Fix

A key, or all requests without one, gets no more once it holds more than is free. A body reserves four times its size, which covers a usual response.
Evicting slow readers would not help, because they reconnect.

## Tests

`s3api.TestStalledXMLResponsesShareOneBudget`.
