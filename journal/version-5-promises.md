# Promises of the features of cluster version 5

Three independent tests listed these from the manual at 8fc1e425, before they tried to break them. Later fixes may have changed single lines.

Sources are `[file: heading]`, under docs/.

## C. Erasure coding
- C1 A chunk keeps three copies until every fragment was read back and another node has decoded the parity. [guarantees.md: P6]
- C2 A coded chunk survives the loss of any M fragments; P2, P4 and P5 hold for its holders. [guarantees.md: P6]
- C3 `auto` puts at most one fragment on a node and three in a zone, so it survives four nodes, or a zone and one more. [erasure-coding.md: The code]
- C4 Reads, ranges, versions, locks and copies work as before, with no restore step. [erasure-coding.md: top]
- C5 A copy of an object onto itself changes its class, in either direction. [erasure-coding.md: Use]
- C6 A changed transition rule applies at once, and to later objects within a minute plus one per 4,096 versions. [erasure-coding.md: Use]
- C7 A chunk waits at most two minutes for a stripe; with too few nodes, coding starts when the cluster has grown. [erasure-coding.md: Use, The code]
- C8 The slots of a wiped, removed or absent node are rebuilt; a full holder's slot moves. [erasure-coding.md: Healing, Sizing]
- C9 If `node remove` leaves fewer than K+M nodes and `erasure-code` gives a code that fits, all stripes are coded again. [erasure-coding.md: Sizing]
- C10 Self-copies as `STANDARD` and the deletion of noncurrent versions let a cluster shrink below any code. [erasure-coding.md: Sizing]
- C11 Healed needs every holder to confirm all stripes committed before the call; `verify` rehashes every fragment. [erasure-coding.md: Healing]
- C12 `ok-to-stop` and `node remove` leave K+1 complete holders without a stalled disk, or K if M is 1. [erasure-coding.md: Healing]
- C13 `object write-off` needs every storage node to confirm that the chunk can be neither read nor decoded. [erasure-coding.md: Healing]
- C14 After `cluster recover`, a chunk whose latest stripe was forgotten is restored from its fragments. [erasure-coding.md: Healing]
- C15 A holder deletes a fragment only as an orphan that every voter confirms, or when the slot's only holder has it. [erasure-coding.md: Deletes]
- C16 A deleted object's space returns in 5 to 12 minutes; a shard is recoded to within 6% of its code's overhead. [erasure-coding.md: Deletes]
- C17 A late, failed or corrupt fragment is decoded from K others, and its holder is told. [erasure-coding.md: Reads]
- C18 Coding keeps to its shares of `--memory`; a stripe above a fifth keeps its copies. [erasure-coding.md: Sizing]

## X. Splits, compaction and witnesses
- X1 At most one shard serves a key (I12). [splits.md: Steps]
- X2 No request fails because of a split; the child's keys wait for three commits. [splits.md: What clients see]
- X3 Version IDs, multipart uploads, listing tokens, SDK retries, locks and queued events stay valid. [splits.md: What clients see]
- X4 Usage and quotas stay exact. [splits.md: What clients see]
- X5 The parent releases its links only once every voter and holder of the child is complete. [splits.md: Steps]
- X6 An ancestor deletes an orphan from before a split only while each descendant is complete. [splits.md: Steps]
- X7 Any leader continues a split; a pending split that fails is abandoned, and the parent serves all its keys. [splits.md: Faults]
- X8 With a node of the child down, both shards serve, and the split finishes after its return or replacement. [splits.md: Faults]
- X9 A recovery to any step of a split loses only what the recovered group forgot. [splits.md: Faults]
- X10 A split is refused during a move, another split, a drain, an absence or a suspended orphan deletion. [splits.md: top]
- X11 Automatic splits reach the target count, never exceed 8,192 shards or 512 replicas, and start in no rebuild, drain or held upgrade. [splits.md: Automatic splits]
- X12 A running `verify` reads the child too; `erase-deleted` starts again. [splits.md: What clients see]
- X13 A copy that fails verification is quarantined in every space that links it. [splits.md: Steps]
- X14 An audit frees nothing unless it finds every body that the segment should have. [storage.md: Space]
- X15 Compaction verifies and moves the bodies of a segment that has lost half of them. [storage.md: Space]
- X16 A replica that stopped cleanly beside both other voters and a further node starts with either voter and most witnesses, also after a reboot. [guarantees.md: P3]
- X17 Only one start of a cleanly stopped disk gets a majority of its tickets. [architecture.md: Start-up check]

Sources are `[file: heading]`, under docs/.

## F. Feed and sites
- F1 The second site holds only what the first has committed, and comes to hold all that it still has, existing and `null` versions included. [replication.md: top, Set up]
- F2 No outage of the destination delays or refuses a write, and replication catches up by itself. [replication.md: top]
- F3 `replication add` fails, and changes nothing, if the destination would refuse versions. [replication.md: Set up]
- F4 `replication wait` exits with 0 once the destination has every change that preceded the call, settings included. [replication.md: Set up]
- F5 A replicated bucket cannot be suspended or deleted, and no lifecycle rule expires a version that the destination lacks. [replication.md: Set up]
- F6 Another S3 store gets objects, metadata, tags and delete markers, from which an import restores the history; no version is deleted there. [replication.md: Set up]
- F7 The destination has every change acknowledged before the complete time; the lag is never too low. [replication.md: Status]
- F8 `x-amz-replication-status` is PENDING, COMPLETED or FAILED; a failed version holds the complete time back, and other keys continue. [replication.md: Status]
- F9 A full queue loses no version; lost deletions show the gap `overflow`, and `wait` fails. [replication.md: Outages and gaps]
- F10 An interrupted transfer of over 8 MiB continues. [replication.md: Outages and gaps]
- F11 Only a client's or a lifecycle rule's deletion deletes at the destination. [replication.md: Outages and gaps]
- F12 `verify` sends missing or different versions, lists extra and locally changed ones, and deletes none. [replication.md: Verify]
- F13 A destination that is created again, approved again or recovered is compared without a command. [replication.md: Verify]
- F14 After `remove`, a later `add` sends what differs, but not the deletions in between. [replication.md: Remove]
- F15 A replica has its source's version IDs, dates, ETags, checksums, parts, tags, ACLs, locks, delete markers and settings. [failover.md: top]
- F16 A replica refuses every client write, and expires nothing by itself. [failover.md: top]
- F17 After a promotion, new versions sort above all that the first site has written. [failover.md: Promote]
- F18 A promoted site refuses its former source, also after a recovery; the former source turns read-only within seconds. [failover.md: Promote]
- F19 A promotion disables deleting lifecycle rules, and statements that let everyone delete versions. [failover.md: Promote]
- F20 A failback copies the difference, and keeps and lists the first site's unreplicated versions, deletions and changes. [failover.md: Fail back]
- F21 A later write at the second site replaces the same part of a version, and restores a deleted one. [failover.md: Fail back]
- F22 From `demote` to `promote` writes are refused, and none is lost. [failover.md: Fail back]
- F23 A deleted version stays hidden at the replica for 30 days or its compliance retention; `undelete` and an import restore it with its ID. [failover.md: Undo deletions]
- F24 A replication key cannot change or destroy content, shorten compliance, or exhaust version IDs. [failover.md: Undo deletions]
- F25 An import exits with 0 only if the bucket has every version; it keeps order, dates, ETags, metadata, tags, locks and markers. [import.md]
- F26 A repeated import resumes and fetches what is new; `--update` replaces tags, locks and ACLs; an import after stopped writes completes a migration. [import.md]
- F27 Clients' versions sort above imported ones; an import replaces no client's `null` version and no newer current version. [import.md]
- F28 Every committed change after the configuration call is delivered at least once, in order for each key, or a gap is; no event names an uncommitted change. [notifications.md: top, Set up]
- F29 A dead or slow webhook delays no write, no other webhook and no other key. [notifications.md: top, Receive]
- F30 A key's later event has the larger sequencer; a repetition has the same `Webhook-Id`; deliveries are signed. [notifications.md: Receive]
- F31 Queued events are delivered after the configuration's or the bucket's deletion. [notifications.md: Set up]

## U. Users
- U1 A session has at most its key's rights, narrowed by its policy, and never outlives its key or issues another. [credentials.md: Sessions]
- U2 Any node issues and checks a token without the control group; `key revoke` ends all sessions. [credentials.md: Sessions]
- U3 An upload must commit before its session ends; a retry with renewed credentials has one effect. [credentials.md: Sessions]
- U4 A Deny overrides every Allow; a key's flag is a Deny; root can always replace a policy; an unenforceable policy is refused. [credentials.md: Policies]
- U5 Tags, retention and a legal hold in an upload need their own actions. [credentials.md: Policies]
- U6 An Allow for everyone never reads or lists a `private` object, changes settings or publishes. [credentials.md: Policies]
- U7 A policy change is in force on every node when acknowledged; a running upload that it forbids is not committed. [credentials.md: Policies]
- U8 `aws:SourceIp` and `aws:SecureTransport` trust only `--trusted-proxy`. [credentials.md: Proxies]
- U9 The public access block and BucketOwnerEnforced refuse or ignore public ACLs and policies. [credentials.md: Public access block]
- U10 `bucket usage` is the exact bytes of all versions and unfinished parts, also during a split. [credentials.md: Usage and quotas]
- U11 An upload, part or copy that does not fit gets 403 QuotaExceeded; a quota is exceeded by at most 1% plus other nodes' running uploads; no delete is refused. [credentials.md: Usage and quotas]
- U12 The audit log has a line for each S3 and STS request, each key of DeleteObjects, each changing command and each expiry, or counts it as dropped. [credentials.md: Audit log]
- U13 No audit line has a secret, token or query string; SIGHUP rotates the file. [credentials.md: Audit log]

Sources are `[file: heading]`. The list is model-written, from the manual.

## N. New operator promises
- N1 A coded object survives the loss of any four nodes' body disks, or of a zone and one more node. [docs/erasure-coding.md: The code]
- N2 `status` and `wait-healed` say healed only if every holder has confirmed all stripes committed before the call. [docs/erasure-coding.md: Healing]
- N3 `verify` rehashes every fragment; `object locate` rehashes an object's fragments. [docs/erasure-coding.md: Healing, Use]
- N4 `ok-to-stop` and `node remove` pass only if K+1 complete holders remain, or K if M is 1. [docs/erasure-coding.md: Healing]
- N5 `object damaged` counts a coded chunk as one copy more than its spare fragments. [docs/erasure-coding.md: Healing]
- N6 A write-off needs every storage node to confirm that the chunk can be neither read nor decoded; its stripe's survivors are coded again. [docs/erasure-coding.md: Healing]
- N7 `cluster recover` suspends orphan deletion of a shard that may have fragments, and a chunk whose latest stripe was lost is restored from fragments. [docs/erasure-coding.md: Healing]
- N8 After such a recovery, `resume-orphan-deletion` and the removal of a running node with its fragments are refused until the shard is healed. [docs/operations.md: A majority is lost]
- N9 A drain moves fragments, one slot of a shard at a time, and needs more than K+M nodes. [docs/operations.md: Remove a node]
- N10 If `node remove` leaves fewer than K+M nodes and a code fits, all stripes are coded again. [docs/erasure-coding.md: Sizing]
- N11 The slots of a wiped, removed or lost node are rebuilt at once; a full holder's slot moves. [docs/erasure-coding.md: Healing, Sizing]
- N12 A holder deletes a fragment only as a confirmed orphan, or after the slot's only holder has it. [docs/erasure-coding.md: Deletes]
- N13 A split fails no request, and keeps version IDs, uploads, listing tokens, retries, locks, events, usage and quotas. [docs/splits.md: What clients see]
- N14 A split is refused while its shard moves, has a node that is down or draining, or has its orphan deletion suspended. [docs/splits.md: top]
- N15 A recovery of a split's parent, child or map continues or repeats the split; the parent removes no row until each child has its own. [docs/splits.md: Faults]
- N16 A split of a shard with versions of an orphaned bucket is abandoned. [docs/splits.md: Faults]
- N17 After a body index is rebuilt, inherited bodies and fragments are not deleted while a descendant needs them. [docs/splits.md: Steps]
- N18 `wait-healed --moves` waits for splits; a running `verify` reads a new child too. [docs/splits.md: Automatic splits, What clients see]
- N19 `cluster erase-deleted` exits with 0 only once no file of any storage node has a version deleted before its start. [docs/erasing-deleted-data.md: Erase now]
- N20 With a replicated bucket, `erase-deleted` requires `--this-site-only`. [docs/erasing-deleted-data.md: Erase now]
- N21 `bucket import` exits with 0 only if the bucket has every version, resumes, deletes nothing, and never replaces a client's newer version. [docs/import.md]
- N22 An import from Kavrel keeps order, version IDs, dates, ETags, checksums, parts, metadata, tags, ACLs, locks, class and markers. [docs/import.md]
- N23 `replication wait` exits with 0 only once the destination has every change before the call. [docs/replication.md: Set up]
- N24 A write-off, recovery, lost shard, `purge-orphaned` or `unproven discard` deletes nothing at the destination, and the status shows a gap. [docs/replication.md: Outages and gaps]
- N25 A promoted site refuses its former source, also after `cluster recover`; a destination that was recovered is compared again without a command. [docs/failover.md; docs/replication.md: Verify]
- N26 A replicated bucket is restored by a promotion, or by `cluster import` and then `bucket import`, with its history. [docs/operations.md: Back up]
- N27 `bucket purge-orphaned` also deletes a replica's hidden versions; locked versions remain. [docs/operations.md: A group has diverged]
- N28 With `skip-absent-after`, a rebooted node skips an absent voter after that time, unless its disk may have been restored. [docs/operations.md: Replicas wait after a reboot]
- N29 A webhook secret, a remote's key and a TLS certificate rotate without a restart. [docs/operations.md: Rotate a secret]
- N30 An upgraded cluster keeps its shard count until `auto-split` is set; no automatic split starts during a held upgrade, drain or rebuild. [docs/upgrade.md; docs/splits.md]
