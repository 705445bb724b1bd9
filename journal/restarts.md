# Restarts: addresses, the lock and load balancers

## Changed addresses

Only the map passed addresses on, and changing it needs the control group. Two voters that moved together both reached the
other nodes, but never each other.

| Option | Result |
|---|---|
| A gossip loop with its own peer method | Written first, and dropped for its cost: up to eleven TLS handshakes per node and second in every outage of the control group. |
| A field in the map request that a disconnected node already sends (chosen) | Two handshakes per round instead of one. Five of six nodes move at once and find each other through one seed. |

A suggestion needs no version or expiry, because the handshake checks the node ID and failed dials try each known address.

The simulation first combined moves with wipes, and 2 of 100 schedules never healed. An empty node at another address
cannot prove that its predecessor is gone, so that case needs `node skip` and `node remove`, as documented. A schedule now
either moves a machine or damages it.

## The lock

Pebble's lock came after the removal of the manifest checksums. An `flock` on the data directory itself precedes every
change, needs no space, and outlasts a rename of the metadata. Body directories were first left unlocked, because an open descriptor
would keep a drained disk from being unmounted; see [version-2-review](version-2-review.md).

## nginx

nginx avoids an upstream for ten seconds after one failure, and a node restarts in under a second, so the third restart
leaves it none: 316 errors in one run of the test with a default `upstream` block, and none with `deploy/nginx.conf`.

| Option | Result |
|---|---|
| `max_fails=0` | Not built. Requests keep waiting for the connect timeout of a machine that is off. |
| Each node again as a `backup` with `max_fails=0` (chosen) | A failed node is avoided while any other works. |
| No request buffering | Not built. In each of three runs, nginx had to repeat a request whose connection the stopping node had closed, and two of those had a body. |
