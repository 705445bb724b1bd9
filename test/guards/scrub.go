package main

func listScrubGuards() []guard {
	reportedDamage := nameScenario("TestReportedBodyDamageIsRepairedAfterAPowerLoss")
	differentPages := nameScenario("TestNothingIsDiscardedIfTwoReplicasDifferOnDifferentPages")
	return []guard{
		{"P5", "a bad body is recorded durably",
			"internal/storage/chunkstore/verify.go", "v.config.Metadata.Sync()", "error(nil)", reportedDamage},
		{"P5", "verify records damage durably",
			"internal/repair/inspection/inspection.go", "n.Store.Metadata.Sync()", "error(nil)", reportedDamage},
		{"P1", "a failed log sync ends the process",
			"internal/storage/metastore/sync.go", "f.exitOnError(f.File.SyncData())", "_ = f.File.SyncData()",
			nameScenario("TestFailedLogSyncEndsTheProcessWithoutAPanic")},
		{"P5", "the scrub reads every block of the metadata",
			"internal/storage/metastore/verify.go", "reader.ValidateBlockChecksums()", "nil", nameScenario("TestRotInAMetadataFileIsFound")},
		{"P5", "a checkpoint's view includes no later entry",
			"internal/multiraft/checkpoint.go", "g.applyEntries(entries[:count])", "count = len(entries); g.applyEntries(entries)",
			nameScenario("TestComparisonUnderWritesFindsNoDifference")},
		{"P5", "a replica with a mismatch is not complete",
			"internal/replica/completeness.go", "hasMismatch || err != nil || !isTrusted", "err != nil || !isTrusted && !hasMismatch", differentPages},
		{"P1", "a replica is discarded only for a majority that is equal on all pages",
			"internal/scrub/resolve.go", "outcome == verdictUndecided || len", "outcome != verdictConfirmed || len", differentPages},
		{"P1", "a copy of the leader does not decide a mismatch",
			"internal/scrub/digest.go", "return d.IsConfirmed ||", "return true ||", nameScenario("TestCopyOfTheLeaderDoesNotDecideAMismatch")},
		{"P5", "a snapshot is compared before its receiver is complete",
			"internal/scrub/confirm.go", "if index == bootstrapIndex {", "if index >= bootstrapIndex {", nameScenario("TestMoveSpreadsNoStateThatTheVotersContradict")},
		{"P5", "a body from a footer is hashed before it counts",
			"internal/storage/chunkstore/recovery.go", "isFromFooter && hook != nil", "false", nameScenario("TestBodiesOfAReturnedDiskAreHashed")},
		{"I7", "a new replica hashes the bodies that its node already has",
			"internal/repair/inventory/unverified.go", "scanned.Replica != replica", "false", nameScenario("TestMoveHashesTheBodiesOfAnEarlierReplica")},
		{"P2", "a replica with a mismatch serves nothing",
			"internal/replica/handlers.go", "&& !hasMismatch", "&& (true || hasMismatch)", nameScenario("TestRebuildFromAWrongLeaderDoesNotOutvoteTheIntactVoter")},
	}
}
