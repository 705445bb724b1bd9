# Compaction, and holes that were lost

**Problem.** A segment kept all its headers until it was empty, so after a mass delete 10 MiB of small objects held 262 MiB on three nodes. An idle open segment kept up to 64 MiB
of preallocated space. A hole that was lost, or never punched, stayed allocated, because its garbage row was gone.

| Option | Result |
|---|---|
| Compare `st_blocks` with the segment's row | The row bounds padding and headers only to 8 KiB per body, which hides up to 48 MiB of lost holes per segment. Not built. |
| Compact whatever is sparse | It needs free space, and moves bodies of 4 MB for no gain where holes work. |
| **Audit first, and compact what still wastes space** (chosen) | Both steps reuse garbage rows and the moves of a drain. No format changes, so ff7e82e reads every state. |

**Audit.** It reads a sealed segment's footer, looks up each entry, and adds a garbage row for each range that has data but no live body, no header of one and no footer.
It runs once after a disk is attached, and again when the segment has lost an eighth of its bodies. It starts audits for 50 ms in every 2 s.

It holds no lock and no snapshot. A sealed segment gains no copy, so finding as many copies as its row counted beforehand proves that no other range is named.
A concurrent delete, a damaged footer or a lost index row breaks that equality, and then nothing is freed.

**Compaction.** A segment is emptied if half of its bodies are deleted, and that frees 32 KiB and an eighth of the moved bytes. So it moves at most one body per deleted one.
Data that outlasts a punch counts as a gain, which gives volumes without holes their space back.

Used MiB of one store, four minutes after deletes, with one body per record:

| Bodies; share that survives | Live | Before | After |
|---|---|---|---|
| 30,000 of 1 KiB; 1/2 | 14.7 | 198.9 | 92.5 |
| The same; 1/10 | 2.9 | 152.1 | 12.1 |
| The same; 1/100 | 0.29 | 141.5 | 1.23 |
| 1,500 of 160 KiB; 1/2 | 117.2 | 138.6 | 120.2 |
| The same; 1/100 | 2.3 | 23.8 | 2.5 |

What remains is the padding to 4 KiB, which direct I/O needs. The first row is at the threshold, so some of its segments keep their headers. Bodies of 160 KiB were not moved:
their gain comes from the audit and from sealing the idle segment.

- **A move exposed a race.** A read that had located the old copy could return the zeros of its hole. Readers hash, but would have reported a good node's copy as bad.
  A read now looks its body up again if any punch began meanwhile.
- A media error in an audit must not take the disk out of service: its return would repeat the audit.
- Both steps write rows, so they wait while the metadata volume is critical.

**Tests.** `TestCrashAtEachOperationOfACompaction` restarts from the images of every write and sync. The simulation's fault "lost holes" drops punches, and its long schedules bound
the space of each sealed segment; that check fails without the audit. 150 schedules had 39 compactions.
The store of ff7e82e verified every survivor in a real directory that had been audited and compacted, with its metadata and without.
