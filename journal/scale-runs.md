# Runs on up to 1,000 nodes

What releases up to cluster version 3 did, beside their goals. [Scale](../docs/scale.md) describes the present code. [Sizing](../docs/sizing.md) applies the figures to an archive.

## Hardware and method

Shared AMD EPYC virtual machines with four cores, 16 GiB and one virtual SSD, unless a section says otherwise. Their
network is a tunnel that runs on the same cores: a round trip takes about 3 ms, and a machine received 181 to 257 MiB/s
over plain TCP. Processors differ by up to a factor of two. On half of the 90 machines, the host also withheld over a quarter as much
CPU time as they used, so p99 is high and noisy. A cell lists each run.

Nodes have default settings, six zones and eight shards each, and every node is a gateway. `--reserve 256MiB` makes the data fit, and
`pause-rebalance` excludes the refill. [`kavrel-bench load`](../docs/benchmarks.md#load) sends new bodies and 3,000 Zipf GETs per second, open loop.
Every answer is checked, and none was wrong. `journal/large-clusters.md` has all runs.

## Rebuild of 300,000 bodies

One of 90 nodes is wiped and restarted, at commit 00b8771. Bodies have 64 KiB, and 15 generators use the other 89 nodes.
Ratios compare the shards that rebuild with the 8 to 12 s before. No request failed.

```sh
kavrel-bench load --endpoints "$ENDPOINTS" --seed "$INDEX" --size 64KiB --preload "$COUNT" --assume-preloaded --put-rate 400 --get-rate 200 \
  --start-at "$START" --fault-at "$WIPE" --fault-nodes n74 --admin-addr "$ADMIN" --no-refill --duration 1m -o "load-$INDEX.json"    # --secondary on all but one
kavrel-bench merge load-*.json
```

| Shards, PUT/s | Bodies | Healed, s | PUT p99 before, ms | p99 ratio, the higher of PUT and GET | In the slowest 5 s | Goal |
|---|---|---|---|---|---|---|
| 720, 6,000 | 309,000, 332,000, 312,000 | 19.0, 14.2, 23.1 | 104, 233, 293 | 1.00, **2.15**, 1.32 | 1.46, **3.65**, 1.52 | 8 s at 1.25: missed |
| 720, 15,000 | 237,000, 249,000, 298,000 | 13.1, 16.3, 12.8 | 337, 247, 137 | 0.94, 1.06, 1.80 | 1.26, 1.45, 1.97 | 15 s at 1.5: missed in two |
| 2,880, 6,000 | 208,000, 216,000 | 13.0, 8.5 | 226, 226 | 1.39, 0.91 | 1.80, 0.92 | |

The p99 of a baseline's two halves differed by up to 4.6 times. No p50 ratio exceeded 1.5.

The 24 receivers' links need about 4.5 s, and repair starts at that pace: 4.3 GiB/s. The slowest receivers set the time, because each shard has one.
In the first run, 90% of the bodies had arrived after 8 s, and the last 1% took 6 s.

## Throughput

90 nodes, bodies of 64 KiB, alternately with the previous release.

| | Commit 00b8771 | f128536 | Goal |
|---|---|---|---|
| PUT p50 at 6,000/s, ms | 18.6, 16.8, 15.7 | 15.9, 22.9, 17.9 | 70% of f128536: missed |
| PUT p50 at 15,000/s, ms | 23, 25, 19 | 19, 30, 25 | |
| PUT p99 at 15,000/s, ms | 395, 901, 1,439 | 669, 3,930, 824 | 60: missed |
| PUT/s of 2,400 closed-loop writers during a rebuild | 31,000, 19,300, 18,900 | 32,100, 15,800, 16,200 | 27,000: met once |

Round trips set p50, and the slowest machines set p99. At that saturation, only the first rebuild of f128536 ended within the 12 to 15 s observed.

## 1,000 nodes and 8,000 shards

One run of commit 418356e on 200 machines with five nodes each. They also generate the load, of 64 to 256 KiB. Up to four machines
reported too late, so their requests are missing below. None of the others failed.

| Case | Result | Goal | Bottleneck of a miss |
|---|---|---|---|
| 15,000 PUT/s, 22 to 38 s after the first load | p50 19 ms, p99 496 ms; later 391 ms | no worse than on 90 nodes: met, as this load overloaded those | |
| 8,000 closed-loop writers | 41,000 PUT/s; 52 per core | 85% of 90 nodes' 50 to 59 per core: met | |
| One machine wiped: 16,000 bodies | 3 unhealed shards after about 3 s, but never none in 16 s; p99 ratio **9.2** | 15 s within 2: missed | some slow node always lacks a new body |
| 100 nodes of one zone wiped: 455,000 bodies | back at the usual 50 unhealed shards after about 25 s, but never none in 50 s; p99 ratio **3.4** | 60 s within 2: missed | the same; cores 77% busy |
| Power loss on all, at 15,000 PUT/s of 32 KiB | at that rate 3 s after the restart; four of six generators reported, and read all 480,000 writes back | 30 s: met | |
| `status` on a node with only its shards' connections | right, in 0.9 to 1.0 s | 2 s: met | |
| Node without load, 6 to 12 s after it | **5.4%** of a core | 1.5%: missed | it still sent 177 frames a second |

The histories of both wipes and of the power loss were linearizable. Once the load had ended, `wait-healed` returned in 6 s.
In the measured build it also waited for writes that followed its start.
A node that has been idle for longer uses 1.4% of a core with 12 nodes per machine, and 1.9% with 50.

### Cost of a request

In the simulation, every node writes and reads 6,000 bytes on shards that it last used ten minutes before. Each node has one replica.
Round trips include the client's; the other counts cover all peer traffic. The test takes 15 minutes at 1,000 nodes, and uses 36 by default.

```sh
go test ./test/scenarios -run RequestCost -v -timeout 1h -large-nodes 1000
```

| Nodes | 9 | 90 | 1,000 | 1,000, on new connections |
|---|---|---|---|---|
| Write: round trips, frames, kB | 4.1, 11.9, 18.7 | 4.1, 12.1, 19.6 | 4.1, 12.2, 19.8 | 7.4, 14.7, 25.4 |
| Read: round trips, frames, kB | 2.0, 4.0, 4.0 | 2.0, 4.0, 6.2 | 2.0, 4.0, 6.5 | 6.5, 11.4, 10.4 |
| Handshakes per write, per read | 0, 0 | 0, 0 | under 0.001 | 4.1, 2.6 |
| Frames that an idle node sends per second | 12.4 | 11.6 | 11.6 | |

## One node with 50 million references

`kavrel-bench large-node` copies the object row, reference and index entry of one real object per shard 2 million times,
with new keys, IDs and hashes. The bodies do not exist, so the scrub is off, and the node has few segment files. The
generator shares the machine and sends 500 PUTs of 64 KiB per second. Two runs on two machines, at commit f3f0781, which precedes f128536:

| | Time | PUT p50, p99 over the baseline |
|---|---|---|
| Start until ready | 0.10 s, 0.18 s | |
| Reference scan of all 25 shards | 43 s, 77 s | 1.0, 2.1 and 1.5, 2.0 |
| Snapshot of one shard, to a node on the same machine | 5.7 s, 8.9 s | 1.5, 2.3 and 1.5, 1.6 |

On a four-core machine at one PUT a second, the periodic scan raised the node's CPU use from 3.2% of a core to 6.2%. At that share, one round
over 50 million references would take about half an hour. No known cause of a missing body waits for it.

The metadata took 8.0 GiB; [sealed references](../docs/sizing.md#metadata) take about a third more. Resident memory peaked at 1,979 MiB with the default `--memory` of 2 GiB.

## Listing and one hot object

Without a prefix depth, a listing on 90 nodes has a p50 of 61 ms with 720 shards, and of 100 ms with 2,880.
The rest of this section precedes f128536. Each of two buckets held 2 million objects, 500 per prefix, on 90 nodes.

| Bucket | Listings/s | p50 | p99 |
|---|---|---|---|
| Prefix depth 1 | 360 | 27 ms | 53 ms |
| No prefix depth | 20 | 44 ms | 87 ms |

The first includes about 11 ms of CPU in which the generator parses and checks the page. Measured in the gateways, 72% of
all listings took under 16 ms and 97% under 32 ms.

| Gateways | 1 | 3 | 9 | 27 | 90 |
|---|---|---|---|---|---|
| GET/s of one 64 KiB object | 2,180 | 7,390 | 26,100 | 52,600 | 87,100 |
| Gateways' CPU | 48% | 48% | 49% | 38% | 28% |

From 27 gateways on, the generators' links are the likely limit: each received 303 MiB/s in the last run.
