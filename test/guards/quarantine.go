package main

func listQuarantineGuards() []guard {
	const decisionPath = "internal/repair/deletion/decide.go"
	suspension := nameScenario("TestOrphanDeletionStaysSuspendedOnLaterReplicasUntilItIsResumed")
	return []guard{
		{"P1", "a recreated group outranks older quarantined logs",
			"internal/multiraft/lifecycle.go", "getGenerationTerm(membership)", "uint64(0)",
			nameScenario("TestRecoveryPrefersARecreatedGroupToAnOlderQuarantinedReplica")},
		{"P1", "a replica saves its unproven entries before it yields",
			"internal/multiraft/comparison.go", "g.saveUnprovenLog(firstIndex)", "g.saveUnprovenLog(0 * firstIndex)",
			namePackageTest("multiraft", "TestRestoredVotersKeepAWriteThatIsOnlyInTheirLogs")},
		{"P1", "a record proves no entry beyond the survivor of a recovery",
			"internal/multiraft/unproven.go", "isRecovered && laterIndex != 0", "false",
			namePackageTest("multiraft", "TestVoterThatARecoveryRemovedKeepsTheWritesThatTheSurvivorLacks")},
		{"P1", "different records of an epoch stop both histories",
			"internal/multiraft/comparison.go", "own.Epochs.compare(other.Epochs)", "own.Epochs.compare(nil)",
			namePackageTest("multiraft", "TestDifferentEpochRecordsStopBothHistories")},
		{"I5", "a node keeps the bodies of unproven entries",
			"internal/repair/deletion/deleter.go", "shard.HasUnprovenLog = multiraft", "_ = multiraft",
			nameScenario("TestWriteOfADiscardedHistoryIsKeptUntilItIsDiscardedOrRepeated/discarded")},
		{"I6", "a quarantined replica elects no leader",
			"internal/multiraft/quarantine.go", "StateQuarantined.encode()", "StateChecking.encode()",
			nameScenario("TestQuarantinedReplicaElectsNoLeaderThatLacksItsEntries/state")},
		{"I6", "a quarantined replica rejoins under a new ID",
			"internal/multiraft/startup_state.go", "case r.IsQuarantined:", "case false:",
			nameScenario("TestQuarantinedReplicaRejoinsUnderANewIDWithItsBodies")},
		{"I6", "a replica whose Raft rows were unreadable counts as rolled back",
			"internal/multiraft/lifecycle.go", "h.hasLostReplicas && ", "false && ",
			nameScenario("TestQuarantinedReplicaElectsNoLeaderThatLacksItsEntries/raft_rows")},
		{"I3", "a body index with unreadable rows is rebuilt",
			"internal/node/salvage.go", "unreadable.OverlapsSpace(metastore.SpaceBodyIndex, metastore.SpaceDisk)", "false",
			nameScenario("TestBadBlockInAnyKeySpaceKeepsTheNodeAndItsBodies/b")},
		{"I5", "a shard that was restored from quarantine keeps its orphans",
			decisionPath, "placement != nil && !placement.IsOrphanDeletionSuspended", "placement != nil", suspension},
		{"I5", "a map that may predate a suspension deletes no orphan",
			decisionPath, "placement.Version >= s.Replica.PlacementVersion", "true",
			nameScenario("TestOrphanIsKeptWhileTheMapIsOlderThanTheMembership")},
		{"I5", "such a shard also keeps the orphans on its former nodes",
			decisionPath, "s.getCollectablePlacement()\n\treturn placement != nil && s.Replica == nil",
			"s.Map.GetPlacement(s.ID)\n\treturn placement != nil && s.Replica == nil", suspension},
	}
}
