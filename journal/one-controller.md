# Backfill is paced only by the queues that it builds

## Questions for separate machines

One machine has neither 24 receivers with their own links and cores, nor a host that withholds time from some of them, nor a disk that can be capped.

1. Which of the latency controller, the link windows and the disk scheduler keeps a receiver below its link? Does either of two replacements for the controller keep P4, also on capped disks and links?
   Thirty servers with eight replicas each have the load, the shard size and the proportion of receivers of the full size.
2. Where does the time of the present code go on 90 machines, and where does that of the chosen design go?
