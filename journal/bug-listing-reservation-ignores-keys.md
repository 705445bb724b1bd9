# The memory reservation of a listing ignored its keys

**Found by** the measurements for [slow clients](bug-slow-clients-exceed-memory.md): unread listings of 1 KB keys peaked at 320 MiB with `--memory 256MiB` in one run, and at 237 in another.

**Cause.** A listing reserved 256 bytes for each entry, and a key can have 1,024.

**Fix.** The gateway adds an estimate of the key length, from its recent pages. It rises at once, and falls by an eighth with each page of shorter keys.

Peak MiB of three processes with `--memory 256MiB`, in four runs each on a busy machine. 1,900 connections to one node request 1,000 keys of 1 KB and read nothing, once or in seven bursts:

| | That node | The other two |
|---|---|---|
| Before | 213 to 219 | 131 to 154 |
| After | 214 to 219 | 114 to 130 |

These runs had a small map, and did not reproduce the 320 MiB. They do not show that this fix removes that peak.

| Option, judged by reading | Verdict |
|---|---|
| Reserve for the longest possible key | Five times fewer concurrent listings, also of short keys. |
| Grow the reservation after each response | The memory is already allocated, and the listing keeps it while it waits. |

**Cost and limits.** A node runs fewer listings at once after one of long keys, in any bucket. The first listings of long keys after many of short ones still reserve too little.

**Test.** `gateway.TestListingReservesMemoryForItsKeys`.
