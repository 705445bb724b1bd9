# An idle cluster refused a large import as an overload

Found by an independent test of the limits: 15 MiB with `--memory 512MiB`, through any node but the control leader.

## Cause

A peer request above the limit of its class ran only if the class had no other handler. The other nodes' long polls for the map are such handlers.
While one did run, it also got every other request of its class refused.

## Fix

One request of over half the limit may run outside it. Importing in batches was rejected, because an import is one atomic command.

## Cost

A class can hold its limit and one request, instead of the larger of the two.

## What remains

Two later runs with real processes, on 32 cores at a load average of about 190, reported no overload, but all three imports ended with `context deadline exceeded`.
One attempt of a control request has 4 s, whatever its size. The fix has not been run with real processes on a quiet machine.

## Test

`transport.TestOneOversizedRequestIsAdmittedBesideLongPolls`.
