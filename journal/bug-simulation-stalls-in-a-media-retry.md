# A schedule stalled while a metadata read was repeated

Seed 369 hit its four minutes once, after 2.4 s of CPU time, and then stalled in 2 and in 10 of 16 reruns, depending on the machine's load.
One goroutine slept in `confirmError`, between two attempts to read a table's size during a bad sector. Pebble's collector of table statistics
waited for a mutex meanwhile. A wait for a mutex stops the simulated clock, so that sleep never ended. On a real clock it ends after 3 s.

A full stack showed the holder: `pebble.Open` flushes the replayed log, which starts the collector, and then calls `Stat` on obsolete tables
under the database's mutex.

| Option | Result |
|---|---|
| No table statistics in the simulation | Not tried. They drive the compaction of deletions, on which the tests of space depend. |
| No delay between the attempts of `Stat` | Not tried. A short outage of a device could then count as damage, and start a salvage. |
| Call `Stat` on each file before Pebble opens | Chosen. A confirmed file fails without a delay afterwards. Seed 369 passed 24 of 24 runs. |

It costs one more system call per file at start-up.
