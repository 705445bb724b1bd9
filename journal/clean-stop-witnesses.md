# Witnesses of a clean stop

B stops cleanly while A and C run, and A fails before B has rebooted. B has no marker, and left no token because no voter was absent, so it waited for A.
With six nodes and 24 shards, 22 of 96 keys got 503 until `node skip`. `ok-to-stop` had approved the reboot.

A token that either voter can confirm is unsafe: one copy of B's disk starts with A and commits, and a second starts with C. Something outside the group must admit only one start.

## Options

| Option | Verdict |
|---|---|
| A record in the control group, consumed by compare-and-swap | Not built. Below seven nodes that group has three voters. If A and B are two of them, it waits for the same reason, and so would every shard. |
| Durable records on most other nodes | Not built. It would also cover a shutdown of all nodes, but only by assuming that few of them were restored, which weakens I6. [No rule](bug-running-majority-waits-for-absent-voter.md#after-a-clean-stop-of-all-nodes) avoids that. |
| Tickets in the memory of running nodes | Chosen. A restore ends the process, and with it the ticket. It needs no replicated format and no quorum of any group. |

## The rule

A stopping node takes a ticket from up to seven storage nodes, and needs three. Each replica that both other voters confirm leaves a token with these tickets. Its start needs a majority
of the tickets, and one voter that has kept its lineage. A witness admits one process for each ticket.

`test/startupmodel` has a fourth node for this. Its three new explorations have 171,393, 201,407 and 1,564,628 states, with copies of stopped and running disks, a second runtime directory and a restored pair.
It finds a lost write without each of these:

- **A majority of tickets, each redeemed once.** Otherwise two copies start through different witnesses.
- **A voter that has kept its lineage.** A full check needs no witness, so it leaves the tickets valid. Only the voters' records show it, and a restored voter has forgotten them.

With six processes, all 96 keys were then readable 12 s after the reboot.

## What it costs

As with every token, the marker does not bypass it. One start could otherwise use the marker and A, and a second the tickets and C. So a node that stops cleanly, and starts without a reboot beside
an absent voter, now waits if most of its witnesses have restarted or are down. Nodes that receive SIGTERM together issue no tickets, from the signal on, and keep their markers.

That cost was too high for ordinary restarts, so tickets [moved to the runtime directory](bug-tickets-made-restarts-wait.md).

## A wrong guess

The first version held a mutex during the calls to the witnesses. The simulation's clock does not advance while a goroutine waits for a mutex, so the first scenario hung.
