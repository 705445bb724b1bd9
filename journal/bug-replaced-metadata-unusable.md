# One start with a wrong data directory lost shards

Found by an independent test of the operator's tools.

## Symptom

Three nodes started once with an empty `--data-dir`, and then with the right one. Each renamed its intact metadata to
`metadata.suspect-*`. `cluster recover` found no survivor for the shards on those three, and recreated them empty.

## Cause

The empty directories replaced the nodes' incarnations. A recovery reads only the files in `quarantine/`, and only damage
to a manifest or a log wrote such files for a former incarnation. Even that was skipped for good if space was short.

## Fix

When a recovery asks a node for its quarantined replicas, the node first saves the replicas of every `metadata.suspect-*`
directory of an earlier incarnation, including those that an earlier release left. Until that has succeeded, the recovery
and its dry run fail with the cause. A node that has not joined yet can fail them too. Quarantine files of an earlier
incarnation that the map still names are candidates as well.

Saving the replicas at every replacement was rejected: it would delay the start by minutes and need twice the metadata's
space, although the peers nearly always rebuild the node. Letting the old incarnation return would reuse replica IDs.

A recovery at cluster version 1 is refused if it needs a quarantined replica.

## Tests

`TestRecoveryUsesTheMetadataOfReplacedIncarnations` and `TestRecoveryIsRefusedUntilQuarantinedDirectoriesAreRead`.
