# `cluster recover` called a running, wiped node absent

A scenario failed in 3 of 60 runs: with two copied voters and a wiped one, the recovery refused to start unless the command named the wiped node as lost.
A plan treats a voter as gone if its address answers with a later incarnation. The observer skipped that call for a node that the map and the
transport both consider down, and so lost the reason. The outcome depended on whether the control group had marked the node down before it stopped.

The observer now calls a node whose last dial found a later incarnation. That call fails at once, so nothing waits.
With ten seconds between the wipe and the stop, the scenario failed 5 of 5 runs before, and passes 30 of 30 now.
