# The simulation's client spent its attempts on reset connections

**Found by** the simulation, in one of 10,000 schedules (seed 2005066). Six seconds after all nodes had restarted, a DELETE got no answer in three attempts. The last ended with `connection reset by peer`.

## Cause

The client's transport keeps idle connections for ten seconds without reading from them. After a kill of seven nodes, each attempt could select a node whose pooled
connection was dead. The run logged only the last attempt's error, so the other two are inferred. No node logged a failure.

## Fix

A kill closes the client's idle connections, as an SDK does when it sees the reset. The number of attempts and the checks are unchanged.

## Tests

None of its own: this is a fault of the harness of `TestSchedules`.
