# The bugs of release 0.4.0, and of the features that followed it

Independent tests of eea5d304 gave each bug an ID: an area and a number for a new find, and K for one that was known. Cluster version 5 starts at 745062eb.
"Holds" means that the script which showed the bug passed once or more, and that nobody looked for its fix.

## Release 0.4.0

| State | IDs |
|---|---|
| Fixed, and tried by a new independent test | storage-1 to -6 and -8; clients-1, -2, -4; core-1, -2; K69; input-1, -2; K13; K19 (except with a wrong clock) |
| Fixed; no new test has tried it, or only in part | core-3, -5 to -8; limits-1, -2, -4, -5; clients-3; storage-9; review-1.1, -1.2, -1.3, -2; operator-1, -2, -3, -5 to -13; K7, K9, K20, K40, K58, K59, K66, K70, K77; [console-1 to -8](bug-console-states-what-is-false.md) |
| Holds since 8fc1e425 | limits-3 |
| Has a fix in 8fc1e425, not checked again | K15, K56, K60; parts of K53 and K55 |
| Partly fixed: losses and wrong answers | operator-4 (except the first minute); K2 (hard links); K8 (with a proxy's ID); K17; K18; K21; K71; [K4](bug-last-two-voters-are-compared-late.md) (10 s instead of five minutes) |
| Partly fixed: availability | K30 (not on three nodes, nor in every layout); K73 (not after a reboot); core-4 = clients-5 (it needs the control group); K32 (a start is bounded, but the salvage still needs space); K36; K42 (not a lost zone); limits-6; storage-7; [K33, K34 and K43](overload-limit.md#at-full-size) (small bodies at full size) |
| Speed, fixed | [K44](one-controller.md); [K49](rebuild-start-rate.md); [K76](disk-scheduler-on-noisy-hosts.md); [full-size-1](bug-rebuild-fills-its-receivers.md), in the simulation |
| Speed, partly fixed | [K47](where-the-time-goes.md#what-still-stands-in-the-way); [K48](rebuild-start-rate.md) (GET p99 is at the bound); K41 (a receiver runs near its hardware's rate; a lost disk still has one receiver) |
| Tried and failed | [K50](catch-up-and-bad-source.md); K78 |
| No fix is possible, as their entries argue | K3, K10, K24, K25, K26, K27, K35; K62 to K65, K67, K68 |
| Analysed, no attempt built | K6, K16, K28, K31, K38, K45, K72, K74 |
| Not reached | K51 (the floor still overrides the bound), K52; every other K |

The script of storage-6 no longer sets up, because no log is recycled. A copy that crashes eea5d304 at the forged record and then starts the new build holds.

## Finds in the features of version 5

Three independent tests of 8fc1e425 found 26 bugs: 5 in coding and splits, 13 in sites, imports and users, and 8 in the operator's tools. Each has a fix, except that
an import refuses a version which an expiration would hide.
Nine histories with coding and splits had 435,000 operations, 350 faults and 228 splits, and no wrong answer.

Three tests of the first fixes found nine more. Six were caused by a fix, four of them by the bound on abandoned writes. All are fixed, except for the parts in the known issues.
Two tests of the later fixes found two more, and an audit another two. The fixes after 7f11b434 have had no independent test.
One of the former, a failback that [published a deleted version](bug-failback-publishes-deleted-version.md), now needs an unreplicated lock, and is private.
A test of that fix and of the faster rebuild found three bugs of the failback, which are fixed. Its two histories of 406,847 operations through 29 faults had no anomaly, and no upload exceeded its cap.

At 7f11b434, a history of 304,985 operations through 9 wipes and 11 other faults was linearizable for all 3,276 keys. Its 19 anomalies were one wrong header,
and a run of two minutes after that fix had none.

## Tests at the limits

Three independent tests of 00b0b0c0 took the pacing of repair, the stated limits, and the operator's tools. They found 5, 8 and 11 bugs. None lost a write at one site; seven were leaks or wrong answers of replications and imports.
Eleven histories had 836,000 operations through 123 faults, 22 recoveries, upgrades and returns to 0.4.0, and were linearizable.
A soak of 40 minutes stayed flat. A PUT of 5 GiB, 10,000 parts, 100,000 versions of one key and 59,621 buckets worked.
Each find has a fix, except for the parts in the known issues.

Two tests of the fixes that followed found nine more bugs, and a fix had caused seven. The worst broke I6: a restored witness revived a used ticket.
[Three](bug-large-uploads-collapse-under-overload.md#three-regressions) refused plain uploads as an overload. Five further histories, of 380,000 operations and 110 faults, had no anomaly that was the store's.
A third test, of the fixes of moved bodies, coding, quotas and imports, found nothing. The fixes of those nine, and those of oversized uploads and of `status` beside a former voter, have had no independent test.

## Leads that nobody has tried

All are from reading, unless they say otherwise.

- First PUTs into many empty buckets may delay a split's cut without a bound.
- One voter's unproven log stops its shard's fragment collection, and may stall a drain.
- After SIGKILL, a thread that is stuck in I/O should still hold the ports and the data directory's lock. On 90 busy machines, about two thirds of the immediate restarts found their port in use.
- A restart inside the process repeats no mount check.
- The fence of a revocation can spend all its parallel calls on unavailable shards.
- A change of the default encryption gives open uploads 503. That was seen once.
- An excluded node that has been stopped for a minute blocks no write-off.
- A split of a shard with lost chunks was unfinished after 30 s, and 1,950 stalled downloads took 170 MiB at `--memory 128MiB`. Both were seen once.
- Six nodes of very unequal capacities stayed unavailable after a shutdown with one absent node, in three of three runs.
- After all disks had been slow at once, two nodes failed `/readyz` for 25 s in one of four runs.
- `replication verify` twice did not return within 400 s, once while its replica was at its quota.
- A slow rebuild target was not replaced in one of eleven runs after its fix.

The fixes of the control group, of imports, of sites, of the operator's commands and of the limits added no fault or check to the simulation.
An independent test ran the fixes of the logs, the control group and the S3 front beside release 0.4.0. An audit by reading, up to 4c6d23b7, found two gaps:
one in the recovery from a quarantined map, which is fixed, and a mismatched body that an earlier release takes out of quarantine, which is a known issue.
