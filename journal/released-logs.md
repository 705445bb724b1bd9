# Recorded logs of every release

**Problem.** I11 requires that a log of an earlier cluster version gives the same rows in this build as in its release. Only version 1
of the shards had a test of that, although version 4 rewrote the dispatch of operations, the call records, the dates and the control
group's storage. The process test compares mixed replicas with `verify`, but only for the few entries that its clients cause.

| Option | Result |
|---|---|
| Build the release in the test, and compare live | Needs the Git history and a second build, and a driver that compiles against both package layouts. |
| Keep a copy of the old apply code | It would be refactored together with the new one. |
| Record entries with a hash of all rows after each | Chosen, as for version 1. 460 kB of data, and 2 s. |

## Recording

| File | Build | Entries |
|---|---|---|
| `shard/testdata/version1-logs.cbor.gz` | f128536 | those of the package's tests ([upgrades](upgrades.md)) |
| `shard/testdata/version2-logs.cbor.gz` | 1d27b62 | 8 random logs of 300 steps |
| `shard/testdata/version3-logs.cbor.gz` | ff7e82e | 16 such logs |
| `control/testdata/version3-logs.cbor.gz` | ff7e82e | 46 logs of its control tests, scenarios and simulation, selected to cover each pair of successive command kinds that occurred |
| `shard/testdata/version4-logs.cbor.gz` | eea5d304 | prefixes of 118 logs, with 5,991 entries ([cluster version 5](cluster-version-5.md)) |
| `control/testdata/version4-logs.cbor.gz` | eea5d304 | prefixes of 49 logs, with 1,160 entries |

The random logs use three keys and every operation of their version, with conditions, locks, slow uploads, missing receipts, intents,
clock steps in both directions, and repeated calls with any attempt number, proxy ID and signing time. A quarter rise by one version
in the middle. The generator was a test in a checkout of the release, and is not kept, since it compiles only there.
The next release needs its own files: the shard test fails without them once `cluster.SupportedVersion` rises.

## Result

No difference, also in larger sets that are not kept: 300 logs of each of 1d27b62 and ff7e82e (about 100,000 entries each), and 553
control logs with 8,400 entries. Two more control logs differed. Their test had changed the map in memory, outside the log.

The control logs lack `RaiseVersion` and `ConfirmRecovery`.
