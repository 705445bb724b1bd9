# A schedule stalled while a metadata read was repeated

Open. Seed 369 hit its four minutes once, after 2.4 s of CPU time. One goroutine slept in `confirmError`, between two attempts to read a table's size during a bad sector.
Pebble's collector of table statistics waited for a mutex meanwhile. A wait for a mutex stops the simulated clock, so that sleep never ended.

The sleeper probably holds that mutex; the dump does not prove it. On a real clock the wait would end after 3 s. No fix has been tried.
