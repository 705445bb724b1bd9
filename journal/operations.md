# Operator safety

Each section is a fault that came from running the commands as an operator would.

## A deleted bucket answered for its successor

A query carries a bucket ID from the gateway's map. After a bucket was deleted and created again, a gateway with an old
map asked for the old ID and got NoSuchKey or an empty listing, which makes a sync tool delete files. Writes already met
the seal. A query that finds no version now reports the seal too, and the gateway confirms the ID with the control group.
The seal is a flag beside the result and not an error, because the result is right while the deletion can still be undone.
A hit costs nothing, since a sealed bucket has no version. A miss or a list page costs one point lookup.

## Secrets on the admin address

The TLS listener existed but was never used, and the container image listens on all interfaces.

| Option | Verdict |
|---|---|
| Refuse `key create`, export and import without TLS, except on loopback | Breaks scripts on a private network, and behind a proxy every client looks local. |
| Encrypt those three documents under the root secret key | Chosen. Both sides have the key, so it needs no configuration. |

The console cannot do the same, because browsers withhold their cryptography from plain HTTP pages. Its form first needed a
check mark before it sent the key over one, and now offers only a link there: see [the safety review](safety-review.md#the-admin-address-without-tls).
The admin listener first read the certificate files in each handshake, which
fails between writing the certificate and writing the key. It now shares the S3 server's loader.

## An unmounted disk against a replaced one

Both leave an empty directory, and a replacement must need no command. Refusing every unlabelled directory on the root
file system would also refuse a first trial on a laptop. So the node asks whether a mount point that it expects is one:
from `/etc/fstab`, or from its own record of the last start. It compares device numbers and not the mount table, because
a service manager's sandbox adds bind mounts. The refusal stops the start instead of failing the one disk, since a failed
disk is fetched again in full. An existing, empty directory that was never mounted and is not in `/etc/fstab` goes unnoticed.

## A known name at another address

The earlier rule let the new node succeed the holder once that was down, so a copied configuration could destroy a node
that was only restarting. It now needs `node remove`. The advertised address is compared as text, so a pod with a stable
name and a new IP needs no command. Following the manual then showed that `node remove` called a node that had just died
"up", until the slow detector caught up. The control leader now probes the node first.

## Write-off

A chunk stays referenced while its epoch is open, so that a late retry cannot reference it again. That kept a shard LOST for
up to six minutes. Hiding such chunks from status, verify and repair would have needed a second notion of "referenced" in
each. The write-off entry instead closes the epochs and collects. The price, only for a young chunk or an unfinished upload,
is that the shard's retry window and the retention for running downloads end early once.

## Groups without a survivor

A recreated group must outrank the old one, whose last generation nobody knows: gateways ignore a route with a lower
generation, and nodes keep tombstones. The placement version bounds it, because one placement causes few membership changes,
so the new generation is 256 times the next version. The control group needed nothing more, since a leader without state
already commits its node's map, as after init.

The first test run ended with one healed node and no others. All three seeds had been lost, so the replacements could not
find the survivor. The command and the manual now say to name one in `--join`.

## Import

The map keeps no record of revoked keys, so an import cannot tell a revoked key from a lost one. Tombstones would be lost
in the very recovery that needs the import. The operator selects the keys, and the default is none.

## Input as people type it

Secret files and exports were reread with byte-order marks, CRLF and other reformatting. None was misread, and broken JSON
is refused with its cause. `config set repair-rate 400` was accepted as 400 bytes a second, which stops repair, so rates
under 10 kB/s are refused. An export now has a checksum, because a changed character in its base64 could alter a secret.

## Connections on a small node

One node with `--memory 128MiB` on tmpfs, 4,096 closed-loop readers of 4 KiB objects, three alternating runs of 4 s. The
machine was busy with other work, so compare only runs with the same position.

| Connection limit | GET/s in each run | CPU share of the collector | Peak resident memory |
|---|---|---|---|
| 16,384 | 2,282; 3,563; 3,782 | 33 to 35% | 139 to 144 MiB |
| 2,048 (one per 64 KiB) | 8,139; 23,504; 21,091 | 12 to 19% | 113 to 120 MiB |
| 1,024 (one per 128 KiB) | 7,100; 24,534; 27,094 | 4 to 8% | 113 to 115 MiB |

The limit stays at one per 64 KiB. Halving it again gains little and refuses clients that the node can serve.

## Console

Synthetic data for 1,000 nodes and 8,000 shards showed what six nodes had not: figures overflowed their boxes, zones could not
be told apart, and healing shards were hard to see among healed ones. A silent node was shown with 0 replicas and 0 bytes.
The browser test speaks the DevTools protocol over a pipe, which needs no dependency.

## The stored data directory

`test/operations/testdata/format1.zip` (48 kB) was written by `go test ./test/operations -run WriteFixture -write-fixture format1`.
The node is restarted halfway and killed at the end, so the archive has sealed and open segments, tables and an unflushed log.
A release that changes a format adds an archive and keeps the old ones.

## The manual, run as written

A model that had not written the manual ran the commands of the README and of `docs/` from a fresh clone, on one machine with
all data on tmpfs. Only the paths under `/etc` and `/usr/local` were changed, and the benchmarks were scaled down with their flags.

| Procedure | Result |
|---|---|
| `kavrel dev`; aws-cli and rclone upload, list, range-read and compare 28 JPEG files and 1 GiB of random bytes | Every byte matched. |
| restic, s3cmd and boto3 set-up; HTTPS and virtual hosts; profiles, probes and the metric names | Worked. |
| Three nodes on 127.0.0.1 to 127.0.0.3; a node down; a failed, a replaced and a drained disk | Worked. |
| A node replaced at the same address and at another; growth to five and six nodes; drain and removal | Worked. After a rebuild, new nodes stay empty for the 30 s that `membership.md` gives. |
| Rotation of the cluster secret, the root key, an access key and the certificate | Worked. The old root key and the revoked key were refused. |
| `node skip`; write-off; recovery of a lost majority, also with `--recreate`; export, import and restore into a new cluster | Worked. |
| Every `kavrel-bench` command and `heal` scenario; `go test ./...`; the guards of I6; the microbenchmarks | See below. |

| Fault | Fix |
|---|---|
| "Add a `--body-dir` and restart" replaced the default directory. The node fetched every body again and left the old files on the full disk. On all nodes at the same time, that would have left no indexed copy. | The server refuses to start while the default directory has segments and is not listed. |
| `wait-healed`, the manual's check after a recovery, succeeded on the sole survivor. | The manual first asks for the warning about fewer than 3 replicas to end. The command is unchanged, since one node is a valid cluster. |
| `object locate` gave "has not received the cluster map" as the reason for a shard that had lost a chunk. | Its reports lacked a map version. |
| `--yes` was listed for every command, and only destructive ones accept it. | The manual says so. |
| `throughput --profile-dir` failed unless the directory existed. | It is created. |
| In a shell with the manual's `KAVREL_SECRET_KEY_FILE`, the nodes of every local benchmark used that key and refused their client with 403. They would also have inherited `KAVREL_BODY_DIR`. | Local clusters inherit only `KAVREL_LOG_LEVEL`. |
| "1 buckets", "fewer than 1 copies". | Plurals follow the count. |
| `go test ./...` failed once, in a start-up check test. | The test raced with an intended election: see `safety-review.md`. |

Not fixed: `kavrel-bench failover` at its default share of 0.7 failed both of its runs with 503 SlowDown, about 10,000 requests
in the kill phase of each. The nodes and the generator shared 16 cores with other work, and in the second run the refusals began
before the kill. At `--share 0.4` no request failed.

Not run: the systemd, Docker and Kubernetes steps, s3fs, the JavaScript SDK, and the four large timing tests. The Go SDK and
minio-go ran only in `test/clients`.

## Prometheus and arm64

Prometheus 2.34 scraped three nodes under load. All 13 rules evaluated, none fired on the healthy cluster, and each of the
dashboard's 15 queries returned data. A rotted block, one killed node, two and three fired `KavrelCorruptBodies`, `KavrelNodeDown`,
`KavrelShardWithoutLeader` and `KavrelMetricsAbsent`. With two nodes down the count stayed at one, because the map cannot change without
a control majority. The other nine alerts were not provoked.

One of those nodes was the arm64 binary under QEMU's user mode. It served clients, rebuilt itself after a wipe and passed `verify`,
and the amd64 binary then opened its directory without fetching a body. The tests of twelve storage, wire and S3 packages pass there too.
Emulation on x86 does not exercise Arm's weaker memory ordering.

## A linter cache shared by checkouts

`.ci/run` failed on a line that has a `nolint` directive. golangci-lint keys its cache by content but stores absolute paths, and it
reads directives from those paths afterwards. Linting one clone, deleting it and linting another reproduced the failure. The cache is
now inside the checkout, and the same steps pass.
