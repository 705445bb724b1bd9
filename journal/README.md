# Journal

One entry per design decision: the problem, the options with their numbers, and the failures. The entries describe the
time of their writing. Current figures are in [docs/performance.md](../docs/performance.md).

| Area | Entry | Decision or result |
|---|---|---|
| Design | [architecture](architecture.md) | departures from the first design |
| | [baseline](baseline.md) | the first working version and its figures |
| | [design-review](design-review.md) | duplicates, dead code and import direction |
| | [tokens-audit-webhooks](tokens-audit-webhooks.md) | a key for each token; counted drops; delivery without a queue |
| | [change-feed](change-feed.md) | a queue for each subscription; one record for each message; states with stamps |
| | [second-site](second-site.md) | one write with stamps; hidden versions; terms; what a stolen key can do |
| | [failback-and-transfers](failback-and-transfers.md) | update terms and tombstones; terms for each approval; resumable transfers; a promotion in one step |
| | [recorded-promises](recorded-promises.md) | histories of real processes for coding, events and a second site; the soak |
| | [metadata-encryption](metadata-encryption.md) | AES-CTR under Pebble; a wrong key must not look like corruption |
| | [released-logs](released-logs.md) | recorded logs of every release |
| | [repair-has-one-package-for-each-job](repair-has-one-package-for-each-job.md) | repair has one package for each job, and one function decides deletions |
| Healing | [repair-pacing](repair-pacing.md) | how fast a receiver fetches; the fetch window; inline, unlimited and fixed-rate alternatives |
| | [repair-scheduling](repair-scheduling.md) | order by risk, hedged fetches and links paced by queueing delay, which replace the pacer |
| | [pace-on-capped-machines](pace-on-capped-machines.md) | five rebuilds on six machines with capped disks or links |
| | [repair-cpu](repair-cpu.md) | the profile of a repaired GiB, and the plain copy that bounds it |
| | [repair-estimate](repair-estimate.md) | one receiver on modelled caps, and the estimate of the remaining time |
| | [rebuild-on-90-machines](rebuild-on-90-machines.md) | the headline rebuild: full nodes, jitter and changed targets |
| | [late-rebuild-targets](late-rebuild-targets.md) | starved machines set the time on 90 machines; probes before the choice of targets |
| | [where-the-time-goes-one-replica](where-the-time-goes-one-replica.md) | the phases and the limit of one replica's rebuild on one machine; what each change gained, and what stands in the way |
| | [where-the-time-goes](where-the-time-goes.md) | the phases, the limit and the tail of a rebuild on 90 machines |
| | [thousand-nodes](thousand-nodes.md) | a wiped machine and a wiped zone among 1,000 nodes |
| | [history-on-90-machines](history-on-90-machines.md) | the promises under power losses, partitions, wipes and the loss of the site |
| | [repair-window](repair-window.md) | a window of bytes in flight, sized relative to the usual round trip |
| | [rebuild-matrix](rebuild-matrix.md) | every hardware profile and three repair rates on one build |
| | [large-clusters](large-clusters.md) | the repair window and the parallel commit on 90 machines; 2,880 shards; 1,000 nodes under load |
| | [rebuild-start](rebuild-start.md) | snapshot ingestion and staggered moves |
| | [rebuild-timeline](rebuild-timeline.md) | the waits from a wipe to `wait-healed`, and spreading by measured rates |
| | [failover](failover.md) | elections, leader prediction, fixed costs on machines, and the estimate |
| | [health-status](health-status.md) | when a cluster counts as healed |
| | [placement](placement.md) | zones, balance and spread rebuilds |
| | [capacity](capacity.md) | unequal nodes, full nodes and drains that do not fit |
| | [map-distribution](map-distribution.md) | how the cluster map reaches 1,000 nodes |
| | [rebuild-target-ranking](rebuild-target-ranking.md) | idle nodes first; steal time instead of probes alone |
| | [early-target-replacement](early-target-replacement.md) | a decision after one second; collapses; the fixed waits of 90 nodes |
| | [rebuild-tail](rebuild-tail.md) | slow receivers and sources: who takes over, and when |
| | [pace-on-noisy-hosts](pace-on-noisy-hosts.md) | the pacer took other hosts' latency for its own harm |
| | [pace](pace.md) | one controller on each node, on the tail of its own clients' latency |
| | [one-controller](one-controller.md) | backfill is paced only by the queues that it builds |
| | [capped-links](capped-links.md) | real nodes on links of 1 Gbit/s, and a receiver's noise that excused its source's queue |
| | [repair-controller](repair-controller.md) | a controller on the tail of client latency, tried and removed |
| | [scrub-by-period](scrub-by-period.md) | the scrub follows a period |
| Erasure coding | [erasure-codec](erasure-codec.md), [erasure-code-choice](erasure-code-choice.md) | decoding in bounded memory; the automatic code |
| | [fragment-holders](fragment-holders.md), [stripe-selection](stripe-selection.md) | holders; whole chunks against coding each chunk, and the cost of deletes |
| | [stripe-commit](stripe-commit.md), [fragment-healing](fragment-healing.md) | the transition and its evidence; cursors, moves and decoding on other nodes |
| | [coding-measurements](coding-measurements.md) | latency, rebuild rate, CPU time and space with the pacing |
| | [coding-latency](coding-latency.md) | why a transition raised p99, and the slow start for new stripes |
| | [where-the-time-goes-coding](where-the-time-goes-coding.md) | waits and CPU time of a fragment rebuild and a transition, and what stands in the way of each goal |
| | [coding-under-faults](coding-under-faults.md) | recoveries that forget stripes, full holders, and the limits of memory |
| Requests | [write-path](write-path.md), [read-path](read-path.md) | quorums, admission, hedging and caching |
| | [parallel-commit](parallel-commit.md) | the log entry beside the body |
| | [upload-epochs](upload-epochs.md) | orphans and retries without clocks |
| | [request-identity](request-identity.md) | an SDK's call takes effect once |
| | [no-success-on-a-guess](no-success-on-a-guess.md) | retries and new calls with one invocation ID |
| | [object-rows](object-rows.md) | the layout of versions and parts |
| | [shard-descriptors](shard-descriptors.md) | one description of each table and operation; expiry on a full volume |
| | [s3-front-end](s3-front-end.md), [s3-compatibility](s3-compatibility.md) | wire forms, and what real clients found |
| | [input-without-effect](input-without-effect.md) | which input is ignored, and writes whose client has left |
| | [access-control](access-control.md) | strict XML, key rights, public objects and restores |
| | [ambiguous-sigv2-urls](ambiguous-sigv2-urls.md) | ambiguous SigV2 URLs need a key option |
| | [application-example](application-example.md) | the application example, and a walk through the manual |
| | [bucket-acl-allows-listing](bucket-acl-allows-listing.md) | a bucket's ACL allows only listing |
| | [dates-of-slow-uploads](dates-of-slow-uploads.md) | every version is dated at the start of its upload |
| | [one-authorization-function](one-authorization-function.md) | one function authorizes |
| | [policies-sessions-quotas](policies-sessions-quotas.md) | policies, sessions and quotas on the request path |
| Storage | [segment-io](segment-io.md), [huge-pages](huge-pages.md) | direct I/O and group commit |
| | [disk-scheduler](disk-scheduler.md) | learned costs, capped disks, writes per sync, start-up |
| | [capped-disks](capped-disks.md) | declared and measured limits, rebuilds and closed-loop writes under a cap |
| | [shared-disk](shared-disk.md) | repair beside the log's syncs and other nodes on one disk |
| | [disk-faults](disk-faults.md) | hung, read-only and unmounted disks |
| | [space-reclamation](space-reclamation.md), [segment-compaction](segment-compaction.md) | hole punching or recycled segments; audits and compaction |
| | [parallel-background-writers](parallel-background-writers.md) | repair at 7 GB/s on tmpfs; zeros only where they save requests |
| | [hard-disks](hard-disks.md), [burst-disks](burst-disks.md) | twelve slow disks; a disk that slows down without pausing |
| | [disk-scheduler-on-noisy-hosts](disk-scheduler-on-noisy-hosts.md) | stalls and slow windows that were taken for a limit |
| | [body-hash](body-hash.md) | the BLAKE3 implementation |
| | [sealed-blocks](sealed-blocks.md) | the body format, encrypting once, and windows for downloads |
| | [erasure-of-deleted-names](erasure-of-deleted-names.md) | erasing a deleted version's name and keys |
| | [segments-name-their-owner](segments-name-their-owner.md) | segments name their owner, and are opened through a directory handle |
| Speed | [transport](transport.md) | framing, TLS and connection classes |
| | [slow-uploads](slow-uploads.md) | the spool, forwarding and early refusals |
| | [large-body-cost](large-body-cost.md) | passes over each byte, the queue of streams, and even forwarding |
| | [cpu-per-operation](cpu-per-operation.md), [small-object-cpu](small-object-cpu.md) | where a request's CPU time goes |
| | [request-cost-limit](request-cost-limit.md) | the work per byte that bounds it; processors, collector, MD5 lanes and zero-copy sends |
| | [request-cost-floor](request-cost-floor.md) | a program with only the required work; hand-offs; `verify` in batches |
| | [where-the-time-goes-requests](where-the-time-goes-requests.md) | each step of a PUT and a GET beside the floor; traffic that was handled badly |
| | [copy-of-sealed-bodies](copy-of-sealed-bodies.md) | a copy keeps its ciphertext, ETag and parts |
| | [performance-of-version-3](performance-of-version-3.md) | every figure of the manual before cluster version 4 |
| | [performance-trade-offs](performance-trade-offs.md) | designs that were built both ways |
| | [peers](peers.md) | four other stores in the same run |
| | [scale](scale.md) | what broke at 90 and 1,000 nodes |
| | [scale-runs](scale-runs.md) | the figures of earlier releases on up to 1,000 nodes |
| | [many-shards](many-shards.md) | shared heartbeats, paced rebuilds, the election storm, and where a failover's time goes |
| | [cheap-rebuilt-replicas](cheap-rebuilt-replicas.md) | the messages and reads of a rebuilt replica; the control leader at 1,000 nodes |
| | [rebuild-start-rate](rebuild-start-rate.md) | the p99 of a rebuild of many replicas: starts, reports and `wait-healed` |
| | [slow-nodes](slow-nodes.md) | finding a slow or silent node without faster heartbeats |
| | [tail-latency](tail-latency.md) | where p99 goes at peak load; weak machines, faults and saturation |
| | [stalled-nodes](stalled-nodes.md) | the slowest requests of a kill, a pause and a catch-up; a failover in 40 ms whose timeout learns |
| | [failover-on-busy-machines](failover-on-busy-machines.md) | the second of a kill on 90 machines: a split vote, a gateway without a map, and a starved survivor |
| | [catch-up-and-bad-source](catch-up-and-bad-source.md) | what keeps a resumed node and two quick restarts above the latency bound |
| | [cost-at-scale](cost-at-scale.md), [cold-start](cold-start.md), [shard-count](shard-count.md) | predicted routes, kept connections, idle nodes and cold starts; whether splits would pay |
| | [overload-limit](overload-limit.md) | what refusals cost, and writes that queue for memory |
| | [online-splits](online-splits.md) | rows through the child's log, and links to bodies |
| | [automatic-splits](automatic-splits.md) | when to split, the defaults, and balance by range |
| | [load-generator](load-generator.md) | checked load and the history checker |
| Safety | [bugs-of-release-0.4.0](bugs-of-release-0.4.0.md) | each known bug: fixed, partly fixed or not reached; leads |
| | [version-5-promises](version-5-promises.md) | what the manual promises for coding, splits, sites and users |
| | [dependable-ci](dependable-ci.md) | the causes of flaky runs, and what each cure changed |
| | [simulation](simulation.md), [fault-tests](fault-tests.md) | the faults that the tests found |
| | [safety-review](safety-review.md), [promise-check](promise-check.md), [version-2-review](version-2-review.md), [version-2-promise-check](version-2-promise-check.md), [version-3-promise-check](version-3-promise-check.md), [fast-path-review](fast-path-review.md), [parallel-commit-promise-check](parallel-commit-promise-check.md) | independent checks |
| | [operations](operations.md) | faults found by following the manual |
| | [clocks](clocks.md), [bucket-settings](bucket-settings.md) | the time of a shard, and when a setting is in force |
| | [startup-check](startup-check.md) | lineages, tokens and a model of them |
| | [copy-detection](copy-detection.md), [its false alarms](bug-false-copy-alarms.md) | a file that names its birth time exposes a restore from files |
| | [unproven-entries](unproven-entries.md) | a former replica keeps the entries that it cannot prove, and waits for no peer |
| | [state-digest](state-digest.md) | a replica checks its own rows |
| | [metadata-scrub](metadata-scrub.md), [metadata-salvage](metadata-salvage.md) | finding and containing rot and divergence in metadata |
| | [upgrades](upgrades.md) | how a cluster version starts |
| | [cluster-version-5](cluster-version-5.md) | the changes that had gone into a released version, and the audit for those without a gate |
| | [obsolete-versions](obsolete-versions.md) | the data of versions 1 and 2 opens after a stop of all nodes, and nothing serves at them |
| | [full-volumes](full-volumes.md), [restarts](restarts.md) | the ballast and who refuses; changed addresses, the lock and nginx |
| | [usage-and-console](usage-and-console.md) | counting per bucket, logout, and what the status hid |
| | [clean-stop-witnesses](clean-stop-witnesses.md) | witnesses of a clean stop |
| | [skip-absent-after](skip-absent-after.md) | skipping an absent voter without an operator |
| | [map-hash-chain](map-hash-chain.md) | each version of the map has a hash |
| | [recovery-ids](recovery-ids.md) | a recovery has an ID, and keeps one history |
| | [recovery-simulation](recovery-simulation.md) | random schedules for recoveries, and four bugs around them |
| | [one-source-of-time](one-source-of-time.md) | one clock for a node, from current samples only |
| | [console-history](console-history.md) | the console's history and disks |
| | [console-privileges](console-privileges.md) | what a console login may do, and how objects reach the browser |
| | [dev-directory-and-background-input](dev-directory-and-background-input.md) | `kavrel dev` deleted a user's files, and ignored commands after `fg` |
| | [unreproduced-observations](unreproduced-observations.md) | observations that were not reproduced |

## Bugs

One entry per bug: how it showed, its cause, and its fix or why it has none. The [known issues](../README.md#known-issues) are the open ones.

### Replication

- [An overload of photos got timeouts instead of 503](bug-large-uploads-collapse-under-overload.md)
- [Overload dropped third copies and caused timeouts](bug-overload-drops-third-copies.md)
- [Queues outlasted Raft's timeouts, and elections did not end](bug-queues-outlast-timeouts.md)
- [Saturation alone causes elections](bug-saturation-causes-elections.md)
- [A peer refused a restored node forever](bug-peer-refuses-restored-node-forever.md)
- [A scenario restored a majority of the control group by chance](bug-witness-test-restores-a-control-majority.md)
- [A former peer restarted a restored node](bug-former-peer-restarts-restored-node.md)
- [Two moved nodes refused each other for good](bug-moved-nodes-refuse-each-other.md)
- [The simulation's client spent its attempts on reset connections](bug-simulation-retries-on-reset-connections.md)
- [A membership change left a group without a leader for good](bug-membership-change-leaves-no-leader.md)
- [A leader counted the acknowledgement of entries that it lacked](bug-acknowledgement-beyond-the-leaders-log.md)
- [A follower appended its leader's entries to another history](bug-append-continues-another-history.md)
- [A late ReadIndex answer was dropped](bug-late-read-index-answer-is-dropped.md)
- [Large log entries exhausted memory and metadata space](bug-log-entries-are-counted-not-weighed.md)
- [Thousands of shards per node caused endless elections](bug-many-shards-cause-endless-elections.md)
- [A restored node passed its start-up check](bug-restored-marker-passes-as-current.md)
- [A resumed node stalled its leaders](bug-resumed-node-stalls-leaders.md)
- [Repair saturated the disk that holds the log](bug-repair-saturates-the-log-disk.md)
- [A running majority waits for the absent voter](bug-running-majority-waits-for-absent-voter.md)
- [A new voter could not confirm one that had crashed before the move](bug-new-voter-cannot-confirm-a-crashed-one.md)
- [A slow leader stayed if half of the reference nodes were slow](bug-slow-leader-stays-among-slow-nodes.md)
- [Two distant voters passed a leadership between them without an end](bug-distant-voters-exchange-leadership.md)
- [A snapshot repeated under write load](bug-snapshot-repeats-under-writes.md)
- [A snapshot gave a wrong state a majority](bug-snapshot-spreads-a-wrong-state.md)
- [An outage of the intact voter decided a mismatch for the wrong state](bug-outage-decides-a-mismatch.md)
- [The control group served a state that was known to differ](bug-control-group-serves-a-mismatch.md)
- [A log from before an upgrade was listed as unproven](bug-upgraded-log-is-unproven.md)
- [Punched bodies and mismatched fragments counted, and a truncated table was read](bug-bad-copies-pass-their-checks.md)
- [A wrong leader replaced two voters that failed minutes apart](bug-last-two-voters-are-compared-late.md)
- [A node led one term twice](bug-term-is-led-twice.md)
- [An old copy of a data directory evicted the running node](bug-old-copy-evicts-running-node.md)
- [A replaced peer that started with an old copy evicted the moved node](bug-replaced-peer-evicts-moved-node.md)
- [After a planned shutdown, a running majority waited for one absent node](bug-shutdown-waits-for-absent-node.md)
- [A restored witness revived a used ticket](bug-restored-witness-revives-a-ticket.md)
- [An election delayed the cluster map by 50 ms](bug-election-delays-the-map.md)
- [A restarted follower joined its quorums up to 500 ms late](bug-restarted-follower-waits-for-a-heartbeat.md)
- [A copy of a gateway ran beside its original](bug-copied-gateway-runs-twice.md)
- [After a power loss, `node remove` did not name `node skip`](bug-node-remove-does-not-name-skip.md)
- [Making a bucket private gets 503 while a shard is unavailable](bug-private-bucket-needs-every-shard.md)
- [Two processes acted as one voter](bug-two-processes-share-a-node-id.md)
- [A stalled marker write counted as a copy](bug-stalled-marker-write-counts-as-a-copy.md)
- [A gateway kept relaying through a follower that could not reach the leader](bug-relay-never-changes.md)
- [The control leader took a relay for the caller](bug-relay-is-taken-for-the-caller.md)
- [A slow leader stayed if only one follower had compared it](bug-one-follower-compares-a-slow-leader.md)
- [No command recovered a cluster whose nodes had all quarantined their metadata](bug-no-recovery-after-all-nodes-quarantine.md)
- [Two concurrent recoveries recreated one shard twice](bug-concurrent-recoveries-recreate-a-shard-twice.md)
- [`wait-healed --moves` returned before the moves to a new node](bug-wait-healed-misses-moves-to-a-new-node.md)
- [A restored majority assigned a child's ID again](bug-restored-majority-assigns-a-child-id-again.md)
- [A schedule stalled while a metadata read was repeated](bug-simulation-stalls-in-a-media-retry.md)

### Commits and retries

- [A burst of bucket calls disabled the retry fence](bug-burst-of-calls-disables-the-fence.md)
- [One wrong clock dated a bucket](bug-wrong-clock-dates-a-bucket.md)
- [A write whose client had left long ago undid newer ones](bug-abandoned-write-undoes-newer-ones.md)
- [An upload whose close nginx had missed undid a newer write](bug-nginx-misses-a-close.md)
- [A wait before its body postdated a PUT](bug-wait-before-the-body-postdates-a-put.md)
- [An earlier pause backdated a PUT](bug-earlier-pause-backdates-a-put.md)
- [Behind nginx, concurrent uploads of one key refused each other](bug-concurrent-uploads-refuse-each-other.md)
- [A retry of the SDK for PHP was a new call](bug-php-retry-is-a-new-call.md)
- [The retry of a successful CreateBucket got 409](bug-retried-bucket-creation-gets-409.md)
- [Write-offs erased the results of calls](bug-write-offs-erase-call-results.md)
- [An acknowledged PUT reverted, and an interrupted one blocked its key](bug-acknowledged-put-reverts.md)
- [A call's answer contradicted its effect](bug-answer-contradicts-effect.md)
- [A late copy of a POST form took effect after its replay got NoSuchBucket](bug-form-takes-effect-after-no-such-bucket.md)
- [A refused call took effect in an imported bucket](bug-imported-bucket-is-routed-by-id.md)
- [A late attempt took effect again in a recreated bucket](bug-late-attempt-after-bucket-recreation.md)
- [A slow clock let a late attempt take effect in a recreated bucket](bug-slow-clock-backdates-a-bucket-deletion.md)
- [The retry of a committed write got NoSuchBucket from an existing bucket](bug-predecessor-refusal-hides-a-success.md)
- [A late attempt of an acknowledged CreateBucket recreated the bucket](bug-unrecorded-retry-recreates-a-bucket.md)
- [CreateBucket behind a proxy got 503 during a control election](bug-create-bucket-fails-during-election.md)
- [A new call can be taken for a retry](bug-new-call-is-taken-for-a-retry.md)
- [The rule for shared IDs refused ordinary programs](bug-shared-ids-refuse-ordinary-programs.md)
- [An equal PUT with a shared ID kept an old date](bug-equal-put-keeps-an-old-date.md)
- [A new call was taken for a late attempt](bug-new-call-is-taken-for-a-late-attempt.md)
- [One fast node clock made a new call look like a late attempt](bug-fast-clock-hides-a-new-call.md)
- [A predicted epoch and a lost response gave 503](bug-predicted-epoch-fails-request.md)
- [A request that nginx repeated took effect twice](bug-proxy-replay-applies-twice.md)
- [A request that a browser resent took effect twice](bug-browser-resend-applies-twice.md)
- [A retry by the CRT client took effect twice](bug-crt-retry-applies-twice.md)
- [An attempt took effect after another was refused](bug-refused-call-takes-effect.md)
- [A read before the commit gave a retry an unrecorded 404](bug-read-gives-a-retry-an-unrecorded-404.md)
- [An ACL got an unrecorded 404 at cluster version 1](bug-unrecorded-404-at-version-1.md)
- [A retry took effect twice during the upgrade from the first release](bug-releases-derive-different-request-ids.md)
- [A slow control leader admitted a forgotten bucket attempt](bug-slow-control-leader-ignores-fence.md)
- [Slow copies kept a gateway failing after an outage](bug-slow-copies-prolong-outage.md)
- [At cluster version 1, a replay by the earlier nginx.conf takes effect twice](bug-upgrade-exposes-proxy-replays.md)
- [At cluster version 1, a paused leader made a replay take effect and a new call have none](bug-version-1-marker-has-no-owner.md)
- [A DELETE that libcurl resent took effect twice](bug-libcurl-resend-applies-twice.md)

### Disks and metadata

- [A node with a hung metadata disk became ready again](bug-hung-node-becomes-ready.md)
- [Three disk procedures left a node unable to start, or its disks failed](bug-disk-procedures-block-start.md)
- [A drain called a disk with an only copy safe to remove](bug-drain-ignores-quarantined-copy.md)
- [A new cluster deleted the bodies on another cluster's disks](bug-foreign-cluster-disk-adopted.md)
- [A node under load writes to another cluster's disk](bug-writer-modifies-a-foreign-disk.md)
- [A follower with a critically full metadata volume never caught up](bug-full-metadata-volume-keeps-replicas.md)
- [A follower with a full metadata volume never reached later deletions](bug-full-follower-never-reaches-deletions.md)
- [Followers with critical metadata volumes blocked the log](bug-critical-followers-block-the-log.md)
- [A critical follower accepted the entries that blocked the log one at a time](bug-blocking-entries-are-accepted-singly.md)
- [A small full metadata volume stayed critical after deletions, or its node exited](bug-compactions-do-not-fit-a-small-volume.md)
- [A lost manifest marker made a node serve a partial state](bug-lost-manifest-marker.md)
- [An unreadable metadata sector was not salvaged](bug-metadata-bad-sector.md)
- [A new replica adopted the snapshot of a lost one](bug-new-replica-adopts-orphaned-snapshot.md)
- [A quarantined orphan was never freed](bug-quarantined-orphan-is-never-freed.md)
- [A returned body disk was refused as foreign](bug-returned-body-disk-refused.md)
- [A salvage needed space for a second database](bug-salvage-needs-space.md)
- [A salvage by hard links hung on a pending snapshot, and failed for an absent table](bug-salvage-hangs-on-pending-ingest.md)
- [An interrupted salvage kept its quarantine files](bug-interrupted-salvage-keeps-quarantine-files.md)
- [One unreadable record header kept a body disk out of service](bug-segment-header-bad-sector.md)
- [The copies of a returning read-only disk replaced those of a healthy disk](bug-worse-copy-replaces-a-better-one.md)
- [The second restore of a body disk went unnoticed](bug-second-restore-is-not-noticed.md)
- [A bad sector that failed slowly was never repaired](bug-slow-bad-sector-is-never-repaired.md)
- [A hung body disk kept its node from starting again](bug-hung-body-disk-keeps-its-lock.md)
- [Two verdicts deleted bodies on the evidence of one replica's rows](bug-local-rows-alone-delete-a-body.md)
- [A disk with a damaged or rewritten label was not indexed](bug-damaged-label-hides-bodies.md)
- [Two full nodes kept each other's moves from ending](bug-full-voters-deadlock-moves.md)
- [A runtime directory that linked into the data directory was accepted](bug-runtime-directory-links-into-the-data.md)
- [A recreated child counted as complete, and waited behind its sibling](bug-recreated-child-counts-as-complete.md)
- [A drained node warned of lost bodies](bug-empty-segment-is-logged-as-lost.md)
- [An empty segment was never removed](bug-empty-segment-is-never-removed.md)
- [A full leader refused writes although both followers had space](bug-full-leader-refuses-writes.md)
- [A quarantine file had a stale applied index](bug-lost-install-row-leaves-stale-index.md)
- [A return to 1d27b62 deleted the quarantine files of an interrupted salvage](bug-rollback-deletes-staged-quarantine.md)
- [The entries that blocked the log used up a follower's ballast](bug-entry-backlog-exhausts-ballast.md)
- [A shard that did not fit kept its node's other shards behind](bug-oversized-shard-keeps-node-critical.md)
- [Bulk deletes on full metadata volumes ended every node](bug-bulk-deletes-exhaust-full-volumes.md)
- [A compaction without ballast could leave no space for its manifest record](bug-compaction-leaves-no-space-for-its-manifest-record.md)
- [A large DeleteObjects never fits on a small full volume](bug-large-delete-never-fits.md)
- [Retried bulk deletes fill a leader whose followers are full](bug-retried-deletes-fill-the-leader.md)
- [Damage in a write-ahead log was taken for an unfinished write](bug-log-damage-taken-for-unfinished-write.md)
- [Object keys were parsed as chunks of the write-ahead log](bug-object-key-parsed-as-log-chunk.md)
- [An object key passed as an encryption header](bug-object-key-passed-as-encryption-header.md)
- [A medium error stopped a node instead of starting a salvage](bug-medium-error-stops-a-node.md)
- [The state that a snapshot replaced kept a volume critical](bug-replaced-state-keeps-a-volume-critical.md)

### Recovery, backup and upgrade

- [An unversioned delete could give other rows than in release 0.4.0](bug-delete-shortcut-has-no-version.md)
- [During a held upgrade, no source of a rebuild yielded to its clients](bug-held-upgrade-disables-source-pacing.md)
- [`config set` reported a change that an earlier release had ignored](bug-config-set-reports-an-ignored-setting.md)
- [`kavrel verify` of release 0.4.0 never ended after a split](bug-earlier-verify-never-ends.md)
- [Two branches of the cluster map were compared by version](bug-forked-cluster-map.md)
- [Wall clocks decided whether a recovery superseded a map](bug-clocks-order-map-branches.md)
- [Voters that a recovery had removed formed a second cluster](bug-removed-voters-form-a-second-cluster.md)
- [Removed voters still acknowledged changes](bug-removed-voters-acknowledge-changes.md)
- [Removed voters made the recovered nodes answer 503](bug-removed-voters-make-recovered-nodes-refuse.md)
- [A recovered control group superseded the changes of restored voters](bug-recovery-supersedes-a-restored-branch.md)
- [One restored node stopped a healthy control group](bug-restored-node-stops-a-recovered-group.md)
- [Removed voters evicted the survivor of a recovery](bug-removed-voters-evict-the-survivor.md)
- [Nodes that had removed the survivor miss its recovery](bug-nodes-that-removed-the-survivor-miss-its-recovery.md)
- [The merge of two maps dropped a bucket or its change without naming it](bug-merge-drops-changes.md)
- [A later membership destroyed the history of restored voters](bug-restore-before-a-move-splits-a-shard.md)
- [A former holder deleted the fragments of a split shard, and four more bugs around splits](bug-splits-and-rebuilt-indexes.md)
- [A child linked the bad copies of its ancestors again and again](bug-child-links-a-bad-copy-again.md)
- [A parent deleted garbage that its child had not linked](bug-parent-collects-before-the-child-links.md)
- [A child was complete with inherited bodies that it had not hashed](bug-child-is-complete-with-unhashed-links.md)
- [Equal term records ended the wait of restored voters](bug-equal-term-records-lose-writes.md)
- [Removed voters with a higher generation replaced recovered shards](bug-discarded-generation-replaces-a-recovery.md)
- [Restored voters served as a second cluster](bug-restored-voters-serve-as-a-second-cluster.md)
- [The map of a lost history returns after nodes were added or removed](bug-late-map-after-a-restore.md)
- [Peer messages had fields of cluster version 3 before it started](bug-peer-fields-precede-their-version.md)
- [A removed node stopped the control group](bug-removed-node-stops-control-group.md)
- [A node with a map of a lost history confirmed changes](bug-newer-map-confirms-a-change.md)
- [A recovered map mixed two histories](bug-recovered-map-mixes-histories.md)
- [Three procedures omitted a condition](bug-procedures-omit-conditions.md)
- [Nodes ignored the changes of a restored control group](bug-restored-control-group-is-ignored.md)
- [A recovery at cluster version 1 could not use quarantined replicas](bug-held-recovery-cannot-use-quarantine.md)
- [A recovery after a move mixed two histories](bug-recovery-after-a-move-mixes-histories.md)
- [A recovery mixed the histories of unrelated groups](bug-recovery-mixes-unrelated-groups.md)
- [Earlier releases undid parts of the stop for a divergence](bug-earlier-release-undoes-a-divergence-stop.md)
- [A repeated recovery selected the other history](bug-repeated-recovery-changes-history.md)
- [A file with a byte-order mark was refused without the cause](bug-byte-order-mark-is-refused.md)
- [The manual's backup and copy-back commands lost data](bug-documented-backup-loses-data.md)
- [A failed restore left the bucket public and could not be repeated](bug-failed-restore-leaves-bucket-public.md)
- [`cluster import` reused the ID of a deleted bucket](bug-import-reuses-the-id-of-a-deleted-bucket.md)
- [An interrupted `cluster recover` split the cluster map](bug-interrupted-recovery-splits-the-map.md)
- [A mistyped lifecycle filter expired the whole bucket after an upgrade](bug-mistyped-lifecycle-filter-survives-upgrade.md)
- [`cluster recover` could choose a log that lacks applied entries](bug-recovery-chooses-a-log-without-applied-entries.md)
- [Three messages about a recovery misled the operator](bug-recovery-messages-mislead.md)
- [A recovery from a divergence mixed two histories](bug-recovery-mixes-two-histories.md)
- [A recovered bucket kept the seal or the versioning of the discarded history](bug-recovered-bucket-keeps-discarded-state.md)
- [`node remove` counted unverified bodies below cluster version 3](bug-held-cluster-counts-unverified-bodies.md)
- [`cluster recover` rolled the cluster map back](bug-recovery-rolls-back-the-cluster-map.md)
- [One start with a wrong data directory lost shards](bug-replaced-metadata-unusable.md)
- [A restore counted objects that stayed private as restored](bug-restore-counts-unrestored-objects.md)
- [A restore left a public version of a private object](bug-restore-leaves-public-version.md)
- [A restore published or locked data that a client had just stored](bug-restore-publishes-concurrent-overwrite.md)
- [A restore replaced years of COMPLIANCE with the bucket's default](bug-restore-weakens-retention.md)
- [An upgraded node kept the byte-order mark of its secret](bug-secret-keeps-byte-order-mark.md)
- [A cluster that was held at version 1 kept that release's faults](bug-version-1-keeps-faults.md)
- [The procedure for a wrong data directory lost writes](bug-wrong-directory-procedure-loses-writes.md)
- [The documented backup silently omitted keys that rclone confuses](bug-backup-omits-colliding-keys.md)
- [A backup to a file system silently dropped keys with an empty path segment](bug-backup-to-file-system-drops-keys.md)
- [The documented restore returned deleted objects, and a remote could merge keys](bug-restore-returns-deleted-objects.md)
- [The documented restore did not return objects that the backup had accepted](bug-restore-omits-accepted-objects.md)
- [A bucket's own restrictions refused its restore](bug-restore-fails-under-restrictions.md)
- [An import restored removed webhooks and remotes without naming them](bug-import-restores-removed-destinations.md)
- [The list of lost objects waited for each shard](bug-list-of-lost-objects-times-out.md)
- [The procedure for replicas that differ could wait for ever](bug-mismatch-procedure-never-ends.md)
- [Recoveries and membership changes beside wrong rows](bug-recovery-of-wrong-rows.md)
- [An unacknowledged write of release 0.2.0 blocked its key after the upgrade](bug-unacknowledged-intent-blocks-its-key.md)
- [Three answers of MinIO were taken at face value](bug-other-stores-changed-keys-and-tags.md)
- [The client of other stores dropped tags and changed headers](bug-client-library-changes-tags-and-headers.md)
- [An import from MinIO omitted the rest of a bucket](bug-import-omits-the-rest-of-a-bucket.md)
- [An import published objects whose ACLs were disabled](bug-import-publishes-disabled-acls.md)
- [An import from an earlier release dropped private ACLs](bug-import-from-earlier-release-drops-acls.md)
- [A resumed replication to another store omitted deletions, private ACLs and holds](bug-resumed-replica-compares-foreign-stamps.md)
- [`cluster import` cut a lost replica off from its hidden versions](bug-import-orphans-hidden-versions.md)
- [Three restores failed](bug-restores-of-replicated-buckets-fail.md)
- [A second import left overwritten content current](bug-import-sorts-below-a-derived-sequence.md)
- [An import dropped the locks that its key could not read](bug-import-drops-unreadable-locks.md)
- [A repeated import failed for good, or left a deleted object current](bug-repeated-import-misorders-versions.md)
- [Another store kept a key current whose last version was deleted](bug-replica-keeps-a-deleted-key-current.md)
- [A lifecycle rule's marker hid a version of the next import](bug-expiration-hides-an-imported-version.md)
- [A promotion did not fence a failing source, and kept its grant of anonymous deletion](bug-promotion-left-two-ways-to-lose-data.md)
- [An empty replica was reported as complete](bug-rebuilt-replica-reported-complete.md)
- [An extra version was not replicated after an exchange of roles](bug-old-tombstone-refuses-extra-version.md)
- [Deleted versions returned at a recovered replica without a gap](bug-recovered-replica-undoes-deletions.md)
- [A failback made a private bucket public](bug-failback-undoes-restrictions.md)
- [A failback published a version that the promoted site had deleted](bug-failback-publishes-deleted-version.md)
- [A full queue dropped deletions, whose versions then became public](bug-full-queue-drops-deletions.md)
- [A failback published objects that the promoted site had overwritten](bug-paused-queue-counts-as-complete.md)
- [A replicated deletion hid another object with the same key and version ID](bug-deletion-hides-other-content.md)
- [A failback hid a version under the first site's legal hold](bug-failback-hides-locked-version.md)
- [A replicated null version hid the destination's own](bug-null-version-hides-destinations-own.md)
- [A replica had two null versions of a key](bug-null-version-has-an-id-at-one-site.md)
- [A replica kept a deleted version under a hold that it had imported](bug-imported-hold-outranks-source.md)
- [A former source kept a public ACL that a later site had ended](bug-update-terms-end-at-a-replica.md)
- [A failback showed no gap after its recorded deletions were lost](bug-paused-queue-reports-no-loss.md)
- [An alias passed a Deny on a storage class](bug-class-alias-passes-deny.md)
- [Each refused event delayed other keys by 5 s](bug-refused-events-delay-other-keys.md)
- [A replica served objects that were never public](bug-versions-overtake-settings.md)
- [After a failback, an older write replaced a newer one](bug-source-takes-the-promotions-term.md)

### Access

- [A node that missed a change denied a public read](bug-stale-node-denies-public-read.md)
- [The admin address has no TLS by default](bug-admin-address-has-no-tls.md)
- [A copy or metadata update published a private object](bug-copy-publishes-private-object.md)
- [Copying a public object revealed its tags](bug-copy-reveals-tags.md)
- [A revoked or expired key still wrote and deleted](bug-ended-key-still-writes.md)
- [One fast clock ended URLs and keys early](bug-fast-clock-ends-signatures-early.md)
- [A revoked key still changed a bucket](bug-revoked-key-changes-a-bucket.md)
- [A leader that had missed a revocation accepted the key](bug-stale-leader-accepts-a-revoked-key.md)
- [A bucket's first public upload needs the control group](bug-first-public-upload-needs-the-control-group.md)
- [A gateway without a map trusted its own clock](bug-gateway-without-a-map-trusts-its-clock.md)
- [The metadata holds keys in plain text](bug-metadata-holds-plain-keys.md)
- [A key that cannot delete could destroy data](bug-no-delete-key-destroys-data.md)
- [One fast peer set a gateway's clock](bug-one-fast-peer-sets-the-clock.md)
- [One zone's fast clocks made correct gateways refuse requests](bug-one-fast-zone-sets-the-clock.md)
- [An anonymous listing named private objects](bug-public-listing-names-private-objects.md)
- [Readers accepted a block forged with its chunk's key](bug-reader-accepts-forged-block.md)
- [A PUT lost `public-read` in a recreated bucket](bug-recreated-bucket-drops-public-read.md)
- [`s3cmd --acl-private` left an object public](bug-s3cmd-acl-private-leaves-object-public.md)
- [s3cmd published a copy that it had made private](bug-s3cmd-publishes-private-copy.md)
- [s3cmd turned a bucket's ACL into the object's own](bug-s3cmd-stores-inherited-acl.md)
- [The `inherited-*` grant displaced the owner's](bug-inherited-grant-displaces-the-owner.md)
- [`s3cmd mv` published objects during a rolling upgrade](bug-inherited-grantees-precede-their-version.md)
- [An ACL that one release returned meant something else to the other](bug-acl-document-crosses-releases.md)
- [Four inputs were on the wrong side of "ignored or refused"](bug-parameters-are-misclassified.md)
- [PutObjectAcl with a `bucket-owner-*` ACL hid an object](bug-bucket-owner-acl-hides-object.md)
- [A node that missed a change to private dropped the ACL `public-read`](bug-stale-node-drops-public-read.md)
- [`key create –read-only` created a key that could delete](bug-typographic-dash-becomes-a-name.md)
- [A read-only key got 403 for CreateBucket of an existing bucket](bug-read-only-key-cannot-repeat-create-bucket.md)
- [The holder of a SigV2 listing URL could list any prefix](bug-sigv2-listing-prefix-is-unsigned.md)
- [A SigV2 URL reached other objects](bug-sigv2-url-reaches-other-objects.md)
- [A SigV2 URL for a bucket's ACL could set a public policy](bug-sigv2-acl-url-sets-a-policy.md)
- [A gateway with a slow clock accepted expired signatures and keys](bug-slow-gateway-accepts-expired-signature.md)
- [A slow gateway let an expired key finish a bucket call](bug-slow-gateway-lets-expired-key-change-bucket.md)
- [Expired access keys filled the cluster map](bug-expired-keys-fill-the-map.md)
- [Gaps in policies and quotas](bug-gaps-in-policies-and-quotas.md)
- [A quota was exceeded during a split](bug-quota-is-exceeded-during-a-split.md)
- [A resumed node ignored a new quota](bug-resumed-node-ignored-a-quota.md)

### S3 requests

- [Valid requests were refused or misread](bug-valid-requests-are-refused-or-misread.md)
- [An idle multipart upload lost its acknowledged parts](bug-idle-upload-loses-its-parts.md)
- [A malformed If-None-Match let a write through](bug-malformed-condition-overwrites.md)
- [A gateway decided from a read, and committed the decision later](bug-decision-precedes-the-commit.md)
- [Two accepted inputs have no lasting effect](bug-accepted-acl-and-checksum.md)
- [One blocked link failed bucket calls](bug-blocked-link-fails-bucket-calls.md)
- [Without the control group, bucket checks failed at random](bug-bucket-check-needs-a-random-shard.md)
- [The framing of an aws-chunked body was stored as data](bug-chunk-framing-is-stored.md)
- [A clock past 2157 backdated versions after its correction](bug-clock-past-2157-backdates-versions.md)
- [An empty value counted as an absent one](bug-empty-value-counts-as-absent.md)
- [One fast clock postdated versions](bug-fast-clock-postdates-version.md)
- [Versioning read Enabled while overwrites destroyed versions](bug-half-applied-setting-is-reported.md)
- [Three clients had harmless headers refused](bug-harmless-headers-are-refused.md)
- [The CRT client could not download, or upload parts with a full-object checksum](bug-crt-client-is-refused.md)
- [A cut-off node answered bucket calls from its stale map](bug-isolated-node-answers-bucket-calls.md)
- [`NewerNoncurrentVersions` could expire a version that must be kept](bug-kept-noncurrent-version-expires.md)
- [An interrupted expiry waited for the next hourly scan](bug-lost-expiry-waits-an-hour.md)
- [The first clock to answer postdated versions](bug-first-clock-to-answer-postdates.md)
- [A jump of both clocks of a leader postdated versions](bug-monotonic-jump-postdates-versions.md)
- [A follower whose clocks stood still backdated versions](bug-paused-follower-backdates-versions.md)
- [A voter that returned with a slow clock stopped all writes](bug-slow-peer-discards-clock-sample.md)
- [Multipart checksums were not those that the client asked for](bug-multipart-checksums.md)
- [The version marker `null` repeats versions](bug-null-version-marker-repeats.md)
- [Five small faults of the S3 API](bug-small-s3-faults.md)
- [A gateway that missed a bucket's recreation answered 503](bug-stale-gateway-fails-recreated-bucket.md)
- [A long upload into a recreated bucket got 503 after its last byte](bug-long-upload-expires-in-a-former-shard.md)
- [A move deleted the chunks of a running upload](bug-move-deletes-the-chunks-of-a-running-upload.md)
- [An unreadable member made a shard code one stripe without end](bug-recoding-repeats-without-end.md)
- [A shard with many new stripes was reported at risk](bug-many-new-stripes-are-reported-at-risk.md)
- [A split and the conversion after a removal waited for each other](bug-split-and-conversion-wait-for-each-other.md)
- [The rebuild of a slot kept a target that was down](bug-fragment-rebuild-keeps-a-down-target.md)
- [The automatic code prevented every drain on 9 to 12 nodes](bug-automatic-code-prevents-a-drain.md)
- [A resumed leader could backdate versions](bug-suspend-backdates-version.md)
- [`aws s3 sync` missed an edit that was made during a multipart upload](bug-sync-misses-edit-during-upload.md)
- [Overlapping uploads got a date that was too late, or that of another version](bug-overlapping-uploads-get-wrong-dates.md)
- [A write of a key read all its open uploads](bug-write-scans-every-open-upload.md)
- [A CORS rule without a scheme, or with a list of headers, never matched](bug-cors-rule-without-scheme-never-matches.md)
- [`Pragma: no-cache` was stored as `Cache-Control`](bug-pragma-is-stored-as-cache-control.md)
- [`${filename}` dropped a backslash](bug-form-drops-backslash-of-file-name.md)
- [`${filename}` keeps a Windows path](bug-file-name-keeps-a-windows-path.md)
- [A correct checksum got `BadDigest` if the parts had none](bug-correct-checksum-gets-bad-digest.md)
- [A presigned PUT of the JavaScript SDK v2 got 501](bug-presigned-url-repeats-headers.md)
- [A tab, a control character or a final backslash got a wrong answer](bug-unusual-characters-in-requests.md)
- [A page of versions was out of order](bug-version-page-is-unordered.md)
- [One page of versions mixed two states of a key](bug-version-page-mixes-states.md)
- [A conditional multipart upload or form overwrote the object](bug-write-conditions-are-ignored.md)

### Healing and placement

- [A former voter deleted the last copies](bug-former-voter-deletes-last-copies.md)
- [A write-off deleted an object that a former voter had](bug-write-off-ignores-former-voter.md)
- [A drain called a former voter with the last copies safe to remove](bug-drain-ignores-former-voter.md)
- [A write-off skipped a running former voter that was marked down](bug-write-off-skips-node-marked-down.md)
- [Copies on a former voter's read-only disk are reported as lost](bug-former-voters-read-only-disk-is-not-counted.md)
- [Without a control leader, an unrelated dead node blocks write-offs](bug-dead-node-blocks-write-off.md)
- [A drain of a gateway-only node panicked](bug-drain-of-gateway-panics.md)
- [The repair dispatcher ran in a busy loop during a pause](bug-repair-spins-during-a-pause.md)
- [An adopted body counted as a copy without being hashed](bug-adopted-body-counts-unhashed.md)
- [Clock jumps overflowed the calibration clock](bug-calibration-clock-overflows.md)
- [Capacity used the transfer size as the block size](bug-capacity-uses-the-transfer-size.md)
- [A slow replica was never complete under load](bug-completeness-never-holds-under-load.md)
- [A drain of small objects filled the other nodes](bug-drain-ignores-padding.md)
- [A draining node was no rebuild target](bug-draining-node-is-no-rebuild-target.md)
- [A move off a full metadata volume was not recorded](bug-evacuation-is-not-recorded.md)
- [The first node back from a zone's outage got every shard](bug-first-node-of-a-zone-gets-every-shard.md)
- [The first nodes back in a wiped zone got far too many replicas](bug-wiped-zone-overloads-first-nodes.md)
- [A rebuild filled its receivers while other nodes were empty](bug-rebuild-fills-its-receivers.md)
- [A voter without space blocked moves and rebuilds](bug-full-voter-blocks-moves.md)
- [A cluster map over 64 MiB kept a wiped node out](bug-large-map-blocks-wiped-node.md)
- [`cluster recover` called a running, wiped node absent](bug-recovery-names-a-running-node.md)
- [Repair did not notice a log on another partition](bug-log-on-another-partition.md)
- [`pause-rebalance` kept a voter on a critical metadata volume](bug-pause-keeps-a-critical-voter.md)
- [Nothing took a planned move off a slow target](bug-planned-move-keeps-a-draining-target.md)
- [A rebuild more than doubled commit latency](bug-rebuild-exceeds-latency-bound.md)
- [A rebuild during a planned move put two voters in one zone](bug-rebuild-puts-two-voters-in-one-zone.md)
- [A removed node rejoined after 30 days](bug-removed-node-rejoins.md)
- [Random pauses of a disk can be taken for a limit](bug-random-pauses-are-taken-for-a-limit.md)
- [Repair upload exceeded its cap for a second](bug-repair-upload-exceeds-its-cap.md)
- [Two blocked writes stopped all repair upload at a low cap](bug-blocked-writes-stop-repair-upload.md)
- [Repair pacing kept a stale baseline, and lost its limit after a stop](bug-repair-pacing-keeps-a-stale-baseline.md)
- [Hedged reads suppressed the examination of a slow leader](bug-hedged-reads-hide-a-slow-leader.md)
- [Handshakes hid the late nodes from the choice of rebuild targets](bug-handshakes-hide-late-nodes.md)
- [An early 503, and a verification that failed just after a partition](bug-two-rare-scenario-failures.md)
- [The remaining time in `status` was wrong](bug-remaining-time-is-wrong.md)
- [`replace-after` started again with each control leader](bug-replace-after-restarts.md)
- [Some returns of a node needed an operator](bug-returns-that-need-an-operator.md)
- [A small metadata volume caused endless moves](bug-small-metadata-volume-causes-endless-moves.md)
- [A replica limit blocked the evacuation of a critical volume](bug-replica-limit-blocks-an-evacuation.md)
- [`status` said UNAVAILABLE during a leadership transfer](bug-transfer-looks-unavailable.md)
- [One failed link left shards with two copies](bug-failed-link-leaves-two-copies.md)
- [Shards wait for a lost zone of three](bug-shards-wait-for-a-lost-zone.md)
- [A drain ended before a split published its child on the node](bug-drain-ignores-a-pending-child.md)
- [A start waited for its disk without a bound](bug-start-waits-without-a-bound.md)
- [The latency variance of many sources holds a rebuild at its floor](bug-latency-variance-slows-a-rebuild.md)
- [Pauses raised the repair rate without a bound](bug-pauses-raise-the-repair-rate.md)
- [The usual latency tails of many sources slow a rebuild](bug-usual-tails-of-sources-add-up.md)
- [One refused page restarted a whole snapshot](bug-refused-page-restarts-a-snapshot.md)
- [Coding starved a rebuild](bug-coding-starved-a-rebuild.md)
- [The last window of a backfill throttled later fragment rebuilds](bug-backfill-window-throttled-fragments.md)
- [A very slow target kept its shards if there were fewer than three targets](bug-slow-target-without-a-typical-rate.md)

### Commands and the console

- [`status` said that no earlier metadata key was left](bug-status-hides-a-needed-metadata-key.md)
- [`kavrel dev` did not resume after `node remove`](bug-dev-does-not-resume-after-a-removal.md)
- [`kavrel-bench` read `010` as 8](bug-bench-reads-octal.md)
- [Commands had effects and results that they did not state](bug-commands-have-unstated-effects.md)
- [The console and the status said untrue things](bug-console-says-untrue-things.md)
- [The console and the status stated what is false](bug-console-states-what-is-false.md)
- [`ok-to-stop` counted a voter whose body disk hung](bug-hung-body-disk-counts-for-a-stop.md)
- [A node whose metadata disk hung was never replaced](bug-hung-metadata-disk-is-never-replaced.md)
- [`status` did not say that a node with a hung metadata disk was down](bug-status-omits-a-hung-node.md)
- [Safety checks counted voters that a group could not depend on](bug-safety-checks-count-unusable-voters.md)
- [Settings were misread silently](bug-settings-are-misread.md)
- [`verify` failed while a leader moved](bug-verify-fails-during-a-move.md)
- [`status` misstated space and repair](bug-status-misstates-space-and-repair.md)
- [An upload that could not fit filled the disks for five minutes](bug-oversized-upload-fills-the-disks.md)
- [`status` said LOST while a former voter with the bodies was down](bug-absent-former-voter-counts-as-loss.md)
- [One unreadable quarantine file blocked every recovery](bug-unreadable-quarantine-file-blocks-recovery.md)
- [`cluster init` ignored `--auto-split`, and a removed node advised deleting its bodies](bug-init-ignores-auto-split.md)
- [SIGHUP ended a node for good](bug-sighup-ends-a-node.md)
- [A timed fuzz run failed without an input](bug-timed-fuzz-run-fails.md)
- [`verify` took a new learner for the former voter](bug-verify-reads-a-returned-replica.md)
- [The console drew a backlog of zero across a time without data](bug-console-plots-across-gaps.md)
- [`kavrel debug profile trace` hung](bug-execution-trace-hangs.md)
- [`replication verify` never ended during continual deletions](bug-verify-never-ends-during-deletions.md)
- [`status` did not name what had stalled](bug-stalls-are-not-named.md)
- [`status` blamed space for unmounted disks](bug-status-blames-space-for-unmounted-disks.md)
- [`status` said that uploads fit on volumes without inodes](bug-status-ignores-inodes.md)
- [`verify` failed, or skipped fragments, while slots moved](bug-verify-failed-while-slots-moved.md)

### Resources and proxies

- [A control replica kept a hash for every version of the map](bug-control-chain-has-no-bound.md)
- [A hung receiver delayed the snapshots to other nodes](bug-hung-receiver-delays-snapshots.md)
- [A queued snapshot retained the log without a bound](bug-queued-snapshot-retains-the-log.md)
- [Unauthenticated peer connections took the last descriptor](bug-peer-handshakes-use-up-descriptors.md)
- [A node with a CPU quota was detected late](bug-node-with-cpu-quota-is-detected-late.md)
- [A handshake counted as a slow read](bug-handshake-counts-as-slow-read.md)
- [A pipelined header was not counted against the memory limit](bug-pipelined-header-is-not-counted.md)
- [A closed log pipe ended nodes](bug-closed-log-pipe-ends-nodes.md)
- [A full log pipe stopped all rebuilds](bug-blocked-log-stops-work.md)
- [Client connections ended nodes](bug-clients-use-up-descriptors.md)
- [Requests without a key took a node to four times its memory](bug-headers-exceed-memory.md)
- [Idle connections to the admin address blocked the probes](bug-idle-connections-block-probes.md)
- [Admin clients that read no response blocked the probes](bug-unread-responses-block-probes.md)
- [Ordinary input took a node to five times its memory](bug-input-exceeds-memory.md)
- [A burst of bucket requests took five times `--memory`](bug-bucket-requests-exceed-memory.md)
- [Idle S3 connections locked out new clients](bug-idle-connections-lock-out-clients.md)
- [Without `CAP_NET_ADMIN`, a graceful stop reset connections](bug-stop-needs-a-capability.md)
- [An idle cluster refused a large import as an overload](bug-large-import-is-refused.md)
- [Bucket settings left no space for access keys](bug-bucket-settings-lock-out-keys.md)
- [The second site's memory exceeded `--memory`](bug-malloc-arenas-exceed-memory.md)
- [Slow clients took memory outside every budget](bug-slow-clients-exceed-memory.md)
- [The memory reservation of a listing ignored its keys](bug-listing-reservation-ignores-keys.md)
- [One DeleteObjects stalled a shard after many versions were deleted](bug-deleted-versions-stall-a-shard.md)
- [Concurrent DeleteObjects calls exceeded the memory limit](bug-parallel-deletions-exceed-memory.md)
- [nginx dropped or refused signed headers beside another site](bug-nginx-default-site-refuses-headers.md)
- [Valid requests failed behind nginx](bug-nginx-refuses-valid-requests.md)
- [nginx refused reads of the C++ SDK, and skipped access rules for it](bug-nginx-rule-for-cpp-has-side-effects.md)
- [An operator's nginx rules conflicted with the rule for the C++ SDK](bug-nginx-rules-conflict-with-cpp-rule.md)
- [Behind nginx with TLS, an upload's `Location` was an http:// URL](bug-location-has-the-wrong-scheme.md)
- [A rolling restart cut slow downloads behind nginx](bug-restart-cuts-slow-download.md)
- [A stop cut uploads and downloads after 20 s](bug-stop-cuts-slow-transfers.md)
- [A gateway kept reading from an overloaded node](bug-gateway-keeps-reading-from-overloaded-node.md)
- [A download at 16 kB/s was closed as stalled](bug-slow-download-is-closed.md)
- [nginx closed a download at 16 kB/s](bug-nginx-closes-slow-download.md)
- [nginx dropped a complete upload whose client had closed](bug-nginx-drops-upload-after-close.md)
- [Slow readers of a public listing blocked every listing](bug-slow-readers-hold-the-xml-budget.md)
- [The procedure for a mistaken recovery wiped the fragments of both histories](bug-procedure-wiped-the-fragments-of-both-histories.md)
- [A write-off deleted an object that an excluded node had](bug-write-off-ignored-an-excluded-node.md)
- [A removal dropped unproven writes without a question](bug-removal-dropped-unproven-writes.md)
- [`ok-to-stop` counted a stopping holder](bug-stop-check-counted-a-stopping-holder.md)
- [`ok-to-stop` ignored a failed link between two followers](bug-stop-check-ignored-a-failed-link.md)
- [A drain waited silently for a target in maintenance](bug-drain-waited-silently-for-maintenance.md)
- [A recovery of shards alone hid orphaned objects](bug-shard-recovery-hid-orphaned-objects.md)
- [A split's child listed its parent's keys](bug-split-child-keeps-unrouted-rows.md)
