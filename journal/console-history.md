# The console's history and disks

## Problem

The plots were built in the browser from two successive overviews, so a reload after a rebuild showed nothing. A disk with 100 corrupt
bodies showed nothing either.

## History

| Option | Result |
|---|---|
| One node polls all and keeps the cluster's history | Rejected: traffic in an idle cluster, and the history ends with that node, whose failure is what one wants to see. |
| Each node keeps a day at 10 s | Rejected by arithmetic: 8,640 samples with two histograms each, from every node, for a plot 300 pixels wide. |
| Each node keeps 30, 120 and 120 slots of 10 s, 30 s and 12 min | Chosen. A query moves at most 120 samples per node. |
| Store the slots in the metadata | Not built. It would add writes to an idle, full or hung metadata disk, and a wiped node would lose them anyway. The cost is that a restart erases the node's part, so each point says how many nodes it covers. |

- Slots hold histograms, because the quantiles of nodes cannot be combined.
- The node's whole registry is too heavy to sample: its usage collector reads the metadata of every shard that the node leads, and would block on
  a hung disk. The metrics of S3, the gateway and repair therefore have their own registry inside it. The overview's counters now use that too.
- A tick of an idle node with 24 shards took 256 to 515 µs in four samples, on a busy AMD EPYC machine: 0.005% of a core.
- Merging a day of 1,000 nodes took 74 ms there, without the network and decoding (`BenchmarkMergeADayOf1000Nodes`).
- Every node sees the same map changes, so merging them would need deduplication across clocks. The asked node takes them from the node that has run longest.
- A repair is one event, written when a tick passes without a fetch. A start event for each would fill the list with the small repairs of normal load.

## Disks

The existing count of quarantined copies is zero again as soon as repair has replaced them, so a corrupt disk looked sound at the next refresh.
Each disk now also counts its bad copies since the start. A fixed threshold misses one disk at 75% among empty ones, so the page also compares with the median.

The first column of each table is sticky, which keeps names beside sizes on a phone without a second layout.

## Quotas and feeds

A run of nine nodes with coding, a replication, a dead webhook and a bucket at 96% of its quota showed what was missing. The quota had no warning, metric or alert.
The lag was only in the last table, which called a replication with a gap "active". The webhook's warning had a raw dial error.

- A gauge of the limit could not be compared with `usage_bytes`, whose label is `(other)` on a node that may not name buckets. Each node therefore exports
  its leaders' share of the ratio, by name or ID, and the alert sums them.
- Prefix quotas get no warning: finding the fullest prefix would scan one row per user at each refresh.

## 200 nodes

With 200 processes and 200 shards on one busy machine, one node wiped and one stopped, an overview had 270 kB and took 74 to 270 ms in five requests. A listing took 80 ms
and the preview of a drain 78 ms. The only defect was an axis that read "1/s, 1/s, 0/s", so values below ten now have two digits.
