# The map of a lost history returns after nodes were added or removed

Open. **Found by** a tester, in the [fix for a removed node](bug-removed-node-stops-control-group.md). Each case starts with a restored majority
of the control group, while a node with the newer map is off. The causes are read from the code.

| Before that node returns | Symptom | Cause | Test, expected to fail |
|---|---|---|---|
| Six nodes are added. | They quarantine their metadata. After the printed recovery, 50 and 56 of 100 objects of an old bucket got 404. | The old voters pass the map down the distribution tree, and a node that it lacks counts as replaced. | `late_map_evicts_added_nodes.py` |
| Another node is removed. | `cluster recover` fails, except on the node with that map. | The others refuse a map that revives a gone node, but the plan requires it. | `recovery_refuses_map_with_removed_node.py` |
| It is removed while a gateway is off. | The control group stops, and the recovery loses a new bucket. | The gateway takes the removed node's map, and the leader trusts the gateway's version. | `relayed_map_stops_control_group.py` |
| It is removed, and a key is revoked. | It keeps running, and the key reads and overwrites objects through it. | Only a newer map tells a node of its removal. | `removed_node_accepts_revoked_key.py` |
