# The scrub follows a period

## Problem

The scrub read each disk at 10 MB/s. A pass over 20 TB took 23 days, and the time for which rot stays unknown grew with every generation of disks.

## Options

| Option | Result |
|---|---|
| A higher default rate | It has the same fault at the next size, and loads small disks for nothing. |
| Only a period | A small cluster would find rot in a week instead of minutes, and a configured `scrub-rate` would lose its effect. |
| **The higher of the rate and what the period requires** | 20 TB in seven days is 33 MB/s. Disks below 6 TB are scrubbed as before. |

Existing clusters store the default rate in their map, where it cannot be told from a chosen one. So the default period applies exactly while the rate is
10 MB/s and no period is set. Any other rate stays a cap, and nothing new is stored until an operator sets a period.

## A rate for each disk does not give the period

The scrub walks the index in pages of 256 bodies and waits for all disks of a page. Dividing each disk's bytes by the period assumes that every page is spread evenly.
It is not: a disk that was added later has only the newest bodies of each shard, and in the extreme the disks take turns, so that twelve disks need twelve periods.
Instead, each page gets its share of the period by its cost, and each disk the rate that finishes its part in that time.

The period is a target. The scrub has the lowest priority on a disk, so clients that keep the disk busy make a pass longer.
