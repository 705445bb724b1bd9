# During a held upgrade, no source of a rebuild yielded to its clients

**Found by** the audit for [cluster version 5](cluster-version-5.md), which asked what each receiver does with a field that its sender omits. No release had it.

**Cause.** A fetch carries its size and the longest delay that the source may add. Both are omitted before version 5, and a delay of zero means
that the work starts at once. The signal that release 0.4.0 uses instead, the source's commit slowdown in its answer to a probe, was removed.
So nothing protected the clients of a source (P4) while an upgrade was held, and a wiped receiver has no latency of its own to judge by.

| Option | Result |
|---|---|
| Send both fields at any version | Earlier releases skip them. But it changes a released message, and a receiver of 0.4.0 still sends neither. |
| Delay each such fetch by up to a second | The lowest rate would depend on the receiver's window, and could miss P5. |
| Let the source derive both | Chosen. It reads the sizes from its index, and spaces the due times at 100 MiB/s, the highest floor of 0.4.0. No delay exceeds a second, because the receiver expects none. |

**Cost.** One more pass over the index rows of each fetch, before version 5 only. A small backlog gets a higher floor than at version 5.

**Test.** `repair.TestFetchBelowVersion5WaitsForThePacerOfItsSourceDownToTheFloor`. The latency of a real rebuild at a held version was not measured.

Backfill [no longer waits for the pacer](one-controller.md) at any version, so this fix and its test are removed.
