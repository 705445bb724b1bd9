# Journal

One entry per design decision: the problem, the options with their numbers, and the failures. The entries describe the
time of their writing. Current figures are in [docs/performance.md](../docs/performance.md).

| Area | Entry | Decision or result |
|---|---|---|
| Design | [architecture](architecture.md) | departures from the first design |
| | [baseline](baseline.md) | the first working version and its figures |
| | [design-review](design-review.md) | duplicates, dead code and import direction |
| Healing | [repair-pacing](repair-pacing.md) | how fast a receiver fetches; the fetch window; inline, unlimited and fixed-rate alternatives |
| | [repair-scheduling](repair-scheduling.md) | order by risk, hedged fetches and links paced by queueing delay, which replace the pacer |
| | [rebuild-on-90-machines](rebuild-on-90-machines.md) | the headline rebuild: full nodes, jitter and changed targets |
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
| Requests | [write-path](write-path.md), [read-path](read-path.md) | quorums, admission, hedging and caching |
| | [parallel-commit](parallel-commit.md) | the log entry beside the body |
| | [upload-epochs](upload-epochs.md) | orphans and retries without clocks |
| | [request-identity](request-identity.md) | an SDK's call takes effect once |
| | [object-rows](object-rows.md) | the layout of versions and parts |
| | [s3-front-end](s3-front-end.md), [s3-compatibility](s3-compatibility.md) | wire forms, and what real clients found |
| | [access-control](access-control.md) | strict XML, key rights, public objects and restores |
| Storage | [segment-io](segment-io.md), [huge-pages](huge-pages.md) | direct I/O and group commit |
| | [disk-scheduler](disk-scheduler.md) | learned costs, capped disks, writes per sync, start-up |
| | [capped-disks](capped-disks.md) | declared and measured limits, rebuilds and closed-loop writes under a cap |
| | [shared-disk](shared-disk.md) | repair beside the log's syncs and other nodes on one disk |
| | [disk-faults](disk-faults.md) | hung, read-only and unmounted disks |
| | [space-reclamation](space-reclamation.md) | hole punching or recycled segments |
| | [body-hash](body-hash.md) | the BLAKE3 implementation |
| | [sealed-blocks](sealed-blocks.md) | the body format, encrypting once, and windows for downloads |
| Speed | [transport](transport.md) | framing, TLS and connection classes |
| | [slow-uploads](slow-uploads.md) | the spool, forwarding and early refusals |
| | [large-body-cost](large-body-cost.md) | passes over each byte, the queue of streams, and even forwarding |
| | [cpu-per-operation](cpu-per-operation.md), [small-object-cpu](small-object-cpu.md) | where a request's CPU time goes |
| | [performance-trade-offs](performance-trade-offs.md) | designs that were built both ways |
| | [peers](peers.md) | four other stores in the same run |
| | [scale](scale.md) | what broke at 90 and 1,000 nodes |
| | [slow-nodes](slow-nodes.md) | finding a slow or silent node without faster heartbeats |
| | [tail-latency](tail-latency.md) | where p99 goes at peak load; weak machines, faults and saturation |
| | [cost-at-scale](cost-at-scale.md), [cold-start](cold-start.md), [shard-count](shard-count.md) | predicted routes, kept connections, idle nodes and cold starts; whether splits would pay |
| | [load-generator](load-generator.md) | checked load and the history checker |
| Safety | [simulation](simulation.md), [fault-tests](fault-tests.md) | the faults that the tests found |
| | [safety-review](safety-review.md), [promise-check](promise-check.md), [version-2-review](version-2-review.md), [version-2-promise-check](version-2-promise-check.md), [fast-path-review](fast-path-review.md), [parallel-commit-promise-check](parallel-commit-promise-check.md) | independent checks |
| | [operations](operations.md) | faults found by following the manual |
| | [clocks](clocks.md), [bucket-settings](bucket-settings.md) | the time of a shard, and when a setting is in force |
| | [startup-check](startup-check.md) | lineages, tokens and a model of them |
| | [metadata-scrub](metadata-scrub.md), [metadata-salvage](metadata-salvage.md) | finding and containing rot and divergence in metadata |
| | [upgrades](upgrades.md) | how a cluster version starts |
| | [full-volumes](full-volumes.md), [restarts](restarts.md) | the ballast and who refuses; changed addresses, the lock and nginx |
| | [usage-and-console](usage-and-console.md) | counting per bucket, logout, and what the status hid |
