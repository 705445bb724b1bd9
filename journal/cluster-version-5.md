# Cluster version 5

The first commit of cluster version 5 is 745062eb. Commit eea5d304 is release 0.4.0, and has the final form of version 4.

**Problem.** The next commit, 8fc1e425, added coding, replication, splits and credentials to version 4, because it was written before
that release. It reported the same version as 0.4.0, so `hold-upgrade` held nothing. A cluster of 0.4.0 would have used all of it from
the first upgraded node on: that node sends node heartbeats, which 0.4.0 drops, and it stores update terms in rows where 0.4.0 stores none.

| Option | Result |
|---|---|
| Keep version 4, and require a stop of all nodes | No way back, and nothing would detect a mixed cluster. |
| Move each gate by reading it | About 200 lines, and no evidence that none was missed. |
| Move the gates in the lines that 8fc1e425 added, and then audit the rest of its diff | Chosen. |

## The sweep

Four gates were shared by both versions, and had to be divided: the forms of lifecycle rules and their transitions, the key for ambiguous
SigV2 URLs and those with a policy, the settings that an import clears, and the import of an export itself. The first two showed only because
the diff also had them as removed lines. The third had an unchanged condition above a changed body.

Data of version 1 or 2 now goes directly to version 5. With the former target, 4, an absent node would have kept the cluster there,
and two tests of the control group showed that. A recovery at version 3 still raises the version to 4: releases 0.4.0 and 0.5.0 may both
take part in it. The control leader then raises it further.

## The audit

| Subject | Method | Result |
|---|---|---|
| Shard entries | 2,111 logs with 108,149 entries that eea5d304 applied, with a hash of all rows after each | no difference |
| | reading the diff of apply | [the shortcuts of an unversioned delete](bug-delete-shortcut-has-no-version.md), which no such log can reach |
| Control entries | 357 logs with 5,278 entries | no difference |
| Fields | a comparison of every tagged struct of both commits | Each new field without a tag is zero until a map, an entry or a query of version 5 sets it. |
| Peer methods | the callers of each new one | Each waits for version 5, or for a setting that does. That includes beacons and tickets. |
| Omitted fields | what the receiver does with their zero values | [sources did not pace fetches](bug-held-upgrade-disables-source-pacing.md) |
| Raft | reading the diff | An append may omit its commit index, and a group may drop a gone member as it leaves a joint configuration. Earlier releases apply both alike. |
| Segments | reading the diff, and a return after a compaction | The format is unchanged. Links and fragment spaces exist only after a split or a transition. |
| Commands of this release for a node of an earlier one | a mixed cluster | [`config set` reported success](bug-config-set-reports-an-ignored-setting.md) |
| `cluster import` | reading | 0.4.0 imports an export of version 4 at version 3, where a control voter of 0.3.0 skips its new fields. Any export of a later version is now refused. |

The logs come from the package tests, the scenarios and 40 simulation seeds of eea5d304, through a hook in `Apply`. A replay in that
build then computed the hashes, so a test that had changed rows outside the log does not matter. The kept prefixes are a greedy cover of 566
combinations of operation, versioning mode, result and call kind, and of 212 kinds and pairs of control commands. One log was written for the usage cursor that a deletion leaves.
Moving the gate of the update terms or of that cursor back to version 4 fails the replay. The other gates of apply depend on fields that no entry of 0.4.0 has.

Two checks with real processes ran once, and are not in CI:

| Check | Result |
|---|---|
| `kavrel-bench faults --features versions` for 4 minutes, with `hold-upgrade` and a wrapper that selects the release at each start of a node | Two seeds each beside 0.3.0 and 0.4.0: 112 faults, 761,702 operations, no wrong answer and no difference between replicas. |
| A held cluster compacts its segments, is killed and returns. One node then loses its metadata. | 0.3.0 and 0.4.0 verify every copy, and that node fetches no body. The deletions need five minutes to free their space. |

**Wrong guess.** The audit of a segment punches the headers of dead records, which seemed to need version 5. The scan of a segment has always searched for the next valid header.

**Cost.** 320 kB of logs. `test/process` has five more clusters, of which the node-by-node upgrade took 300 s on shared cores. Until version 5 starts, a node encodes each command and query twice, to clear its new fields.
