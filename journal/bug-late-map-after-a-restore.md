# The map of a lost history returns after nodes were added or removed

**Found by** an independent test, in the [fix for a removed node](bug-removed-node-stops-control-group.md). Each case starts with a restored majority
of the control group, while a node with the newer map is off. The causes are read from the code.

| Before that node returns | Symptom | Cause | Fix |
|---|---|---|---|
| Six nodes are added. | They quarantine their metadata. After the printed recovery, 50 and 56 of 100 objects of an old bucket got 404. | The old voters pass the map down the distribution tree, and a node that it lacks counts as replaced. | In the tree too, a node refuses such a map from a source without a leader. Open: the plan ignores those nodes, and its `--recreate` lost 24 to 54 objects with 48 shards. A run with 16 shards had hidden that. `late_map_evicts_added_nodes.py` shows it. |
| Another node is removed. | `cluster recover` fails, except on the node with that map. | The others refuse a map that revives a gone node, but the plan requires it. | A present member's map may revive a node. Open: it also revives revoked keys, as `late_map_restores_revoked_key.py` shows. |
| It is removed while a gateway is off. | The control group stops, and the recovery loses a new bucket. | The gateway takes the removed node's map, and the leader trusts the gateway's version. | Open: the leader cannot tell that gateway from any other late node. `relayed_map_stops_control_group.py` shows it. |
| It is removed, and a key is revoked. | It keeps running, and the key reads and overwrites objects through it. | Only a newer map tells a node of its removal. | The leader refuses its request, and it exits with status 3 at its start. Open for a node that resumes, as `removed_node_accepts_revoked_key.py` shows. |

**Also open.** The plan names an added control voter as absent, because the newest map lacks it, and the recovery can then remove it.
If that voter stopped the group, the plan keeps the restored map instead; that happened in 3 of 25 runs.

**Tests.** `TestLateMapEvictsNoNodeAndAllowsARecovery`, `TestRemovedNodeWithANewerMapDoesNotStopTheControlGroup`.

The [epochs of the map](bug-forked-cluster-map.md) have since replaced these fixes, and closed the open cases.
