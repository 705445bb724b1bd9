# The control leader took a relay for the caller

**Found by** an independent test of the core, in two forms. Both need a [blocked link](bug-blocked-link-fails-bucket-calls.md) to the control leader. No release had them.

- A healthy node exited as removed. Its relay was a removed voter that still ran, because its disk hung.
- A node with a discarded map stopped a healthy recovered control group.

**Cause.** The handler of a relayed call sees the relay as the sender. `handleLeaderRequest` paired that sender with the caller's map position,
so it refused a healthy caller for a gone relay, and believed the position of a gone caller.

**Fix.** From cluster version 3 on, the request names its caller. A caller whose own map is still below version 3 cannot send that field,
and ignores a refusal that comes through a relay. The other methods that are relayed, which propose to a shard or query it, do not use the sender.

| Option | Why not |
|---|---|
| Name the caller in every relayed call | It needs a second kind of forwarded message, and only one handler uses the sender. |
| Skip gone relays | The caller's map may lack the removal, and a gone caller would still pass. |

**Cost and limit.** Up to 10 bytes per control request. A gone caller with a map below version 3 still passes as its relay. Its position stops
the group only if that group was also restored to before that map and has not been recovered since.

**Test.** `control.TestCallThroughARemovedRelayDoesNotStopTheCaller` and `control.TestRelayedCallOfARemovedNodeDoesNotStopTheControlGroup`.
